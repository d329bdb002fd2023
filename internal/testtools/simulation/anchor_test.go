package simulation

import (
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// rollBackToTestedBackup accepts certificateX after a backup, runs test on a copy of
// that backup, and starts the copy's disks on the real machines, with their anchors.
func (s *scenario) rollBackToTestedBackup(test func()) {
	backup, earlierChecker := s.backUpMesh(), s.checker.clone()
	s.decideAll(certificateX)
	var machines []machine
	for _, n := range s.nodes {
		machines = append(machines, n.current.machine)
	}
	*s.checker = *earlierChecker
	s.rollBackMesh(backup, s.nodes...)
	test()
	for index, n := range s.nodes {
		n.crash()
		n.current.machine, n.current = machines[index], nil
	}
	s.runFor(longWait)
	for _, n := range s.nodes {
		n.start()
	}
	s.runFor(longWait)
}

func (s *scenario) requireKnownStale(nodes []*node) {
	for _, n := range nodes {
		if p := n.getProcess(); p.verifier.Active || !p.verifier.Replica.GetStatus().KnownStale {
			reportViolation("the anchor", "%s passed its anchor with a disk that lacks acknowledged writes", p)
		}
	}
}

func TestAnchorsRevealRollbackToOftenBootedBackup(t *testing.T) {
	for name, restartCount := range map[string]int{"more than the history": 10, "more than the list of stops": 260} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, 1, func(s *scenario) {
				s.rollBackToTestedBackup(func() {
					for range restartCount {
						s.restartGroup(0)
					}
				})
				s.requireKnownStale(s.nodes)
				s.restoreGroup(0)
			})
		})
	}
}

func TestAnchorsRevealRollbackToBackupThatWasRestoredInItsTest(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		s.rollBackToTestedBackup(func() {
			s.applyUpdate(s.orderRestores(1))
			s.waitUntilSettled()
		})
		s.requireKnownStale(s.nodes)
		s.restoreGroup(0)
	})
}

func TestOldAnchorsOfIntactDisksNeedNoRestore(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		s.decideAll(certificateX)
		var anchorCounts []int
		for _, n := range s.nodes {
			anchorCounts = append(anchorCounts, len(n.current.machine.anchors))
		}
		for _, n := range s.nodes[:2] {
			n.replaceData(emptyImage)
			n.start()
			s.waitUntilSettled()
		}
		for range 40 {
			s.restartGroup(0)
		}
		for index, n := range s.nodes {
			n.crash()
			n.current.machine.revertAnchor(anchorCounts[index])
		}
		s.restartGroup(0)
		s.expectRefusalOfY(s.nodes[0].getProcess())
	})
}

// failStart starts n, and leaves on its disk what the start writes before the replica's state.
func (n *node) failStart() {
	d := n.disks[0]
	oldCount, p := len(d.records), startProcess(n, d)
	written := p.store.image
	p.crash()
	count := oldCount + slices.IndexFunc(written.records[oldCount:], func(written logRecord) bool {
		return written.Key.Space == host.SpaceReplica && written.Key.Round == 0
	})
	d.records, d.end = written.records[:count], written.records[count].Position
}

func TestInterruptedStartsDoNotHideARollback(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		backup := s.backUpMesh()
		s.decideAll(certificateX)
		for _, n := range s.nodes {
			n.crash()
		}
		s.runFor(longWait)
		for _, n := range s.nodes {
			n.replaceData(backup.disks[n.id])
			for d := n.disks[0]; d.end < d.machine.getAnchor().Position; {
				n.failStart()
			}
			s.runFor(longWait)
		}
		for _, n := range s.nodes {
			n.start()
		}
		s.runFor(longWait)
		s.requireKnownStale(s.nodes)
		s.restoreGroup(0)
	})
}

// An earlier release has no list of stops, and the history is too short for these boots.
func TestAnchorsRevealRollbackToBackupThatAnEarlierReleaseBootedOften(t *testing.T) {
	for name, laterBootCount := range map[string]int{"only": 0, "before this release": 1} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, 1, func(s *scenario) {
				s.rollBackToTestedBackup(func() {
					for range 10 {
						s.restartGroup(0)
					}
					s.crashAllNodes()
					s.removeStops()
					for range laterBootCount {
						s.restartGroup(0)
					}
				})
				s.requireKnownStale(s.nodes)
				s.restoreGroup(0)
			})
		})
	}
}

func TestAnchorsRevealRollbackToBackupThatWasRefilledInItsTest(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		s.rollBackToTestedBackup(func() {
			s.restartGroup(0)
			for _, n := range s.nodes {
				n.replaceData(emptyImage)
				n.start()
				s.waitUntilSettled()
			}
		})
		s.requireKnownStale(s.nodes)
		s.restoreGroup(0)
	})
}

func TestAnchorsRevealRollbackToBackupFromARestoreDrill(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		s.rollBackToTestedBackup(func() {
			backup := s.backUpMesh()
			backup.keepsAnchors = true
			s.restartGroup(0)
			s.rollBackMesh(backup, s.nodes...)
			s.restoreGroup(0)
		})
		s.requireKnownStale(s.nodes)
		s.restoreGroup(0)
	})
}

func TestOldAnchorsOfRefilledDisksNeedNoRestore(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		s.decideAll(certificateX)
		var anchorCounts []int
		for _, n := range s.nodes {
			anchorCounts = append(anchorCounts, len(n.current.machine.anchors))
		}
		s.restartGroup(0)
		for _, n := range s.nodes {
			n.replaceData(emptyImage)
			n.start()
			s.waitUntilSettled()
		}
		for index, n := range s.nodes {
			n.crash()
			n.current.machine.revertAnchor(anchorCounts[index])
		}
		s.restartGroup(0)
		s.expectRefusalOfY(s.nodes[0].getProcess())
	})
}

// A power loss can undo the rename of a marker, which then names an incarnation that the restored rollback erased.
func TestMarkerOfAnErasedIncarnationNeedsNoFurtherRestore(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		for _, n := range s.nodes {
			// Incarnations are above the next restore's ID for a while after a restore.
			n.crash()
			n.disks[0].machine.anchors = append(n.disks[0].machine.anchors, wire.Progress{Incarnation: 1 << 60})
			n.start()
			s.waitUntilSettled()
		}
		backup := s.backUpMesh()
		backup.keepsAnchors = true
		s.restartGroup(0)
		s.rollBackMesh(backup, s.nodes...)
		var markers []wire.Progress
		for _, n := range s.nodes {
			markers = append(markers, n.disks[0].machine.getAnchor())
		}
		s.restoreGroup(0)
		s.crashAllNodes()
		for index, n := range s.nodes {
			n.current.machine.markers = markers[index : index+1]
		}
		s.restartGroup(0)
		s.waitUntilSettled()
	})
}

// removeStops leaves each crashed node's disk as the first release would have written it.
func (s *scenario) removeStops() {
	for _, n := range s.nodes {
		n.current.image = n.current.removeRecords(func(key storage.Key) bool { return key == storage.Key{Space: host.SpaceReplica, Round: 4} })
	}
}

func TestLaggingAnchorsOfAnEarlierReleaseNeedNoRestore(t *testing.T) {
	for name, disturb := range map[string]func(*scenario){
		"one start":    func(s *scenario) { s.restartGroup(0) },
		"three starts": func(s *scenario) { s.restartGroup(0); s.restartGroup(0); s.restartGroup(0) },
		"refills": func(s *scenario) {
			for _, n := range s.nodes {
				n.replaceData(emptyImage)
				n.start()
				s.waitUntilSettled()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, 1, func(s *scenario) {
				s.decideAll(certificateX)
				var anchorCounts []int
				for _, n := range s.nodes {
					anchorCounts = append(anchorCounts, len(n.current.machine.anchors))
				}
				disturb(s)
				s.crashAllNodes()
				s.removeStops()
				for index, n := range s.nodes {
					n.current.machine.revertAnchor(anchorCounts[index])
				}
				s.restartGroup(0)
				s.expectRefusalOfY(s.nodes[0].getProcess())
			})
		})
	}
}

// A marker in a read-only directory keeps its name.
func TestMarkerThatIsNeverRenamedNeedsNoRestore(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		s.decideAll(certificateX)
		var markers []wire.Progress
		for _, n := range s.nodes {
			markers = append(markers, n.current.machine.getAnchor())
		}
		for range host.MaxStopCount + 4 {
			for _, n := range s.nodes {
				n.getProcess().store.removePrefix(len(n.current.records))
			}
			s.crashAllNodes()
			for index, n := range s.nodes {
				n.current.machine.markers = markers[index : index+1]
			}
			s.restartGroup(0)
		}
		s.expectRefusalOfY(s.nodes[0].getProcess())
	})
}
