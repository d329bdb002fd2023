package clientwire

import "math/rand/v2"

// minRandomRequestID separates two kinds of collectors. One that can decode kindAuditReplyWithVector
// counts its requests from a random ID above this one. Any other counts from 1, and would need four
// years at a million requests a second to get here.
const minRandomRequestID RequestID = 1 << 47

// minProgressRequestID separates, in the same way, the collectors that can also decode kindVoteWithEnd.
const minProgressRequestID = 3 * minRandomRequestID

// DrawFirstRequestID returns the ID from which a collector counts. It is random, so that the ID
// in a signed vote also separates the requests of two collectors.
func DrawFirstRequestID(random *rand.Rand) RequestID {
	return minProgressRequestID + RequestID(random.Uint64N(uint64(minRandomRequestID)))
}

// AcceptsAuditVector reports whether the sender of a request can decode AuditReply.Vector.
func (id RequestID) AcceptsAuditVector() bool { return id >= minRandomRequestID }

// AcceptsVoteEnd reports whether the sender of a request can decode Vote.End.
func (id RequestID) AcceptsVoteEnd() bool { return id >= minProgressRequestID }

// HasCheckedGroupSize reports whether the sender of a request took the group size from the mesh.
func (id RequestID) HasCheckedGroupSize() bool { return id >= minRandomRequestID }
