package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// submitUnloggedProof gives the connected owners a proof against a signer of certificateX, which no proposal can log until the filter is removed.
func (s *scenario) submitUnloggedProof() *filter {
	outage := s.dropPackets(hasType[*wire.Proposal])
	s.nodes[0].getProcess().submitProofs(s.declareEquivocation(1))
	s.runFor(longWait)
	return outage
}

// Each of the first three owners must rule the mark out, and node 2 copies it in the named way.
func TestUnloggedProofKeepsNoMinorityMark(t *testing.T) {
	for name, restart := range map[string]func(*scenario){
		"as an active owner": nil,
		"in a recovery":      func(*scenario) {},
		"in a continued recovery": func(s *scenario) {
			s.interruptRecovery(s.nodes[2])
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 5, 1, func(s *scenario) {
				partition := s.isolateNodes(s.nodes[3:]...)
				outage := s.submitUnloggedProof()
				s.endorseAt(certificateX, s.nodes[3:]...)
				if restart != nil {
					s.nodes[2].crash()
				}
				s.network.removeFilter(partition)
				if s.runFor(2 * longWait); restart != nil {
					restart(s)
					s.nodes[2].start()
					s.waitForRecovery(s.nodes[2])
				}
				if s.checker.logged.accused != 0 || !hasMark(s.checker.loadDurableRecord(s.nodes[2].current, scenarioKey), certificateX.digest) {
					t.Fatal("the scenario did not reach its situation: a copied mark while the proof is unlogged")
				}
				s.network.removeFilter(outage)
				s.waitUntilVoid(certificateX)
			})
		})
	}
}

// An endorser returns to a disk without its mark, and gets the proof only in its recovery.
func TestUnloggedProofThatARecoveryCopiesVoidsNoAcceptance(t *testing.T) {
	for name, isInterrupted := range map[string]bool{"one start": false, "two starts": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 5, 1, func(s *scenario) {
				n := s.nodes[2]
				s.dropPackets(hasType[*wire.Report], matchSender(n))
				s.dropPackets(hasType[*wire.FetchReply], matchReceiver(s.nodes[3:]...))
				backup, client := s.listCurrentDisks()[2], s.addServiceWithoutLookups(5)
				client.addCut(cut{nodes: s.nodes[3:]})
				s.requireReason(client.submitOnceToFirstGroup(certificateX), certificate.ReasonQuorumMet)
				s.submitUnloggedProof()
				if n.replaceDisk(backup); isInterrupted {
					s.interruptRecovery(n)
				}
				n.start()
				s.waitForRecovery(n)
				s.requireMarkEverywhere(certificateX, true)
			})
		})
	}
}
