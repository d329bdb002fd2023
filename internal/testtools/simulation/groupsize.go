package simulation

import (
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/voter"
)

// encodeRequest returns the frame that the verifier gets for message, and the session for its replies.
func (c *connection) encodeRequest(message clientwire.Message) ([]byte, voter.Session) {
	request, isVote := message.(*clientwire.VoteRequest)
	if !isVote || !c.service.hasUncheckedGroupSize {
		return clientwire.Append(&c.coder, nil, message), session{c}
	}
	renumbered := *request
	renumbered.ID = 1
	return clientwire.Append(&c.coder, nil, &renumbered), renumberingSession{session{c}, request.ID}
}

// renumberingSession gives replies the ID that the collector chose.
type renumberingSession struct {
	session
	id clientwire.RequestID
}

func (s renumberingSession) Send(message clientwire.Message) {
	switch reply := message.(type) {
	case *clientwire.Vote:
		reply.ID = s.id
	case *clientwire.Proofs:
		reply.ID = s.id
	case *clientwire.Abstention:
		reply.ID = s.id
	}
	s.session.Send(message)
}
