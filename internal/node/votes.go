package node

import (
	"fmt"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/voter"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// voteCoders are shared by all vote sessions, on the event loop.
type voteCoders struct {
	decoder clientwire.Decoder
	encoder codec.Coder
}

// voteSession serves one connection of the vote protocol. It implements
// transport.Handler and voter.Session.
type voteSession struct {
	*framedConnection
	sentRevocations *voter.SentRevocations
}

func newVoteSession(framed *framedConnection) voteSession {
	return voteSession{framed, new(voter.SentRevocations)}
}

func (s voteSession) GetSentRevocations() *voter.SentRevocations { return s.sentRevocations }

func (s voteSession) HandleFrame(payload []byte) error {
	v := s.server.loop.GetVerifier()
	if err := s.checkExpiry(v.Now); err != nil {
		return err
	}
	message, err := s.decodeRequest(payload)
	if err != nil {
		return err
	}
	return v.Voter.HandleMessage(s, message)
}

func (s voteSession) decodeRequest(payload []byte) (message clientwire.Message, err error) {
	defer s.recoverPanic(&err)
	return s.server.voteCoders.decoder.Decode(payload)
}

func (s voteSession) Authorize(onBehalfOf string) (string, error) {
	if err := s.server.checkSubmitter(s.caller); err != nil || onBehalfOf == "" {
		return s.caller.Name, err
	}
	if s.caller.Role != credentials.RoleNode {
		return "", fmt.Errorf("identity %q is not a node, so it cannot ask for another", s.caller.Name)
	}
	if err := certificate.ValidateName("client", onBehalfOf); err != nil {
		return "", err
	}
	if credentials.FromName(onBehalfOf).Role == credentials.RoleNode {
		return onBehalfOf, nil
	}
	// A node that started from an old disk may not know the revocation yet.
	return onBehalfOf, s.server.loop.CheckRevocation(onBehalfOf)
}

func (s voteSession) Send(message clientwire.Message) {
	switch m := message.(type) {
	case *clientwire.Vote:
		s.server.votes.counts[m.Reason].Add(1)
	case *clientwire.Ping:
		s.account.ChargeAlways(time.Now(), admission.CostReply)
	case *clientwire.Abstention:
		s.server.votes.counts[m.Reason].Add(1)
		if m.IsDeclined {
			s.server.votes.declinedCount.Add(1)
		}
		if m.Rejection != "" {
			s.chargeRejection()
		}
	}
	if s.conn.Send(func(frame []byte) []byte { return clientwire.Append(&s.server.voteCoders.encoder, frame, message) }) {
		s.server.loop.FlushLater(s.conn)
	}
}
