package quorum

import (
	"bytes"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
)

// MarkTally has the owners that report a mark for each digest of one key. The zero value has none.
type MarkTally map[certificate.Digest]Slots

// Add records the marks of the owner at slot.
func (t *MarkTally) Add(slot int, digests ...certificate.Digest) {
	for _, digest := range digests {
		if *t == nil {
			*t = make(MarkTally)
		}
		(*t)[digest] |= bitset.Only(slot)
	}
}

// ListPossiblyAccepted returns the marked digests in order, except those that a majority among
// replied lacks. Every majority has an owner with the mark of an accepted digest, provided that
// the replies do not fence one another.
func (t *MarkTally) ListPossiblyAccepted(replied Slots, majority int) (digests []certificate.Digest) {
	for digest, owners := range *t {
		if (replied &^ owners).Count() < majority {
			digests = append(digests, digest)
		}
	}
	slices.SortFunc(digests, func(a, b certificate.Digest) int { return bytes.Compare(a[:], b[:]) })
	return digests
}
