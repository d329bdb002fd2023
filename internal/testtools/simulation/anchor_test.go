package simulation

import (
	"cmp"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// testBackup accepts certificateX after a backup, and runs test on a copy of that backup. It leaves
// the copy's machines stopped, and returns the real ones.
func (s *scenario) testBackup(beforeAcceptance, test func()) (real []disk) {
	backup := s.backUpMesh()
	beforeAcceptance()
	s.decideAll(certificateX)
	s.runFor(longWait)
	real = s.stopAndCollectDisks()
	s.rewindMesh(backup, s.nodes...)
	s.waitUntilSettled()
	test()
	s.crashAllNodes()
	s.runFor(longWait)
	return real
}

func (s *scenario) stopAndCollectDisks() (disks []disk) {
	s.crashAllNodes()
	for _, n := range s.nodes {
		disks = append(disks, *n.disks[0])
	}
	return disks
}

func (s *scenario) requireKnownStale(nodes []*node) {
	s.runFor(maxOutageDuration)
	for _, n := range nodes {
		if p := n.getProcess(); p.verifier.Active || !p.verifier.Recovery.GetStatus().KnownStale {
			reportViolation("the anchor", "%s passed its anchor with a disk that lacks acknowledged writes", p)
		}
	}
}

func (s *scenario) restartGroupRepeatedly(count int) {
	for range count {
		s.restartGroup(0)
	}
}

// The copy's disks return to the real machines. They may be longer than the real logs, and have higher incarnations.
func TestAnchorsRevealRollbackToATestedBackup(t *testing.T) {
	for name, test := range map[string]struct {
		realRestartCount int
		useCopy          func(*scenario)
	}{
		"booted":                            {0, func(s *scenario) { s.restartGroupRepeatedly(1) }},
		"booted as often as the real group": {2, func(s *scenario) { s.restartGroupRepeatedly(1) }},
		"booted 10 times":                   {0, func(s *scenario) { s.restartGroupRepeatedly(10) }},
		"booted 260 times":                  {0, func(s *scenario) { s.restartGroupRepeatedly(260) }},
		"restored":                          {0, (*scenario).restoreMesh},
		"refilled": {0, func(s *scenario) {
			for _, n := range s.nodes {
				n.replaceData(emptyImage)
				n.start()
				s.waitUntilSettled()
			}
		}},
		"rolled back and restored": {0, func(s *scenario) {
			backup := s.backUpMesh()
			backup.keepsAnchors = true
			s.restartGroup(0)
			s.rollBackMesh(backup, s.nodes...)
			s.restoreGroup(0)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, 1, func(s *scenario) {
				real := s.testBackup(func() { s.restartGroupRepeatedly(test.realRestartCount) }, func() { test.useCopy(s) })
				for _, n := range s.nodes {
					n.replaceMachine(n.disks[0].image, real[n.id].machine)
				}
				s.startAllNodes()
				s.requireKnownStale(s.nodes)
				s.requireHold(s.nodes, certificateX)
				s.restoreGroup(0)
			})
		})
	}
}

// The copy has fenced each node for incarnations that the real disks have not started.
func TestLatestDataReturnsAfterAStartOnATestedBackup(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		real := s.testBackup(func() {}, func() { s.restartGroupRepeatedly(3) })
		for _, n := range s.nodes {
			n.replaceMachine(n.disks[0].image, real[n.id].machine)
		}
		s.startAllNodes()
		s.requireKnownStale(s.nodes)
		for _, n := range s.nodes {
			n.replaceData(real[n.id].image)
			n.incarnation = real[n.id].machine.incarnation
		}
		s.startAllNodes()
		s.waitForRecovery(s.nodes...)
		s.decideAll(certificateX)
	})
}

// Each stale log grows beyond the real one, and each start writes a journal that matches it.
func TestInterruptedStartsDoNotHideARollback(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		backup := s.backUpMesh()
		s.decideAll(certificateX)
		latest := s.stopAndCollectDisks()
		s.runFor(longWait)
		for _, n := range s.nodes {
			for n.replaceData(backup.disks[n.id]); n.disks[0].end < latest[n.id].end; n.crash() {
				n.start()
				s.runFor(s.drawDuration(2 * s.maxSyncDelay))
			}
		}
		s.startAllNodes()
		s.requireKnownStale(s.nodes)
		s.restoreGroup(0)
	})
}

// A log that ends beyond its journal may be that of a booted backup, so it counts as stale even if it is intact.
func TestOldJournalsOfIntactDisksHoldUntilARestore(t *testing.T) {
	for name, disturb := range map[string]func(*scenario){
		"cold starts": func(s *scenario) { s.restartGroupRepeatedly(3) },
		"refills":     func(s *scenario) { s.refillSequentially([]image{emptyImage, emptyImage, emptyImage}, s.nodes...) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, 1, func(s *scenario) {
				s.decideAll(certificateX)
				old := s.stopAndCollectDisks()
				s.repairMesh()
				disturb(s)
				for id, latest := range s.stopAndCollectDisks() {
					s.nodes[id].replaceMachine(latest.image, old[id].machine)
				}
				s.startAllNodes()
				s.requireKnownStale(s.nodes)
				s.restoreGroup(0)
				s.expectRefusalOfY(s.nodes[0].getProcess())
			})
		})
	}
}

func TestJournalReplaysTheCommitsThatAnOldDataDirectoryLacks(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		backups := collectImages(s.nodes)
		s.checkpointLagRate = 1
		s.decideAll(certificateX)
		rollBackData(s.nodes, backups)
		s.waitUntilSettled()
		s.expectRefusalOfY(s.nodes[0].getProcess())
	})
}

// `cp -a` has put a backup's data directories and journals in place, beside the later journals.
func TestCopiedJournalsNeedAStatementDespiteADeclaration(t *testing.T) {
	for name, test := range map[string]func(*scenario){"idle backup": func(*scenario) {}, "booted backup": func(s *scenario) { s.restartGroup(0) }} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 6, 1, func(s *scenario) {
				s.testBackup(func() {}, func() { test(s) })
				for _, n := range s.nodes {
					n.replaceMachine(n.disks[0].image, buildImagedMachine(n.disks[0].image, host.AnchorCopied))
				}
				for range 2 {
					s.crashAllNodes()
					s.startAllNodes()
					s.requireRequestForResume(s.nodes, certificateY)
				}
				s.restoreGroup(0)
			})
		})
	}
}

func TestMovedJournalsStartOnAStatement(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		s.decideAll(certificateX)
		s.crashAllNodes()
		for _, n := range s.nodes {
			n.current.machine.lowerFinding(host.AnchorCopied)
		}
		s.repairMesh()
		s.expectRefusalOfY(s.nodes[0].getProcess())
		s.isOperatorAbsent = s.hasDeclaredAnchors
		s.restartGroup(0)
	})
}

// The anchor.bin of an earlier release is outside the declared directory, so the declaration says nothing about it.
func TestStoresOfAnEarlierReleaseNeedAStatement(t *testing.T) {
	for name, anchorLags := range map[string][]storage.Position{"first release": nil, "with anchor.bin": {0}, "with a lagging marker": {0, 100}} {
		t.Run(name, func(t *testing.T) {
			runUpgradeScenario(t, 5, 1, func(s *scenario) {
				s.decideAll(certificateX)
				for _, n := range s.nodes {
					var anchors []wire.Progress
					for _, lag := range anchorLags {
						anchors = append(anchors, wire.Progress{Incarnation: n.incarnation, Position: n.current.end - lag})
					}
					n.getProcess().downgradeNode(anchors...)
				}
				s.isOperatorAbsent = true
				s.startAllNodes()
				s.requireRequestForResume(s.nodes, certificateY)
				s.isOperatorAbsent = false
				s.waitUntilSettled()
				s.expectRefusalOfY(s.nodes[0].getProcess())
			})
		})
	}
}

// The second release wrote anchor.bin after its acknowledgements, and did not sync it.
func TestLaggingAnchorsOfAnEarlierReleaseNeedNoRestore(t *testing.T) {
	for name, disturb := range map[string]func(*scenario){
		"no start":     func(s *scenario) { s.decideAll(s.moveToUnusedRound(certificateX)) },
		"one start":    func(s *scenario) { s.restartGroupRepeatedly(1) },
		"three starts": func(s *scenario) { s.restartGroupRepeatedly(3) },
	} {
		t.Run(name, func(t *testing.T) {
			runUpgradeScenario(t, 3, 1, func(s *scenario) {
				s.decideAll(certificateX)
				var anchors []wire.Progress
				for _, n := range s.nodes {
					anchors = append(anchors, wire.Progress{Incarnation: n.incarnation, Position: n.current.end})
				}
				disturb(s)
				s.runFor(longWait)
				for _, n := range s.nodes {
					n.getProcess().downgradeNodeWithHistory(anchors[n.id])
				}
				s.repairMesh()
				s.expectRefusalOfY(s.nodes[0].getProcess())
			})
		})
	}
}

func TestAnchorFilesOfAnEarlierReleaseRevealARollback(t *testing.T) {
	for name, bootCount := range map[string]int{"booted twice": 0, "booted 12 times": 10} {
		t.Run(name, func(t *testing.T) {
			runUpgradeScenario(t, 3, 1, func(s *scenario) {
				real := s.testBackup(func() {}, func() { s.restartGroupRepeatedly(bootCount) })
				s.repairMesh()
				for _, n := range s.nodes {
					n.getProcess().downgradeNode(wire.Progress{Incarnation: real[n.id].machine.incarnation, Position: real[n.id].end})
				}
				s.startAllNodes()
				s.requireKnownStale(s.nodes)
				s.restoreGroup(0)
			})
		})
	}
}

// The owners crash as soon as the acceptance is answered, and no report was delivered.
func TestAnchorsRevealRollbackOfLastAcceptance(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		stale, backups := s.nodes[:3], collectImages(s.nodes[:3])
		s.confineRecords(s.nodes[3:]...)
		s.expectVerdict(s.nodes[0].getProcess().submit(certificateX), certificate.VerdictAccept)
		rollBackData(stale, backups)
		s.requireHold(stale, certificateX)
		s.restoreGroup(0)
	})
}

// Slow syncs keep one in flight while the owners activate and write again.
func TestPowerLossAtAnyMomentLeavesNoDiskStale(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		s.maxSyncDelay, s.checkpointLagRate = shortWait/3, 0.9
		x := certificateX
		for range 100 {
			s.crashAllNodes()
			s.startAllNodes()
			for range s.random.IntN(10) {
				s.runFor(shortWait / 3)
				x.key.Round++
				s.nodes[0].getProcess().submit(x)
			}
			for _, p := range listProcesses(s.nodes) {
				if p.verifier.Recovery.GetStatus().KnownStale {
					reportViolation("the anchor", "%s is known stale after a power loss", p)
				}
			}
		}
	})
}

// downgradeNodeWithHistory is downgradeNode for a disk that only an earlier release has written, so that its log has all earlier states.
func (p *process) downgradeNodeWithHistory(anchor wire.Progress) {
	d := p.disk
	p.crash()
	var states []logRecord
	for _, written := range d.records {
		if written.Key == stateKey {
			var earlier earlierState
			requireDecoded(written.value, codec.Decode(written.value, &earlier.statePrefix))
			written.Key, written.value = earlierStateKey, codec.Append(nil, &earlier)
			states = append(states, written)
		}
	}
	d.image = d.removeRecords(func(key storage.Key) bool { return key == stateKey || key == earlierStateKey })
	d.records = slices.SortedFunc(slices.Values(append(d.records, states...)), func(a, b logRecord) int { return cmp.Compare(a.Position, b.Position) })
	d.machine = machine{isEarlierRelease: true, earlierProgress: []wire.Progress{anchor}, incarnation: d.machine.incarnation}
}
