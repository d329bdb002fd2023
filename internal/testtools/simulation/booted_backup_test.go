package simulation

import (
	"slices"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// The witness answers the copy of group 0, but does not finish its own recovery there.
func TestBootedBackupOfOneWitnessNeedsNoRestore(t *testing.T) {
	runScenario(t, 5, 2, func(s *scenario) {
		owners, witnesses := s.getOwners(0), s.getOwners(1)
		backup, reservations := s.backUpMesh(), s.dropPackets(hasType[*wire.Reserve], matchSender(witnesses[0]))
		for _, n := range s.nodes {
			n.restartProcess()
		}
		s.waitForRecovery(owners...)
		s.runFor(10 * longWait)
		for _, n := range s.nodes {
			n.crash()
		}
		s.network.removeFilter(reservations)
		booted := s.rewindMesh(backup, s.nodes...)
		for range 2 {
			s.waitUntilSettled()
			s.restartGroup(0)
			s.restartGroup(1)
		}
		s.runFor(10 * longWait)
		witnesses[0].replaceData(booted[witnesses[0].id])
		witnesses[0].start()
		s.waitUntilSettled()
		s.restartGroup(0)
		if s.runFor(5 * longWait); s.hasAskedForRestore {
			reportViolation("restore", "a node asked for a restore, although only one witness's disk was stale")
		}
	})
}

// The second restore knows nothing of the first, so its incarnations are below those of the abandoned disks.
func TestAbandonedDiskWithHigherIncarnationsMarksNoDiskAsStale(t *testing.T) {
	for name, id := range map[string]int{"peer": 4, "witness": 5} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 5, 2, func(s *scenario) {
				backup := s.backUpMesh()
				s.applyUpdate(s.orderRestores(2))
				s.waitUntilSettled()
				s.restartSequentially(slices.Repeat(s.nodes, 4)...)
				s.runFor(10 * longWait)
				abandoned := s.rollBackMesh(backup, s.nodes...)
				s.restores.lastID -= registry.MinRestoreIDStep - 1
				s.applyUpdate(s.orderRestores(2))
				s.waitUntilSettled()

				// The abandoned disk answers before it learns of the fork.
				forks := s.dropPackets(hasType[*wire.Fork])
				s.nodes[id].replaceDisk(abandoned[id])
				for _, n := range s.nodes {
					n.restartProcess()
				}
				s.runFor(longWait)
				s.network.removeFilter(forks)
				s.waitUntilSettled()
			})
		})
	}
}

// The real mesh has no restore. With the clock rolled back, an abandoned restore outranks a later one in the same way.
func TestRehearsedRestoreOnOneDiskSetsNoStoreAside(t *testing.T) {
	for name, id := range map[string]int{"registry owner": 4, "witness": 5} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 5, 2, func(s *scenario) {
				backup := s.backUpMesh()
				s.applyUpdate(s.orderRestores(2))
				s.waitUntilSettled()
				rehearsed := s.rewindMesh(backup, s.nodes...)
				s.waitUntilSettled()
				s.acceptInNewEpoch(0)

				// An active group would take the disk's higher incarnations for its lost state.
				s.dropPackets(hasType[*wire.WitnessReply], matchSender(s.nodes[id]), func(p *packet) bool { return s.layout.Group(p.to.Node) != p.from.node.group })
				s.nodes[id].replaceData(rehearsed[id])
				for _, n := range s.nodes {
					n.restartProcess()
				}
				s.runFor(5 * longWait)
				peer := s.getOwners(s.nodes[id].group)[1].getProcess()
				if status := peer.verifier.Recovery.GetStatus(); s.coverage[obsoleteDisk] || !strings.Contains(status.WaitingFor, "rehearsed") {
					reportViolation("restore", "%s waits for %q, and a store was set aside: %t", peer, status.WaitingFor, s.coverage[obsoleteDisk])
				}
				s.nodes[id].restartFrom(emptyImage)
			})
		})
	}
}
