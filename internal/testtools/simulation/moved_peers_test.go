package simulation

import (
	"strings"
	"testing"
)

func TestNodeWhosePeersHaveAllMovedAsksForTheAddressBook(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		stopped, version := s.nodes[4], s.addressBook.Version
		stopped.crash()
		for _, n := range s.nodes[:4] {
			signed := s.placeNodes(n.id)
			n.replaceDisk(emptyImage)
			n.start()
			for _, peer := range s.nodes[:4] {
				peer.getProcess().installAddressBook(signed)
			}
			s.runFor(3 * longWait)
		}
		stopped.start()
		s.runFor(5 * longWait)
		verifier := stopped.getProcess().verifier
		if actual := verifier.Log.GetAddressBook().Version; actual != version {
			t.Errorf("an unverified link changed the address book version from %d to %d", version, actual)
		}
		if waitingFor := verifier.Recovery.GetStatus().WaitingFor; !strings.Contains(waitingFor, "`qcmesh topology activate`") {
			t.Errorf("WaitingFor is %q, expected the command that publishes the address book", waitingFor)
		}
		s.republishAddressBook(s.addressBook.Version)
		s.waitUntilSettled()
	})
}
