package simulation

import (
	"testing"
	"time"
)

func TestNodeWhosePeersHaveAllMovedTakesTheirAddressBook(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		stopped := s.nodes[4]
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
		s.waitUntilSettled()
	})
}

func TestCopyOfTheMeshDisplacesNoRunningNode(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		// The copy's authority has moved a node that is down, and another that runs.
		copied, down := s.addressBook.Clone(), s.nodes[0]
		copied.Version++
		for _, n := range s.nodes[:2] {
			copied.Find(n.id).Peer = "elsewhere"
		}
		down.crash()
		stray := startProcess(down, &disk{image: emptyImage, placement: placement{addressBook: meshAuthority.Sign(copied)}})
		s.dropPackets(matchReceiver(s.nodes[1]), func(p *packet) bool { return p.from == stray })
		s.runFor(20 * time.Second)
		for _, n := range s.nodes[2:] {
			if log := n.getProcess().verifier.Log; log.Members.GetAddressBook().Version != s.addressBook.Version || !log.Members.MayLackAddressBook() {
				reportViolation("the address book", "%s has taken the book of a copy, or has not heard of it", n.id)
			}
		}
		stray.crash()
	})
}
