package collector

import (
	"hash/maphash"

	"github.com/wilhaven/qcmesh/certificate"
)

// minRememberedAcceptanceCount is the number of keys that recentAcceptances keeps at least. It has up to twice as many.
const minRememberedAcceptanceCount = 100_000

// recentAcceptances has the hashes of the digests that a collector has last reported as accepted, by the hashes of their keys.
// Those are the ones that a rollback loses. The zero value is empty.
type recentAcceptances struct {
	seed              maphash.Seed
	current, previous map[uint64]uint64
}

// addAcceptance keeps the digest of signed, unless its key has another.
func (r *recentAcceptances) addAcceptance(signed *certificate.Certificate) (isAdded bool) {
	if r.current == nil {
		r.seed, r.current, r.previous = maphash.MakeSeed(), map[uint64]uint64{}, map[uint64]uint64{}
	}
	key, digest := maphash.Comparable(r.seed, signed.Key), maphash.Bytes(r.seed, signed.HeadDigest[:])
	for _, digests := range [...]map[uint64]uint64{r.current, r.previous} {
		if accepted, isKnown := digests[key]; isKnown && accepted != digest {
			return false
		}
	}
	if r.current[key] = digest; len(r.current) == minRememberedAcceptanceCount {
		r.current, r.previous = r.previous, r.current
		clear(r.current)
	}
	return true
}
