package simulation

import (
	"errors"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// A command signs the admin directory's book in the current format, while nodes keep the bytes of the first release.
// An enrollment that is killed before it has saved its book leaves the log one generation ahead of both.
func TestInterruptedEnrollmentAcceptsTheCurrentBookInAnotherFormat(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		s.addressBook.Version++
		for index := range s.addressBook.Nodes {
			s.addressBook.Nodes[index].Keys.Hash = topology.KeyHash{}
		}
		book := topology.AddressBook{Version: s.addressBook.Version, Nodes: slices.Clone(s.addressBook.Nodes)}
		firstFormat := book.AsPreviousFormat().(authority.Migrating).AsPreviousFormat().(authority.Migrating).AsPreviousFormat()
		s.installAddressBook(meshAuthority.Sign(firstFormat), s.nodes...)
		s.logGeneration(enrolledAuthority)
		p := s.nodes[0].getProcess()
		p.runEvent(func() {
			if err := p.verifier.Log.Members.InstallAddressBook(meshAuthority.Sign(&book)); err != nil {
				reportViolation("rotation", "%s rejected its own address book: %v", p, err)
			}
			later, moved := book, topology.AddressBook{Version: book.Version, Nodes: slices.Clone(book.Nodes)}
			later.Version++
			moved.Nodes[1].Peer = "elsewhere:1"
			for _, other := range []topology.AddressBook{later, moved} {
				if err := p.verifier.Log.Members.InstallAddressBook(meshAuthority.Sign(&other)); !errors.Is(err, authority.ErrSuperseded) {
					reportViolation("rotation", "%s answered another book of the first key with %v, expected a rejection", p, err)
				}
			}
		})
	})
}
