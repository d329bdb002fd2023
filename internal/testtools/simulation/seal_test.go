package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// prepareSeal returns a certificate for a key of group 1, one below the threshold for that key,
// two clients of that group, and the update that seals the key.
func (s *scenario) prepareSeal() (complete, partial submission, clients [2]*service, seal *registry.Update) {
	complete = s.moveToGroup(certificateX, 1)
	partial = complete
	partial.valid = selectSigners(1, 1)
	for index := range clients {
		clients[index] = s.addService(serviceConfig{})
		s.requireReason(clients[index].submit(s.moveToUnusedRound(complete)), certificate.ReasonQuorumMet)
	}
	s.runFor(shortWait)
	return complete, partial, clients, &registry.Update{Seals: buildPruneUpdate(complete.key.Round).Seals}
}

func TestSealAtOneOwnerIsNotReported(t *testing.T) {
	runScenario(t, 5, 2, func(s *scenario) {
		complete, partial, clients, seal := s.prepareSeal()
		owners := s.getOwners(1)
		s.isolateNodes(owners[1:]...)
		s.nodes[0].getProcess().proposeUpdate(seal)
		s.runFor(longWait)
		clients[0].addCut(cut{nodes: owners[3:]})
		clients[1].addCut(cut{nodes: owners[:1]})
		s.requireReason(clients[0].submitOnce(partial), certificate.ReasonNoMajority)
		s.requireReason(clients[1].submitOnce(complete), certificate.ReasonQuorumMet)
	})
}

// One owner endorses before the seal is stored, and two that lack the seal endorse after the
// refusal. No voter of the refusal has a mark of its own. checkSealedRefusals is the assertion.
func TestSealedRefusalListsADigestWhoseVotesAreInTransit(t *testing.T) {
	runScenario(t, 5, 2, func(s *scenario) {
		complete, partial, clients, seal := s.prepareSeal()
		owners := s.getOwners(1)
		s.isolateNodes(owners[3:]...)
		clients[0].addCut(cut{nodes: owners[1:3]})
		delayedRequests := clients[0].addCut(cut{nodes: owners[3:]})
		delayed := clients[0].submitOnce(complete)
		s.runFor(shortWait)
		s.applyUpdate(seal)

		clients[1].addCut(cut{nodes: owners[:2]})
		s.requireReason(clients[1].submitOnce(partial), certificate.ReasonSealed)
		clients[0].removeCut(delayedRequests)
		s.requireReason(delayed, certificate.ReasonQuorumMet)
	})
}
