package collector

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// requestIDSource issues IDs whose high half is a counter, and whose low half is a keyed hash of
// the request's certificate and time. Only the ID ties a reply to its request. A process that returns to a
// memory snapshot repeats its counter, and may still receive the votes on a request that it has forgotten.
//
// The key and the first count are random, so the ID in a signed vote also separates two collectors.
type requestIDSource struct {
	count  uint32
	key    [2]uint64
	coder  codec.Coder
	buffer []byte
}

func newRequestIDSource(random *rand.Rand) requestIDSource {
	return requestIDSource{count: random.Uint32N(1 << 31), key: [2]uint64{random.Uint64(), random.Uint64()}}
}

// issueID returns the ID for a lookup. It is never clientwire.AnnouncementID.
func (s *requestIDSource) issueID() clientwire.RequestID {
	s.count = max(s.count+1, 1)
	return clientwire.RequestID(s.count) << 32
}

// issueBoundID returns the ID for a request about signed.
func (s *requestIDSource) issueBoundID(signed *certificate.Certificate, now time.Time) clientwire.RequestID {
	id := s.issueID()
	s.buffer = s.buffer[:0]
	for _, word := range [...]uint64{s.key[0], s.key[1], uint64(id), uint64(now.UnixNano())} {
		s.buffer = binary.LittleEndian.AppendUint64(s.buffer, word)
	}
	s.buffer = s.coder.Append(s.buffer, (*encodedCertificate)(signed))
	hash := sha256.Sum256(s.buffer)
	return id | clientwire.RequestID(binary.LittleEndian.Uint32(hash[:]))
}

type encodedCertificate certificate.Certificate

// Code implements codec.Value.
func (e *encodedCertificate) Code(c *codec.Coder) {
	codec.Certificate((*certificate.Certificate)(e), c)
}
