package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
)

// The retired group never learns of its retirement, so it goes on answering lookups
// with its old address book. Only the client's seeds lead to the moved owners.
func TestClientFindsMovedOwnersAlthoughOutdatedNodesAnswerItsLookups(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		client, remaining := s.addConnectedService(serviceConfig{}), s.getOwners(0)
		s.emptyGroups(1)
		accepted := s.acceptInNewEpoch(0)
		s.requireReason(client.submit(accepted), certificate.ReasonQuorumMet)
		s.isolateNodes(s.getOwners(1)...)
		s.installAddressBook(s.retireGroups(1), remaining...)
		moveOwners := func() {
			for _, n := range remaining {
				signed := s.placeNodes(n.id)
				n.restartFrom(emptyImage)
				s.installAddressBook(signed, remaining...)
				s.waitForRecovery(n)
			}
		}
		moveOwners()
		movedOwners := client.addCut(cut{nodes: remaining})
		for range 30 {
			client.runEvent(func() { client.collector.Refresh(func(error) {}) })
			s.runFor(shortWait)
		}
		moveOwners() // so that no lookup that the cut stalled is answered
		client.removeCut(movedOwners)
		s.runUntil(func() error {
			if s.waitForResult(client.submit(accepted)).Verdict != certificate.VerdictAccept {
				return errUnanswered
			}
			return nil
		})
	})
}

// Every verifier that the client knows is gone, except those that answered it last.
func TestClientLearnsOfRetirementFromRecentVerifiers(t *testing.T) {
	runScenario(t, 3, 3, func(s *scenario) {
		client := s.addConnectedService(serviceConfig{})
		old := s.acceptInNewEpoch(1)
		s.requireReason(client.submit(old), certificate.ReasonQuorumMet)
		s.emptyGroups(1, 2)
		s.requireReason(client.submit(s.acceptInNewEpoch(0)), certificate.ReasonQuorumMet)
		s.runFor(shortWait)
		client.addCut(cut{nodes: append(s.getOwners(1), s.getOwners(2)...)})
		s.installAddressBook(s.retireGroups(1, 2), s.getOwners(0)...)
		s.waitForResult(client.submitOnce(old)) // fails, which starts the refresh
		s.runFor(shortWait)
		s.requireReason(client.submitOnce(old), certificate.ReasonSealed)
	})
}

// The client has no recent verifier, and only one of the groups that it knows still runs.
func TestRefreshAfterFailureAsksAnotherGroup(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		client := s.addConnectedService(serviceConfig{})
		old := s.acceptInNewEpoch(1)
		s.requireReason(client.submit(old), certificate.ReasonQuorumMet)
		s.emptyGroups(1)
		client.addCut(cut{nodes: s.getOwners(1)})
		s.installAddressBook(s.retireGroups(1), s.getOwners(0)...)
		client.resetConnections()
		s.waitForResult(client.submitOnce(old))
		s.runFor(shortWait)
		s.requireReason(client.submitOnce(old), certificate.ReasonSealed)
	})
}
