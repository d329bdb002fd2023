package simulation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// rehearseOrders returns the disks of a rehearsal that has restore orders for groupCount groups, and their reports at every node.
func (s *scenario) rehearseOrders(groupCount int) []image {
	isOrdered := func(o wire.Observation) bool { return o.Progress.Incarnation > registry.MinRestoreIDStep }
	return s.rehearseOnBackup(func() {
		s.orderRestores(groupCount)
		s.runUntil(func() error {
			for _, n := range s.nodes {
				if !slices.ContainsFunc(n.getProcess().verifier.Replica.ListObservations(), func(o wire.Observation) bool {
					return isOrdered(o) && (groupCount == 1 || s.layout.Group(o.Node) != n.group)
				}) {
					return fmt.Errorf("%s has no report from after the order", n.id)
				}
			}
			return nil
		})
	})
}

// The rehearsal stops between its restore's orders and their seals, so only its incarnations show that restore.
func TestInterruptedRehearsalMarksNoIntactDiskStale(t *testing.T) {
	for _, id := range []int{4, 7} {
		for _, restartedCount := range []int{0, 1, 4} {
			t.Run(fmt.Sprint("node ", id, ", restarted ", restartedCount), func(t *testing.T) {
				runScenario(t, 5, 2, func(s *scenario) {
					rehearsed, stale := s.rehearseOrders(2), s.nodes[id]
					stale.replaceData(rehearsed[id])
					stale.start()
					for _, n := range s.nodes[:restartedCount] {
						n.restartProcess()
					}
					s.runFor(5 * longWait)
					for _, n := range s.nodes {
						// A cold start needs the reply of every owner, because the order may be a real one.
						mustWait := restartedCount == 4 && n.group == 0 && stale.group == 0
						if n != stale && (n.getProcess().verifier.Replica.GetStatus().KnownStale || mustWait != (n.findVoter() == nil)) {
							t.Fatalf("%s has the status %+v, expected an intact disk, and a wait: %t", n.id, n.getProcess().verifier.Replica.GetStatus(), mustWait)
						}
					}
					stale.restartFrom(emptyImage)
				})
			})
		}
	}
}

// A witness's disk has the reports of the restored group. Neither it nor a peer that recovers from it may keep them.
func TestInterruptedRehearsalOfAnotherGroupMarksNoDiskStale(t *testing.T) {
	for _, isColdStart := range []bool{false, true} {
		t.Run(fmt.Sprint("cold start ", isColdStart), func(t *testing.T) {
			runScenario(t, 5, 2, func(s *scenario) {
				rehearsed, stale := s.rehearseOrders(1), s.nodes[7]
				stale.replaceData(rehearsed[stale.id])
				for _, n := range s.getOwners(stale.group) {
					if isColdStart || n == stale {
						n.restartProcess()
					}
				}
				s.runFor(5 * longWait)
				s.restartGroup(0)
				s.waitUntilSettled()
			})
		})
	}
}

// Four machines go back to before a real restore's order. Only a known-stale disk remembers that order.
func TestInterruptedRestoreOnAStaleDiskStopsARolledBackGroup(t *testing.T) {
	for _, isResumed := range []bool{false, true} {
		t.Run(fmt.Sprint("resumed ", isResumed), func(t *testing.T) {
			runScenario(t, 5, 1, func(s *scenario) {
				reverted, stale := s.nodes[:4], s.nodes[4]
				s.runFor(longWait)
				snapshots := s.takeIdleSnapshots(reverted...)
				s.orderRestores(1)
				s.runFor(longWait)
				ordered := stale.current.image
				s.restartSequentially(stale)
				s.runFor(longWait)
				s.takeIdleSnapshots(reverted...)
				stale.replaceData(ordered)
				for _, snapshot := range snapshots {
					if snapshot.resumeProcess(noLocalEvidence); !isResumed {
						snapshot.process.node.restartProcess()
					}
				}
				if stale.start(); isResumed {
					s.waitForResumeError(snapshots[0].process)
				}
				s.runFor(5 * longWait)
				s.requireHold(s.nodes, certificateX)
				s.restoreGroup(0)
			})
		})
	}
}
