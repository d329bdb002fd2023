package simulation

import (
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

func TestForeignDiskIsRejected(t *testing.T) {
	runUpgradeScenario(t, 3, 2, func(s *scenario) {
		s.decideAll(s.moveToGroup(certificateX, 0))
		s.runFor(5 * longWait)
		content := s.nodes[0].current.image
		s.nodes[0].getProcess().downgradeNode()
		earlier := s.nodes[0].current.image
		keepSpace := func(space uint32) image {
			return earlier.removeRecords(func(key storage.Key) bool { return key.Space != space })
		}
		recordSpace := s.checker.findEpoch(scenarioKey).ID
		withoutState := content.removeIdentity().removeRecords(func(key storage.Key) bool { return key.Space == host.SpaceReplica })
		for _, test := range []struct{ message, expected string }{
			{s.requireRejection(1, false, content), "belongs to node-0, expected node-1"},
			{s.requireRejection(0, true, content), "belongs to node-0 of another mesh"},
			// Without an identity, each kind of content must suffice.
			{s.requireRejection(0, true, keepSpace(host.SpaceRegistryLog)), "registry log has another authority"},
			{s.requireRejection(0, true, keepSpace(recordSpace)), "another fingerprint key"},
			{s.requireRejection(1, false, keepSpace(host.SpaceReplica)), "index 0 of its group"},
			{s.requireRejection(3, false, keepSpace(host.SpaceReplica)), "a node of group 0"},
			{s.requireRejection(1, false, content.removeIdentity()), "index 0 of its group"},
			{s.requireRejection(3, false, withoutState), "records of group 0"},
		} {
			if !strings.Contains(test.message, test.expected) {
				t.Errorf("error is %q, expected it to contain %q", test.message, test.expected)
			}
		}
	})
}

func TestAnchorsRevealRollbackOfSingleGroup(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) { s.runRollback(0, s.nodes, (*node).replaceData) })
}

func TestAnchorsRevealRollbackOfWholeMesh(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) { s.runRollback(1, s.nodes, (*node).replaceData) })
}

func collectImages(nodes []*node) (images []image) {
	for _, n := range nodes {
		images = append(images, n.current.image)
	}
	return images
}

func rollBackData(nodes []*node, backups []image) {
	for index, n := range nodes {
		n.replaceData(backups[index])
	}
	for _, n := range nodes {
		n.start()
	}
}

func rollBackMachines(nodes []*node, backups []image) {
	for index, n := range nodes {
		n.replaceDisk(backups[index])
	}
	for _, n := range nodes {
		n.start()
	}
}

// runActivationScenario has active groups up to last, and one more that script may activate.
// Group last reports to group 0 before that, and to the added group afterwards.
func runActivationScenario(t *testing.T, last topology.GroupID, script func(*scenario)) {
	runConfiguredScenario(t, meshConfig{replicas: 3, groupCount: int(last) + 2, addedGroupCount: 1}, func(s *scenario) {
		script(s)
		s.restoreGroup(last)
	})
}

func TestRollbackToBeforeActivationAsksNewWitnesses(t *testing.T) {
	runActivationScenario(t, 1, func(s *scenario) {
		owners := s.getOwners(1)
		for _, n := range owners {
			s.dropPackets(hasType[*wire.Report], matchSender(n), matchReceiver(s.getOwners(0)...))
		}
		backups := collectImages(owners)
		s.applyUpdate(&registry.Update{GroupCount: 3})
		accepted := s.acceptInNewEpoch(1)
		s.runFor(witnessDelay)
		s.dropPackets(hasType[*wire.LogEntries])
		// The answers come too late for a group that is only in the address book.
		answers := s.holdPackets(hasType[*wire.WitnessReply], matchSender(s.getOwners(2)...))
		rollBackMachines(owners, backups)
		s.runFor(2 * longWait)
		s.releasePackets(answers)
		s.requireHold(owners, accepted)
	})
}

// The backups are from when the mesh had one group, so only the address book names the witnesses.
func TestRollbackToSingleGroupAsksAddedGroup(t *testing.T) {
	runActivationScenario(t, 0, func(s *scenario) {
		owners := s.getOwners(0)
		backups := collectImages(owners)
		s.applyUpdate(&registry.Update{GroupCount: 2})
		accepted := s.acceptInNewEpoch(0)
		s.runFor(witnessDelay)
		s.dropPackets(hasType[*wire.LogEntries])
		rollBackMachines(owners, backups)
		s.requireHold(owners, accepted)
	})
}

func TestColdStartDoesNotNeedAddedGroup(t *testing.T) {
	runActivationScenario(t, 0, func(s *scenario) {
		s.isolateNodes(s.getOwners(1)...)
		s.restartGroup(0)
	})
}

func TestRollbackAfterActivationAsksPreviousWitnesses(t *testing.T) {
	runActivationScenario(t, 1, func(s *scenario) {
		owners := s.getOwners(1)
		backups := collectImages(owners)
		accepted := s.acceptInNewEpoch(1)
		s.runFor(witnessDelay)
		s.dropPackets(hasType[*wire.Report], matchReceiver(s.getOwners(2)...))
		s.applyUpdate(&registry.Update{GroupCount: 3})
		// The owners learn of the activation before a previous witness answers.
		answers := s.holdPackets(hasType[*wire.WitnessReply], matchSender(s.getOwners(0)...))
		rollBackMachines(owners, backups)
		s.runFor(longWait)
		s.releasePackets(answers)
		s.requireHold(owners, accepted)
	})
}

func TestColdStartDoesNotNeedPreviousWitnessesForever(t *testing.T) {
	runActivationScenario(t, 1, func(s *scenario) {
		s.applyUpdate(&registry.Update{GroupCount: 3})
		s.runFor(5 * longWait)
		s.isolateNodes(s.getOwners(0)...)
		s.restartGroup(1)
	})
}

func (s *scenario) restartGroup(group topology.GroupID) {
	owners := s.getOwners(group)
	for _, n := range owners {
		n.restartProcess()
	}
	s.waitForRecovery(owners...)
}

// Only owners 0 to 2 store X. Owner 2 is then resumed without it, and forms a majority
// with owners 3 and 4.
func runResumeScenario(t *testing.T, groupCount int, kind resumption, reconnect func(*scenario, *process)) {
	runScenario(t, 5, groupCount, func(s *scenario) {
		owners := s.getOwners(0)
		x, y := s.moveToGroup(certificateX, 0), s.moveToGroup(certificateY, 0)
		snapshot := s.takeIdleSnapshots(owners[2])[0]
		partition := s.isolateNodes(owners[3:]...)
		s.expectVerdict(owners[0].getProcess().submit(x), certificate.VerdictAccept)
		s.runFor(witnessDelay)

		s.isolateNodes(owners[:2]...)
		s.network.removeFilter(partition)
		resumed := kind
		resumed.keepsAnchor = kind.keepsAnchor || s.hasDeclaredAnchors
		snapshot.resumeProcess(resumed)
		reconnect(s, snapshot.process)
		s.expectVerdict(owners[3].getProcess().submit(y), certificate.VerdictHold)
	})
}

func TestProcessThatMayHaveBeenResumedDoesNotVote(t *testing.T) {
	runResumeScenario(t, 1, resumption{hasSignal: true}, func(*scenario, *process) {})
}

func TestAnchorRevealsMemorySnapshot(t *testing.T) {
	runResumeScenario(t, 1, resumption{keepsAnchor: true, keepsPageCache: true}, func(*scenario, *process) {})
}

func TestWitnessesRevealMemorySnapshotAfterReconnection(t *testing.T) {
	runResumeScenario(t, 2, resumption{}, func(s *scenario, p *process) {
		s.dropPackets(hasType[*wire.Report])
		p.reconnectToGroup()
		s.runFor(shortWait)
	})
}

func TestWitnessesRevealMemorySnapshotByAnsweringLowerReport(t *testing.T) {
	runResumeScenario(t, 2, resumption{}, func(s *scenario, p *process) { s.waitForResumeError(p) })
}

func TestPeerRevealsMemorySnapshotOnNewConnection(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		snapshot := s.takeIdleSnapshots(s.nodes[2])[0]
		s.decideAll(certificateX)
		s.runFor(witnessDelay)
		s.dropPackets(matchSender(s.nodes[2]))
		snapshot.resumeProcess(resumption{})
		snapshot.process.reconnectToGroup()
		s.waitForResumeError(snapshot.process)
	})
}

// The resumed process writes more than it lost before any witness answers.
func TestWritesDoNotHideMemorySnapshot(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		owners := s.getOwners(0)
		snapshot := s.takeIdleSnapshots(owners[2])[0]
		accepted := s.acceptNextKey(s.moveToGroup(certificateX, 0))
		s.runFor(witnessDelay)
		s.dropPackets(hasType[*wire.Scan]) // A peer's cursor would reveal the snapshot too.
		answers := s.dropPackets(hasType[*wire.WitnessReply])
		snapshot.resumeProcess(resumption{})
		snapshot.process.reconnectToGroup()
		for range 4 {
			accepted.key.Round++
			accepted = s.moveToGroup(accepted, 0)
			s.expectVerdict(owners[0].getProcess().submit(accepted), certificate.VerdictAccept)
		}
		s.runFor(longWait / 2)
		s.network.removeFilter(answers)
		s.waitForResumeError(snapshot.process)
	})
}

func TestResumedGroupHoldsUntilRestore(t *testing.T) {
	for name, restarts := range map[string]bool{"same incarnations": false, "earlier incarnations": true} {
		t.Run(name, func(t *testing.T) {
			// In about one seed of four, the last owner first learns that its peers have lost the group's history.
			runScenarioSeeds(t, 3, 2, 30, func(s *scenario) {
				owners, x := s.getOwners(1), s.moveToGroup(certificateX, 1)
				snapshots := s.takeIdleSnapshots(owners...)
				for _, n := range owners {
					if restarts {
						n.restartProcess()
						s.waitForRecovery(n)
					}
				}
				s.decideAll(x)
				s.runFor(witnessDelay + s.drawDuration(witnessDelay))
				s.takeIdleSnapshots(owners...)
				for _, snapshot := range snapshots {
					snapshot.resumeProcess(resumption{})
				}
				for _, snapshot := range snapshots {
					s.waitForResumeError(snapshot.process)
				}
				s.runFor(longWait)
				s.requireHold(owners, x)
				s.restoreGroup(1)
			})
		})
	}
}

// revertMachines is rollBackMachines under false declarations or statements.
func revertMachines(nodes []*node, backups []image) {
	for index, n := range nodes {
		n.revertMachine(backups[index])
	}
	startNodes(nodes...)
}

func TestRollbackOfATimeWithoutAnyWitnessHolds(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		owners, x := s.getOwners(0), s.moveToGroup(certificateX, 0)
		backups, partition := collectImages(owners), s.isolateNodes(owners...)
		s.expectVerdict(owners[0].getProcess().submit(x), certificate.VerdictAccept)
		rollBackMachines(owners, backups)
		s.network.removeFilter(partition)
		s.runFor(maxOutageDuration)
		s.requireHold(owners, x)
		s.restoreGroup(0)
	})
}

func TestMachinesFromBeforeAnActivationHoldWithoutTheirWitnesses(t *testing.T) {
	runActivationScenario(t, 0, func(s *scenario) {
		owners := s.getOwners(0)
		backups := collectImages(owners)
		s.applyUpdate(&registry.Update{GroupCount: 2})
		accepted := s.acceptInNewEpoch(0)
		s.runFor(witnessDelay)
		s.isolateNodes(owners...)
		s.runFor(shortWait)
		rollBackMachines(owners, backups)
		s.runFor(maxOutageDuration)
		s.requireHold(owners, accepted)
	})
}
