package protocol

import (
	"bytes"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// acceptedLink is a connection that another process has opened. Its TLS key shows only that
// the process is some copy of a node, such as one from a rehearsal with a registry log of its
// own. The link is verified once it returns a nonce that was sent to the node's address in the
// address book. Until then it only gets the replies that let a surplus copy exit.
type acceptedLink struct {
	isVerified           bool
	challenge            wire.LinkChallenge
	since, nextChallenge time.Time
	// held has the newest messages that wait for the verification.
	held          []wire.Encoded
	heldByteCount int
}

// IsLinkVerified reports whether from is the process at its node's address.
func (v *Verifier) IsLinkVerified(from host.Peer) bool {
	if from.Link == 0 {
		return true
	}
	link := v.links[from]
	return link != nil && link.isVerified
}

// ForgetLink frees the state of a closed connection.
func (v *Verifier) ForgetLink(peer host.Peer) {
	delete(v.links, peer)
	delete(v.unlistedKeys, peer)
}

func (v *Verifier) handleUnverifiedMessage(from host.Peer, encoded wire.Encoded) {
	message := v.decodeMessage(from, encoded)
	if message == nil {
		return
	}
	link := v.links[from]
	if link == nil {
		link = &acceptedLink{challenge: wire.LinkChallenge{Nonce: v.Random.Uint64()}, since: v.Now}
		v.links[from] = link
	}
	switch m := message.(type) {
	case *wire.LinkChallenge:
		v.answerChallenge(from, m)
	case *wire.LinkResponse:
		if m.LinkChallenge == link.challenge {
			v.finishVerification(from, link)
			return
		}
	default:
		v.Log.HandleUnverified(from, message)
		v.Recovery.AnswerUnverified(from, message)
		link.holdMessage(encoded)
	}
	if from.Node != v.ID && v.IsDue(link.nextChallenge) {
		link.nextChallenge = v.GetResendTime(link.since, challengeResendInterval)
		v.Send(host.Peer{Node: from.Node}, &link.challenge)
	}
}

func (v *Verifier) answerChallenge(from host.Peer, m *wire.LinkChallenge) {
	v.Send(host.Peer{Node: from.Node}, &wire.LinkResponse{LinkChallenge: *m})
}

func (v *Verifier) finishVerification(from host.Peer, link *acceptedLink) {
	held := link.held
	*link = acceptedLink{isVerified: true}
	for _, encoded := range held {
		v.handleVerifiedMessage(from, encoded)
	}
}

func (k *acceptedLink) holdMessage(encoded wire.Encoded) {
	for k.heldByteCount > maxHeldBytes {
		k.heldByteCount -= len(k.held[0])
		k.held[0], k.held = nil, k.held[1:]
	}
	k.held, k.heldByteCount = append(k.held, bytes.Clone(encoded)), k.heldByteCount+len(encoded)
}
