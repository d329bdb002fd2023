package simulation

import (
	"fmt"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
)

// The retired group never learns of its retirement, so it goes on answering lookups
// with its old address book. Only the client's seeds lead to the moved owners.
func TestClientFindsMovedOwnersAlthoughOutdatedNodesAnswerItsLookups(t *testing.T) {
	// Each count gives other random choices. With one, a client can find the owners by chance.
	for refreshCount := 30; refreshCount < 35; refreshCount++ {
		t.Run(fmt.Sprint("refreshCount=", refreshCount), func(t *testing.T) { checkClientFindsMovedOwners(t, refreshCount) })
	}
}

func checkClientFindsMovedOwners(t *testing.T, refreshCount int) {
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
		for range refreshCount {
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
