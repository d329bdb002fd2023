package node

import (
	"fmt"
	"sync"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/rpc/identity"
)

var idleFrameQueues = sync.Pool{New: func() any { return new(wire.Queue) }}

// voteSession passes the frames of one connection of the vote protocol to the
// event loop. It implements transport.Handler and voter.Session.
type voteSession struct {
	*framedConnection
	// received is owned by the reader goroutine.
	received *wire.Queue
	// encoder is owned by the event loop.
	encoder codec.Coder
}

func (s *voteSession) HandleFrame(payload []byte) error {
	if s.received == nil {
		if err := s.checkExpiry(time.Now()); err != nil {
			return err
		}
		s.received = idleFrameQueues.Get().(*wire.Queue)
	}
	s.received.Push(payload)
	return nil
}

func (s *voteSession) HandleIdle() {
	if frames := s.received; frames != nil {
		s.received = nil
		s.server.loop.Submit(func(v *protocol.Verifier) { s.handleFrames(v, frames) })
	}
	s.pauseAfterShedding()
}

func (s *voteSession) handleFrames(v *protocol.Verifier, frames *wire.Queue) {
	for index := range frames.Len() {
		if v.Voter.HandleFrame(s, frames.At(index)) != nil {
			s.conn.Close()
			break
		}
	}
	frames.Drop(frames.Len())
	idleFrameQueues.Put(frames)
}

func (s *voteSession) Authorize(onBehalfOf string) (string, error) {
	if err := s.server.loop.CheckCaller(s.caller); err != nil || onBehalfOf == "" {
		return s.caller.Name, err
	}
	if s.caller.Role != identity.RoleNode {
		return "", fmt.Errorf("identity %q is not a node, so it cannot ask for another", s.caller.Name)
	}
	if identity.FromName(onBehalfOf).Role == identity.RoleNode {
		return onBehalfOf, nil
	}
	// A node that started from an old disk may not know the revocation yet.
	return onBehalfOf, s.server.loop.CheckRevocation(onBehalfOf)
}

func (s *voteSession) Send(message clientwire.Message) {
	switch m := message.(type) {
	case *clientwire.Vote:
		s.server.votes.counts[m.Reason].Add(1)
	case *clientwire.Abstention:
		s.server.votes.counts[m.Reason].Add(1)
		s.recordLoad(m.Load)
	}
	if s.conn.Send(func(frame []byte) []byte { return clientwire.Append(&s.encoder, frame, message) }) {
		s.server.loop.FlushLater(s.conn)
	}
}
