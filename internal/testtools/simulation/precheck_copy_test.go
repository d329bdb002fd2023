package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// The owners first learn of the forger from a copy, while their own unverified record aliases the store's buffer.
func TestCopiedForgeryMakesNoHonestClientAForger(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		copies := s.dropPackets(hasType[*wire.FetchReply])
		s.storeUnverifiedAt(forgeSubmission(certificateY), s.nodes[3:]...)
		s.storeUnverifiedAt(certificateX, s.nodes[:3]...)
		var honestClients []string
		for _, n := range s.nodes[:3] {
			honestClients = append(honestClients, s.loadStored(n, scenarioKey).Record.Marks[0].Client)
		}
		s.network.removeFilter(copies)
		s.requireMarkEverywhere(certificateX, true)
		for index, client := range honestClients {
			if n := s.nodes[index]; n.getProcess().verifier.Auditor.IsForger(client) {
				reportViolation("authentic statements", "%s takes %s for a forger, whose signatures are valid", n.id, client)
			}
		}
	})
}
