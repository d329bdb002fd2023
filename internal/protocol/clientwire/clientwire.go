// Package clientwire defines the two framed protocols of the API port, which the
// Go client and a verifier that asks for votes speak. TLS negotiates the protocol
// by name. Each frame is one message in the encoding of package codec, and replies
// come in any order.
//
// In VoteProtocol a frame starts with its kind, one byte:
//
//	VoteRequest   Proofs (any number), then one Vote or Abstention
//	Lookup        one LookupReply or Abstention
//	Ping          one Ping
//
// In VerifyProtocol a Request gets one Response. In both, a verifier that is at its
// connection limit sends only a refusal: a zero byte, and the reason as text.
package clientwire

import (
	"fmt"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/codec"
)

// The ALPN names of the protocols.
const (
	VoteProtocol   = "qcmesh-vote/2"
	VerifyProtocol = "qcmesh-verify/3"
)

// MaxRequestBytes is the size limit of a request, in every protocol.
const MaxRequestBytes = 64 << 10

// MaxRequestsPerAttempt bounds the requests with one ID to one owner. It ends a repair that false votes would prolong.
const MaxRequestsPerAttempt = 8

// RequestID matches a reply to its request on one connection.
type RequestID uint64

// Load tells a client how busy a verifier is. Package admission defines its fields, and applies them.
type Load struct {
	// QueueTime is how long the request has waited for a signature worker or a disk read.
	QueueTime time.Duration
	// FairGap is the mean time between calls up to which an identity stays light. It is 0 without congestion.
	FairGap time.Duration
	// IsHeavy describes the request's identity.
	IsHeavy bool
	// IsForgeryHeld means that the request is held as one of too many forgeries.
	IsForgeryHeld bool
}

// LoadNormal is the load of an idle verifier.
var LoadNormal Load

// Code implements codec.Value.
func (l *Load) Code(c *codec.Coder) {
	codec.Uint(c, &l.QueueTime)
	codec.Uint(c, &l.FairGap)
	c.Bool(&l.IsHeavy)
	c.Bool(&l.IsForgeryHeld)
}

// Message is a message of VoteProtocol.
type Message interface {
	codec.Value
	getKind() kind
}

type kind uint8

// The values are part of the wire format: only append.
const (
	kindVoteRequest kind = iota + 1
	kindVote
	kindAbstention
	kindProofs
	kindLookup
	kindLookupReply
	kindPing
	kindCreditRequest
	kindCredit
)

// Append appends the frame of message to buffer.
func Append(c *codec.Coder, buffer []byte, message Message) []byte {
	return c.Append(append(buffer, byte(message.getKind())), message)
}

// Decoder parses frames without allocating for the messages that every
// certificate needs. The zero value is ready for use.
type Decoder struct {
	coder   codec.Coder
	request VoteRequest
	vote    Vote
}

// Decode parses one frame. A VoteRequest or a Vote may alias frame, and is valid
// until the next call. Any other message is the caller's to keep.
func (d *Decoder) Decode(frame []byte) (Message, error) {
	if len(frame) == 0 {
		return nil, fmt.Errorf("%w: the frame is empty", codec.ErrMalformed)
	}
	var message Message
	switch kind(frame[0]) {
	case kindVoteRequest:
		message = &d.request
	case kindVote:
		message = &d.vote
	case kindAbstention:
		message = new(Abstention)
	case kindProofs:
		message = new(Proofs)
	case kindLookup:
		message = new(Lookup)
	case kindLookupReply:
		message = new(LookupReply)
	case kindPing:
		message = new(Ping)
	case kindCreditRequest:
		message = new(CreditRequest)
	case kindCredit:
		message = new(Credit)
	default:
		return nil, fmt.Errorf("%w: unknown message kind %d", codec.ErrMalformed, frame[0])
	}
	return message, d.coder.Decode(frame[1:], message)
}
