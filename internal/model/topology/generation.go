package topology

import (
	"fmt"
	"time"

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

// SkipUnknownVersions returns a version in the generation of known that should exceed those which other copies
// of the admin directory have used. A key's generation is a version, so a replacement then revokes the keys of those
// copies too. The clock orders the copies that have skipped versions before; a wrong one only loses that order.
func SkipUnknownVersions(known uint64, now time.Time) uint64 {
	const skippedCount = 100
	version := known
	if hourCount := now.Sub(time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)) / time.Hour; hourCount > 0 && hourCount < versionsPerGeneration/4 {
		version = max(known, known-known%versionsPerGeneration+uint64(hourCount))
	}
	return max(known, min(version+skippedCount, GetSkipLimit(known)))
}

// GetSkipLimit returns the highest version to which a change may skip from known. It leaves half of the generation for later changes.
func GetSkipLimit(known uint64) uint64 {
	return known - known%versionsPerGeneration + versionsPerGeneration/2
}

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
