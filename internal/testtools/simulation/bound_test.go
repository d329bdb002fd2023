package simulation

import (
	"fmt"
	"testing"
)

// Random schedules keep a majority of intact disks, or else allow a restore. In an even group, half of them suffice.
func TestGroupRecoversUnattendedWithHalfOfItsDisksStale(t *testing.T) {
	for _, replicas := range []int{4, 6} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			runScenario(t, replicas, 1, func(s *scenario) {
				stale := s.nodes[:replicas/2]
				backups := collectImages(stale)
				s.acceptAt(s.nodes[:s.layout.Majority()]...)
				rollBackData(stale, backups)
				s.repairMesh()
				if s.hasAskedForRestore {
					reportViolation("restore", "a node asked for a restore, although %d of %d disks were intact", replicas-len(stale), replicas)
				}
				s.expectRefusalOfY(s.nodes[0].getProcess())
			})
		})
	}
}

// Random schedules make no disk of a registry group of two stale.
func TestGroupOfTwoRefillsEachDiskFromItsActivePeer(t *testing.T) {
	runScenario(t, 2, 1, func(s *scenario) {
		backups := collectImages(s.nodes)
		s.decideAll(certificateX)
		s.refillSequentially(backups, s.nodes...)
		s.refillSequentially([]image{emptyImage, emptyImage}, s.nodes...)
		s.expectRefusalOfY(s.nodes[0].getProcess())
	})
}
