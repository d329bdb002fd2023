package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// proposeLateParent makes n propose an update whose barrier covers every group.
func (s *scenario) proposeLateParent(n *node, parent string) *error {
	result := n.getProcess().proposeUpdate(buildParentUpdate(parent, selectSigners(1, 2)))
	s.runFor(shortWait)
	return result
}

func (s *scenario) expectStored(result *error) {
	s.t.Helper()
	if *result != nil {
		s.t.Fatalf("ApplyUpdate returned %q, expected the update to be stored", *result)
	}
}

func TestRegistryOwnersAskOnlyTheirOwnSlot(t *testing.T) {
	runScenario(t, 5, 4, func(s *scenario) {
		s.prepareBallot(s.nodes[0])
		s.dropPackets(hasType[*wire.Barrier], func(p *packet) bool { return p.from.verifier.Slot != s.layout.Slot(p.to.Node) })
		s.expectStored(s.proposeLateParent(s.nodes[0], "first"))
	})
}

func TestBarrierCompletesWithoutRelays(t *testing.T) {
	runScenario(t, 5, 2, func(s *scenario) {
		s.dropPackets(hasType[*wire.RelayReply])
		result := s.proposeLateParent(s.nodes[0], "first")
		s.runFor(longWait)
		s.expectStored(result)
	})
}

func TestBarrierDoesNotWaitForUnreachableRelays(t *testing.T) {
	runScenario(t, 5, 2, func(s *scenario) {
		// Group 1 needs slots 3 and 4, whose registry owners are unreachable.
		s.isolateNodes(s.nodes[3], s.nodes[4], s.nodes[5], s.nodes[6])
		s.prepareBallot(s.nodes[1])
		s.prepareBallot(s.nodes[0])
		s.expectStored(s.proposeLateParent(s.nodes[0], "first"))
	})
}

func TestConfirmationOfEarlierBarrierDoesNotCount(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		s.prepareBallot(s.nodes[0])
		confirmations := s.holdPackets(hasType[*wire.RelayReply])
		first := s.proposeLateParent(s.nodes[0], "first")
		s.runFor(longWait)
		s.expectStored(first)

		s.isolateNodes(s.getOwners(1)...)
		second := s.proposeLateParent(s.nodes[0], "second")
		if s.releasePackets(confirmations); *second == nil {
			t.Fatal("the second update is stored, although group 1 is unreachable")
		}
	})
}

// prepareUnevenConflict returns a certificate for group 0 that accuses signer 0,
// whose barrier covers only that group, and signer 1, whose barrier covers both.
func (s *scenario) prepareUnevenConflict() submission {
	s.applyUpdate(&registry.Update{Drains: []topology.GroupID{1}})
	s.applyUpdate(buildCommitteeUpdate(registry.Committee{Name: "narrow", Epoch: 1, Threshold: 2}, selectSigners(0, 1)))
	contested := submission{key: certificate.Key{Committee: "narrow", Epoch: 1}, valid: selectSigners(0, 1)}
	s.decideAll(contested)
	contested.digest = buildDigest(1)
	return contested
}

func TestBarriersOfOneEntryShareMarkerEntry(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		conflicting := s.prepareUnevenConflict()
		size := s.checker.log.Size()
		slowReplies := s.holdPackets(hasType[*wire.BarrierReply], matchSender(s.getOwners(1)...))
		s.drawProcess(0).submit(conflicting)
		s.runFor(shortWait)
		s.releasePackets(slowReplies)
		s.expectQuarantined(selectSigners(0, 1))
		s.expectLogSize(s.nodes[0], size+2)
	})
}

func TestBlockedBarrierDoesNotBlockOthersOfItsEntry(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		conflicting := s.prepareUnevenConflict()
		s.isolateNodes(s.getOwners(1)...)
		results := s.expectVerdict(s.drawProcess(0).submit(conflicting), certificate.VerdictRefuse).Signers
		if results[0].Status != certificate.SignerStatusQuarantined || results[1].Status != certificate.SignerStatusEvidencePending {
			t.Fatalf("signers 0 and 1 are %s and %s, expected quarantined and evidence_pending", results[0].Status, results[1].Status)
		}
	})
}
