package simulation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// The process at the address of node-4 has that node's disk, and a book without key hashes, so it does not stop by itself.
func TestKeyThatNoBookListsIsNoPeer(t *testing.T) {
	for _, generation := range []topology.KeyGeneration{0, 7} {
		t.Run(fmt.Sprint("generation=", generation), func(t *testing.T) {
			runScenario(t, 5, 1, func(s *scenario) {
				n, listed := s.nodes[4], s.nodes[4].current.placement
				earlier := topology.AddressBook{Version: s.addressBook.Version, Nodes: slices.Clone(s.addressBook.Nodes)}
				earlier.Nodes[4].Keys.Hash = topology.KeyHash{}
				n.current.hasForeignKey, n.current.keyGeneration, n.current.addressBook = true, generation, meshAuthority.Sign(&earlier)
				n.restartProcess()
				s.runFor(10 * longWait)
				if p := n.getProcess(); p == nil || p.verifier.Active {
					reportViolation("the allow list", "node-4 has stopped or is active with an unlisted key of generation %d, expected it to wait", generation)
				}
				n.current.placement = listed
				n.restartProcess()
			})
		})
	}
}

func TestReplacementDeliversTheBookThatListsItsKey(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		n := s.nodes[4]
		previous := n.current
		n.replaceKeys(false)
		n.switchOff(previous)
		n.start()
		s.runFor(10 * longWait)
		if p := n.getProcess(); !p.verifier.Active {
			reportViolation("the allow list", "%s is not active, although its peers can get the book from it", p)
		}
	})
}
