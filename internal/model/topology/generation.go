package topology

import (
	"fmt"

	"github.com/wilhaven/qcmesh/internal/model/authority"
)

// versionsPerGeneration gives each authority generation its own range of address book
// versions. A superseded key therefore cannot sign a book that outranks its successor's,
// and nodes, clients and commands need to compare only versions.
const versionsPerGeneration = 1_000_000

// GetFirstVersion returns the lowest address book version of an authority generation.
func GetFirstVersion(generation int) uint64 { return uint64(generation) * versionsPerGeneration }

// IsSameGeneration reports whether two address book versions belong to one authority generation.
func IsSameGeneration(a, b uint64) bool { return a/versionsPerGeneration == b/versionsPerGeneration }

// NewFence returns the address book without nodes. A node that gets it keeps its own book, and
// takes no further one of an earlier authority generation.
func NewFence(generation int) *AddressBook { return &AddressBook{Version: GetFirstVersion(generation)} }

// IsFence reports whether b is from NewFence.
func (b *AddressBook) IsFence() bool { return len(b.Nodes) == 0 }

// OpenAddressBook verifies and decodes signed, whose chain must extend known.
func OpenAddressBook(anchor authority.Anchor, known authority.Chain, signed authority.Signed) (*AddressBook, error) {
	book := new(AddressBook)
	chain, err := anchor.OpenCurrent(known, signed, book)
	if err != nil {
		return nil, err
	}
	if first, end := GetFirstVersion(len(chain)), GetFirstVersion(len(chain)+1); book.Version < first || book.Version >= end {
		return nil, fmt.Errorf("the address book has version %d, expected %d to %d in authority generation %d", book.Version, first, end-1, len(chain))
	}
	return book, nil
}
