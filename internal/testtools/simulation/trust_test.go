package simulation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// Each scenario in this file shows why docs/recovery.md has one of its rules. The owners A to F are nodes 0 to 5.

// acceptAt has only owners accept certificateX. From then on no report arrives, so no witness and no anti-entropy helps.
func (s *scenario) acceptAt(owners ...*node) {
	s.dropPackets(hasType[*wire.Report])
	partition := s.isolateNodes(owners...)
	s.expectVerdict(owners[0].findVoter().submit(certificateX), certificate.VerdictAccept)
	s.runFor(shortWait)
	s.network.removeFilter(partition)
}

// requireNoSecondDigest offers certificateY to each of owners that runs. The checker reports an acceptance.
func (s *scenario) requireNoSecondDigest(owners ...*node) {
	s.runFor(maxOutageDuration)
	for _, n := range owners {
		if p := n.findProcess(0); p != nil {
			s.waitForResult(p.submit(certificateY))
		}
	}
}

func (s *scenario) selectNodes(ids ...int) (nodes []*node) {
	for _, id := range ids {
		nodes = append(nodes, s.nodes[id])
	}
	return nodes
}

func startNodes(nodes ...*node) {
	for _, n := range nodes {
		n.start()
	}
}

func (s *scenario) requireTrust(expected quorum.Trust, nodes ...*node) {
	for _, p := range listProcesses(nodes) {
		if actual := p.verifier.Recovery.GetStatus().Trust; actual != expected {
			reportViolation("trust", "%s is %s, expected %s", p, actual, expected)
		}
	}
}

// Rule 1. A, B, C and D accept X. D reverts, and is asked for Y together with E, F and at most one other owner.
func TestOneSilentOwnerOfSixGivesNoSecondDigest(t *testing.T) {
	for name, prepareRevert := range map[string]func(*scenario, *node) func(){
		"memory snapshot": func(s *scenario, n *node) func() {
			snapshot := s.takeIdleSnapshots(n)[0]
			return func() { snapshot.resumeProcess(resumption{}) }
		},
		"memory snapshot beside a later journal": func(s *scenario, n *node) func() {
			snapshot := s.takeIdleSnapshots(n)[0]
			return func() { snapshot.resumeProcess(resumption{keepsAnchor: true}) }
		},
		"false declaration": func(_ *scenario, n *node) func() {
			backup := n.current.image
			return func() {
				n.revertMachine(backup)
				n.start()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 6, 1, func(s *scenario) {
				revert := prepareRevert(s, s.nodes[3])
				// The first client asks only A, B and D, which is enough if a quorum is three.
				s.dropPackets(hasType[*wire.Report])
				s.endorseAt(certificateX, s.selectNodes(0, 1, 3)...)
				if s.checker.getOrAddHistory(scenarioKey).accepted == nil {
					s.acceptAt(s.nodes[:4]...)
				}
				s.isolateNodes(s.nodes[:2]...)
				partition := s.isolateNodes(s.nodes[2])
				revert()
				s.requireNoSecondDigest(s.nodes[3:]...)
				s.network.removeFilter(partition)
				s.requireNoSecondDigest(s.nodes[2:]...)
				s.repairMesh()
				s.expectRefusalOfY(s.nodes[3].getProcess())
			})
		})
	}
}

// Rule 2. A, B, C and D accept X. A and B return to images, and start with E and F.
func TestImagesOfTwoOwnersStartNoQuorumWithTheOwnersThatMissedAnAcceptance(t *testing.T) {
	for name, ids := range map[string][]int{"four owners": {0, 1, 4, 5}, "five owners, two of them trusted": {0, 1, 2, 4, 5}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 6, 1, func(s *scenario) {
				backups, started := collectImages(s.nodes), s.selectNodes(ids...)
				s.acceptAt(s.nodes[:4]...)
				stale, latest := started[:len(started)-2], s.stopAndCollectDisks()
				rollBackMachines(stale, backups)
				startNodes(started...)
				s.requireNoSecondDigest(started...)
				if len(stale) == 3 {
					s.nodes[2].replaceMachine(latest[2].image, latest[2].machine)
				}
				s.repairMesh()
				s.expectRefusalOfY(s.nodes[0].getProcess())
			})
		})
	}
}

// A is silent and B is stale, so three trusted owners of four can all lack X.
func TestThreeTrustedOwnersOfSixNeedTwoFurtherOnes(t *testing.T) {
	for name, isFifthReplaced := range map[string]bool{"four owners": false, "and one without a journal": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 6, 1, func(s *scenario) {
				backups := collectImages(s.nodes)
				s.acceptAt(s.nodes[:4]...)
				latest := s.stopAndCollectDisks()
				s.nodes[0].revertMachine(backups[0])
				s.nodes[1].replaceData(backups[1])
				if isFifthReplaced {
					s.nodes[2].replaceMachine(backups[2], machine{})
					s.nodes[2].start()
				}
				startNodes(s.selectNodes(0, 1, 4, 5)...)
				s.requireNoSecondDigest(s.nodes...)
				s.nodes[2].replaceMachine(latest[2].image, latest[2].machine)
			})
		})
	}
}

func TestFiveOwnersOfWhichThreeAreTrustedRecoverUnattended(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		backups := collectImages(s.nodes[:2])
		s.acceptAt(s.nodes[:4]...)
		s.isOperatorAbsent = true
		s.nodes[5].crash()
		rollBackMachines(s.nodes[:2], backups)
		s.requireAcceptanceWithin(maxOutageDuration, s.nodes[:5], certificateX)
		s.expectRefusalOfY(s.nodes[0].getProcess())
	})
}

// Both counts are minimums. Three of the four owners that answer first are silent, which is outside the fault model.
func TestRecoveryReadsEveryOwnerThatAnswersWithinASecond(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		backups := collectImages(s.nodes)
		s.acceptAt(s.nodes[:4]...)
		s.crashAllNodes()
		for _, n := range s.nodes[:2] {
			n.revertMachine(backups[n.id])
		}
		startNodes(s.selectNodes(0, 1, 4, 5)...)
		s.runFor(longWait / 2)
		s.nodes[2].start()
		s.requireNoSecondDigest(s.nodes...)
	})
}

// Copies take over A's and B's addresses, and accept X with C and D. After a power loss the originals boot beside E and F.
func TestReplacedOriginalsStartNoQuorum(t *testing.T) {
	for _, restartCount := range []int{0, 3} {
		t.Run(fmt.Sprint(restartCount, " restarts of the originals"), func(t *testing.T) {
			runScenario(t, 6, 1, func(s *scenario) {
				originals, started := s.nodes[:2], s.selectNodes(0, 1, 4, 5)
				for _, n := range originals {
					n.startSubstitute(n.current.image)
					s.waitForRecovery(n)
				}
				s.acceptAt(s.nodes[:4]...)
				s.crashAllNodes()
				for _, n := range originals {
					n.returnOriginal()
					n.disks[0].machine.incarnation = n.incarnation // The operator knows nothing of the copies.
					for range restartCount {                       // Its incarnations then exceed those of the copy.
						n.start()
						s.runFor(shortWait)
						n.crash()
					}
				}
				startNodes(started...)
				s.requireNoSecondDigest(started...)
				s.requireTrust(quorum.Replaced, originals...)

				// The originals remember, although no owner with the fences runs.
				s.crashAllNodes()
				startNodes(originals...)
				s.runFor(longWait)
				s.requireTrust(quorum.Replaced, originals...)
			})
		})
	}
}

// A distrusted node writes a journal that matches its disk, and restarts.
func TestDistrustOutlastsRestarts(t *testing.T) {
	for name, loseWrites := range map[string]func(*node, image){
		"mismatching journal": (*node).replaceData,
		"missing journal":     func(n *node, backup image) { n.replaceMachine(backup, machine{}) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 6, 1, func(s *scenario) {
				backups, started := collectImages(s.nodes), s.selectNodes(0, 1, 4, 5)
				s.acceptAt(s.nodes[:4]...)
				s.crashAllNodes()
				for _, n := range s.nodes[:2] {
					loseWrites(n, backups[n.id])
					n.start()
					s.runFor(shortWait)
					n.crash()
					// The contract lets the journal forget its finding once the store has it.
					n.disks[0].machine = buildImagedMachine(n.disks[0].image, host.AnchorMatched)
					n.disks[0].machine.incarnation = n.incarnation
				}
				startNodes(started...)
				s.requireNoSecondDigest(started...)
			})
		})
	}
}

// The memory of one site returns to a snapshot. Its anchors stay if they are declared.
func TestRevertedMemoryOfOneSiteGivesNoSecondDigest(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		snapshots := s.takeIdleSnapshots(s.nodes[:2]...)
		s.acceptAt(s.nodes[:4]...)
		s.isolateNodes(s.nodes[2:4]...)
		for _, snapshot := range snapshots {
			snapshot.resumeProcess(resumption{hasSignal: true, keepsAnchor: s.hasDeclaredAnchors})
		}
		s.requireNoSecondDigest(s.selectNodes(0, 1, 4, 5)...)
		s.repairMesh()
		s.expectRefusalOfY(s.nodes[0].getProcess())
	})
}

// Rule 4. To the nodes, a rollback of all machines equals a power loss.
func TestUndeclaredAnchorsHoldAfterAPowerLossAsAfterARollback(t *testing.T) {
	for _, replicas := range []int{5, 6} {
		t.Run(fmt.Sprint(replicas, " owners"), func(t *testing.T) {
			runConfiguredScenario(t, meshConfig{replicas: replicas, groupCount: 1, hasUndeclaredAnchors: true}, func(s *scenario) {
				backups := collectImages(s.nodes)
				s.acceptAt(s.nodes...)
				latest := s.stopAndCollectDisks()
				rollBackMachines(s.nodes, backups)
				s.requireRequestForResume(s.nodes, certificateY)

				s.isOperatorAbsent = true
				s.crashAllNodes()
				for _, n := range s.nodes {
					n.replaceMachine(latest[n.id].image, latest[n.id].machine)
				}
				s.startAllNodes()
				s.requireRequestForResume(s.nodes, certificateY)
				s.isOperatorAbsent = false
				s.requireAcceptanceWithin(maxOutageDuration, s.nodes, certificateX)
			})
		})
	}
}

func (s *scenario) signStatement(isFirstStart bool) authority.Signed {
	statement := &registry.ResumeStatement{IsFirstStart: isFirstStart}
	for _, p := range listProcesses(s.listRunningOwners(0)) {
		statement.BootIDs = append(statement.BootIDs, uint64(p.verifier.Recovery.GetStatus().Boot))
	}
	return meshAuthority.Sign(statement)
}

func (s *scenario) sendStatement(signed authority.Signed) {
	for _, p := range listProcesses(s.listRunningOwners(0)) {
		p.runEvent(func() { _ = p.verifier.Recovery.Resume(signed) })
	}
}

func TestStatementCannotBeReplayed(t *testing.T) {
	for name, prepareRollback := range map[string]func(*scenario) func(){
		"after a rollback": func(s *scenario) func() {
			backups := collectImages(s.nodes)
			return func() { rollBackMachines(s.nodes, backups) }
		},
		"after a memory snapshot": func(s *scenario) func() {
			snapshots := s.takeIdleSnapshots(s.nodes...)
			return func() {
				for _, snapshot := range snapshots {
					snapshot.resumeProcess(resumption{hasSignal: true})
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runConfiguredScenario(t, meshConfig{replicas: 6, groupCount: 1, hasUndeclaredAnchors: true}, func(s *scenario) {
				s.isOperatorAbsent = true
				s.crashAllNodes()
				s.startAllNodes()
				signed := s.signStatement(false)
				s.sendStatement(signed)
				s.waitUntilSettled()
				rollBack := prepareRollback(s)
				s.acceptAt(s.nodes...)
				rollBack()
				s.runFor(shortWait)
				s.sendStatement(signed)
				s.requireNoSecondDigest(s.nodes...)
				s.restoreGroup(0)
			})
		})
	}
}

func TestStatementOverridesNoStaleOrNewDisk(t *testing.T) {
	for name, loseWrites := range map[string]func(*node, image){
		"old data directory": (*node).replaceData,
		"new installation":   func(n *node, _ image) { n.replaceMachine(image{origin: storage.OriginFormatted}, machine{}) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 6, 1, func(s *scenario) {
				backups := collectImages(s.nodes)
				s.acceptAt(s.nodes[:4]...)
				s.crashAllNodes()
				for _, n := range s.nodes[:4] {
					loseWrites(n, backups[n.id])
				}
				s.startAllNodes()
				s.runFor(longWait)
				s.sendStatement(s.signStatement(false))
				s.sendStatement(s.signStatement(true))
				s.requireNoSecondDigest(s.nodes...)
				approveLogs(s.nodes[4])
				s.restoreGroup(0)
			})
		})
	}
}

func TestGroupDecidesWithinFiveSecondsOfAnOutage(t *testing.T) {
	for name, disturb := range outageKinds {
		for _, replicas := range []int{5, 6} {
			for site := range siteCount {
				t.Run(fmt.Sprint(name, ", ", replicas, " owners, site ", site), func(t *testing.T) {
					runScenarioSeeds(t, replicas, 2, 1, func(s *scenario) { s.runOutage(topology.GroupID(site%2), site, disturb) })
				})
			}
		}
	}
}

func TestPauseOrClockStepOfAllNodesEndsWithinFiveSeconds(t *testing.T) {
	for _, name := range []string{"pause of all nodes", "clock step on all nodes"} {
		for _, replicas := range []int{5, 6} {
			t.Run(fmt.Sprint(name, ", ", replicas, " owners"), func(t *testing.T) {
				runScenario(t, replicas, 2, func(s *scenario) {
					s.isOperatorAbsent = s.hasDeclaredAnchors
					outageKinds[name](s.mesh, s.nodes, nil)
					s.requireAcceptanceWithin(maxOutageDuration, s.getKeyOwners(), certificateX)
				})
			})
		}
	}
}

func TestPauseBesideOneDeadNodeNeedsNoOperator(t *testing.T) {
	for _, replicas := range []int{5, 6} {
		t.Run(fmt.Sprint(replicas, " owners"), func(t *testing.T) {
			runScenario(t, replicas, 1, func(s *scenario) {
				s.isOperatorAbsent = true
				s.nodes[0].crash()
				s.pauseNodes(s.nodes[1])
				s.runFor(shortWait)
				s.runUntilTimeout(maxOutageDuration, func() error { return checkActive(s.nodes[1:]) })
			})
		})
	}
}

// A power loss could otherwise erase what a peer relies on, or an incarnation that the node must later recognize as its own.
func TestRecoveryMessagesWaitForTheDisk(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		n, peer := s.nodes[0], s.nodes[1].getProcess()
		requireSilence := func(sender *process, matches predicate) {
			sent := s.holdPackets(matchSender(sender.node), matches)
			if s.runFor(longWait / 4); len(sent.held) > 0 {
				reportViolation("fencing", "%s sent %T while its sync was blocked", sender, sent.held[0].message)
			}
			s.network.removeFilter(sent)
			sender.unblockSync()
		}
		fences := s.holdPackets(hasType[*wire.Fence])
		n.restartProcess()
		n.getProcess().store.isSyncBlocked, peer.store.isSyncBlocked = true, true
		requireSilence(n.getProcess(), hasType[*wire.Reserve])
		requireSilence(peer, hasType[*wire.ReserveReply])
		s.runFor(longWait / 2)
		peer.store.isSyncBlocked = true
		s.network.removeFilter(fences)
		requireSilence(peer, hasType[*wire.FenceReply])
	})
}

// Only A has learned a chosen entry when it restarts beside two stale disks. The three active owners cannot choose the entry again.
func TestUnvouchedDiskWithTheLongestLogIsNotSetAside(t *testing.T) {
	runConfiguredScenario(t, meshConfig{replicas: 6, groupCount: 1, hasUndeclaredAnchors: true}, func(s *scenario) {
		s.isOperatorEager = false
		backup, entries := s.nodes[2].current.image, s.dropPackets(hasType[*wire.LogEntries])
		s.prepareBallot(s.nodes[0])
		s.nodes[0].restartProcess()
		s.nodes[1].restartFrom(emptyImage)
		rollBackData(s.nodes[2:3], []image{backup})
		s.network.removeFilter(entries)
		s.waitUntilSettled()
	})
}

// Four owners are thought lost, and the group is restored on new machines. The originals boot while the owners that know of that are down.
func TestOriginalsThatMissedARestoreStartNoQuorum(t *testing.T) {
	script := func(s *scenario) {
		owners := s.getOwners(1)
		for _, n := range owners[:4] {
			n.startSubstitute(emptyImage)
		}
		s.runFor(longWait)
		s.restoreGroup(1)
		s.waitUntilSettled()
		s.dropPackets(hasType[*wire.Report])
		s.acceptInNewEpoch(1)
		s.crashAllNodes()
		for _, n := range owners[:4] {
			n.returnOriginal()
		}
		startNodes(slices.Concat(s.getOwners(0), owners[:4])...)
		s.runFor(maxOutageDuration)
		s.requireTrust(quorum.Replaced, owners[:4]...)
		s.restoreGroup(1)
	}
	t.Run("with a first-start ID", func(t *testing.T) { runScenario(t, 6, 2, script) })
	t.Run("without one", func(t *testing.T) { runUpgradeScenario(t, 6, 2, script) })
}

func (s *scenario) listRunningOwners(group topology.GroupID) []*node {
	return slices.DeleteFunc(slices.Clone(s.getOwners(group)), func(n *node) bool { return n.getProcess() == nil })
}

// The group holds after a rollback, and the operator then declares the directories that were rolled back.
func TestDeclarationVouchesOnlyFromTheNextRecoveryOn(t *testing.T) {
	runConfiguredScenario(t, meshConfig{replicas: 6, groupCount: 1, hasUndeclaredAnchors: true}, func(s *scenario) {
		backups := collectImages(s.nodes)
		s.acceptAt(s.nodes...)
		for _, n := range s.nodes {
			n.replaceDisk(backups[n.id])
		}
		s.hasDeclaredAnchors = true
		s.startAllNodes()
		s.requireNoSecondDigest(s.nodes...)
		s.restoreGroup(0)
	})
}

// A and B recover on empty data directories, and accept X. Their earlier data directories then return.
func TestRecoveryLeavesNoJournalOfAnEarlierDataDirectory(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		earlier := collectImages(s.nodes[:2])
		for _, n := range s.nodes[:2] {
			earlier[n.id] = n.current.image
			rollBackData([]*node{n}, []image{emptyImage})
			s.waitForRecovery(n)
		}
		s.acceptAt(s.nodes[:4]...)
		s.crashAllNodes()
		rollBackData(s.nodes[:2], earlier)
		s.requireKnownStale(s.nodes[:2])
	})
}

// B answers A's fence while it runs on a wrong data directory. The right one then returns.
func TestFenceOutlastsTheReturnOfTheRightDataDirectory(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		a, b := s.nodes[0], s.nodes[1]
		backup := b.current.image
		s.decideAll(certificateX)
		s.runFor(longWait)
		s.crashAllNodes()
		latest := b.current.image
		// If the others became active first, A would not need B.
		fences := s.dropPackets(hasType[*wire.Fence], matchSender(s.nodes[1:]...))
		rollBackData([]*node{b}, []image{backup})
		startNodes(s.selectNodes(0, 2, 3)...)
		s.nodes[4].replaceData(s.nodes[4].backups[len(s.nodes[4].backups)-2])
		s.nodes[4].start()
		s.waitForRecovery(a)
		s.crashAllNodes()
		s.network.removeFilter(fences)
		rollBackData([]*node{b}, []image{latest})
		if fence := b.getProcess().verifier.Vector[0]; fence < a.incarnation {
			reportViolation("fencing", "%s has the fence %d for %s, expected %d", b.id, fence, a.id, a.incarnation)
		}
	})
}
