package clientwire

import "math/rand/v2"

// RequestID matches a reply to its request on one connection.
type RequestID uint64

// firstRequestIDCount keeps the encoding of an ID within seven bytes.
const firstRequestIDCount = 1 << 48

// DrawFirstRequestID returns the ID from which a collector counts. It is random, so that the ID
// in a signed vote also separates the requests of two collectors.
func DrawFirstRequestID(random *rand.Rand) RequestID {
	return RequestID(random.Uint64N(firstRequestIDCount))
}
