package simulation

import (
	"fmt"
	"testing"
	"time"
)

// rehearseOnBackup returns the disks of a backup on which rehearse has run. The real group then starts more often than that copy.
func (s *scenario) rehearseOnBackup(rehearse func()) []image {
	rehearsed := s.bootBackup(rehearse)
	s.waitUntilSettled()
	for range 3 {
		for group := range len(s.nodes) / s.layout.Replicas {
			s.restartGroup(s.nodes[group*s.layout.Replicas].group)
		}
	}
	return rehearsed
}

// The real log does not change after the backup, so the rehearsal's log extends it without a fork.
func TestMeshTakesNoRegistryEntryFromABootedBackup(t *testing.T) {
	for _, id := range []int{4, 7} {
		for _, isColdStart := range []bool{false, true} {
			t.Run(fmt.Sprint("node ", id, ", cold start ", isColdStart), func(t *testing.T) {
				runScenario(t, 5, 2, func(s *scenario) {
					rehearsed := s.rehearseOnBackup(func() { s.acceptInNewEpoch(0) })
					expectedSize := s.checker.log.Size()
					s.nodes[id].replaceData(rehearsed[id])
					for _, n := range s.nodes {
						if isColdStart || n == s.nodes[id] {
							n.restartProcess()
						}
					}
					s.runFor(5 * longWait)
					s.waitUntilSettled()
					for _, n := range s.nodes {
						s.expectLogSize(n, expectedSize)
					}
				})
			})
		}
	}
}

func TestRehearsedRestoreOnOneDiskStopsNoActiveGroup(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		rehearsed := s.rehearseOnBackup(func() { s.applyUpdate(s.orderRestores(1)) })
		expectedSize := s.checker.log.Size()
		s.nodes[4].replaceData(rehearsed[4])
		s.nodes[4].start()
		s.runFor(5 * longWait)
		for _, n := range s.nodes[:4] {
			if s.expectLogSize(n, expectedSize); n.findVoter() == nil {
				reportViolation("restore", "%s stopped voting for one rehearsed disk", n.id)
			}
		}
		s.nodes[4].restartFrom(emptyImage)
	})
}

func TestStoppedWitnessWithARehearsedRestoreBlocksNoColdStart(t *testing.T) {
	runScenario(t, 5, 2, func(s *scenario) {
		rehearsed, witness := s.rehearseOnBackup(func() { s.applyUpdate(s.orderRestores(2)) }), s.nodes[7]
		s.acceptInNewEpoch(0)
		for _, n := range s.nodes {
			n.crash()
		}
		witness.replaceData(rehearsed[witness.id])
		for _, n := range append(s.nodes[:4:4], witness) {
			n.start()
		}
		s.runFor(5 * longWait)
		witness.crash()
		for _, n := range s.nodes[4:] {
			if n != witness {
				n.start()
			}
		}
		s.runFor(25 * time.Second)
		for _, n := range s.nodes[:5] {
			if n.findVoter() == nil {
				reportViolation("cold start", "%s waits for %s", n.id, n.getProcess().verifier.Replica.GetStatus().WaitingFor)
			}
		}
		witness.restartFrom(emptyImage)
	})
}
