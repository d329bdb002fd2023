package simulation

import (
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/coordinator"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// endorseAt has only owners see submitted.
func (s *scenario) endorseAt(submitted submission, owners ...*node) {
	client := s.addServiceWithoutLookups(s.layout.Replicas)
	client.addCut(cut{nodes: slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(owners, n) })})
	s.waitForResult(client.submitOnceToFirstGroup(submitted))
	client.resetConnections()
}

func (s *scenario) requireMarkEverywhere(submitted submission, expected bool) {
	s.repairMesh()
	s.runFor(2 * longWait)
	for _, n := range s.nodes {
		if actual := hasMark(s.checker.loadDurableRecord(n.current, submitted.key), submitted.digest); actual != expected {
			reportViolation("possiblyAcceptedDigests", "%s has a mark for %s: %t, expected %t", n.id, submitted, actual, expected)
		}
	}
}

func TestConflictThatOnlyLaggingOwnersEndorsedIsNotListed(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.isolateNodes(s.nodes[3:]...)
		s.requireReason(s.nodes[0].getProcess().submit(certificateX), certificate.ReasonQuorumMet)
		s.endorseAt(certificateY, s.nodes[3:]...)
		s.requireMarkEverywhere(certificateY, false)
		s.nodes[0].restartFrom(emptyImage)
		s.requireMarkEverywhere(certificateX, true)
		s.requireReason(s.nodes[4].getProcess().submit(certificateY), certificate.ReasonBelowThreshold)
	})
}

func TestFurtherSignersReviveAVoidMark(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.isolateNodes(s.nodes[4])
		s.requireReason(s.nodes[0].getProcess().submit(certificateX), certificate.ReasonQuorumMet)
		s.expectRefusalOfY(s.nodes[0].getProcess())
		late := s.moveToUnusedRound(certificateX)
		s.endorseAt(late, s.nodes[4])
		s.requireMarkEverywhere(late, false)
		s.requireReason(s.nodes[4].getProcess().submit(late), certificate.ReasonBelowThreshold)
		late.valid = selectSigners(1, 11)
		s.requireReason(s.nodes[0].getProcess().submit(late), certificate.ReasonQuorumMet)
		s.requireMarkEverywhere(late, true)
	})
}

// Two owners first see the acceptance after its seal, and a third loses its disk.
func TestMinorityCannotVoidAnAcceptance(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.isolateNodes(s.nodes[3:]...)
		s.requireReason(s.nodes[0].getProcess().submit(certificateX), certificate.ReasonQuorumMet)
		result := s.nodes[0].getProcess().proposeUpdate(&registry.Update{Seals: buildPruneUpdate(scenarioKey.Round).Seals})
		s.runUntil(func() error { return *result })
		s.nodes[2].restartFrom(emptyImage)
		s.requireMarkEverywhere(certificateX, true)
	})
}

func TestCoordinatorOmitsItsOwnMinorityMark(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		client, partition := s.addConnectedService(serviceConfig{}), s.isolateNodes(s.nodes[1])
		s.dropPackets(hasType[*wire.FetchReply], matchSender(s.nodes[1])) // No owner copies the mark, so it never becomes void.
		s.requireReason(s.nodes[0].getProcess().submit(certificateX), certificate.ReasonQuorumMet)
		s.expectRefusalOfY(s.nodes[0].getProcess())
		late := s.moveToUnusedRound(certificateX)
		s.endorseAt(late, s.nodes[1])
		s.network.removeFilter(partition)
		s.runFor(longWait)
		p := s.nodes[1].getProcess()
		p.runEvent(func() {
			p.verifier.Coordinator.ReadRecord(late.key, func(view *coordinator.RecordView, err error) {
				if err != nil || len(view.Marks) > 0 {
					reportViolation("reads", "a read returned %+v and %v, expected no mark", view, err)
				}
			})
		})
		s.requireReason(p.submit(late), certificate.ReasonBelowThreshold)
		s.runFor(coordinator.RequestTimeout)
		client.hasUncheckedGroupSize = true
		client.addCut(cut{nodes: s.nodes[2:4]})
		s.requireReason(client.submitOnce(late), certificate.ReasonBelowThreshold)
	})
}
