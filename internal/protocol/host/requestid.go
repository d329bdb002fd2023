package host

import (
	"encoding/binary"
	"math/rand/v2"

	"github.com/dchest/siphash"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// requestIDSource hashes a counter, the time and a request's subject. A counter alone repeats in a process that is
// silently reverted to a snapshot, which would count the delayed replies to a forgotten request for another one.
type requestIDSource struct {
	key   [2]uint64
	count uint64
	input []byte
}

func newRequestIDSource(random *rand.Rand) requestIDSource {
	return requestIDSource{key: [2]uint64{random.Uint64(), random.Uint64()}}
}

// NewRequestID returns a nonzero ID that this node has not used.
func (h *Host) NewRequestID() wire.RequestID {
	return h.NewRecordRequestID(storage.Key{}, certificate.Digest{})
}

// NewRecordRequestID is NewRequestID for a request about the record at key. details are all other values that
// the replies depend on. Requests that differ in any argument get different IDs even if the clock was reverted too.
func (h *Host) NewRecordRequestID(key storage.Key, digest certificate.Digest, details ...uint64) wire.RequestID {
	s := &h.requestIDs
	s.count++
	s.input = s.input[:0]
	for _, values := range [...][]uint64{{s.count, uint64(h.Now.UnixNano()), uint64(key.Space), key.Round}, details} {
		for _, value := range values {
			s.input = binary.LittleEndian.AppendUint64(s.input, value)
		}
	}
	s.input = append(s.input, digest[:]...)
	return max(wire.RequestID(siphash.Hash(s.key[0], s.key[1], s.input)), 1)
}
