package simulation

import (
	"math"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

func TestRecoveryDatesThePrunedMarksThatItSkips(t *testing.T) {
	for name, isInterrupted := range map[string]bool{"one start": false, "crash after the entry": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 5, 1, func(s *scenario) {
				n, earlierDisk := s.nodes[4], s.listCurrentDisks()[4]
				s.requireReason(s.nodes[0].getProcess().submit(certificateX), certificate.ReasonQuorumMet)
				markTime := uint64(math.MaxUint64) // by the slowest of the simulated clocks
				for _, p := range listProcesses(s.nodes) {
					markTime = min(markTime, uint64(p.verifier.Now.UnixMilli()))
				}
				s.applyAtFirstOwner(buildPruneUpdate(registry.AllRounds))
				n.crash()
				if n.replaceData(earlierDisk); isInterrupted {
					s.interruptRecoveryAfterWrite(n, hasType[*wire.LogEntries], host.SpaceRegistryLog)
				}
				n.start()
				s.waitForRecovery(n)
				s.restartGroup(0)
				if skipped := n.getProcess().verifier.Replica.GetSkippedUnixMilli(); skipped < markTime {
					reportViolation("acceptances", "%s dates its skipped marks at %d, expected at least %d", n.id, skipped, markTime)
				}
				if skipped := s.nodes[0].getProcess().verifier.Replica.GetSkippedUnixMilli(); skipped != 0 {
					t.Fatalf("%s dates its skipped marks at %d, expected 0 for an owner that was active during the prune", s.nodes[0].id, skipped)
				}
			})
		})
	}
}

// An added group replays all earlier prunes in its first recovery.
func TestRecoverySkipsNoMarkOfAnotherGroup(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		committee := registry.Committee{Name: "single", Epoch: 1, Threshold: 1, StripeCount: 1}
		s.applyUpdate(buildCommitteeUpdate(committee, selectSigners(0, 0)))
		group := s.checker.locateKey(certificate.Key{Committee: committee.Name, Epoch: 1})
		ranges := []registry.Range{{Committee: committee.Name, Epoch: 1, ThroughRound: registry.AllRounds}}
		s.applyUpdate(&registry.Update{Seals: ranges, Prunes: ranges})
		s.runFor(longWait)
		for _, n := range []*node{s.getOwners(0)[2], s.getOwners(1)[2]} {
			n.restartFrom(emptyImage)
			s.waitForRecovery(n)
			if hasSkipped, expected := n.getProcess().verifier.Replica.GetSkippedUnixMilli() > 0, s.layout.Group(n.id) == group; hasSkipped != expected {
				t.Fatalf("%s has skipped marks: %t, expected %t", n.id, hasSkipped, expected)
			}
		}
	})
}
