package antientropy

import (
	"fmt"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/pacing"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// request is a message to a source that is resent until it is answered or times out.
type request struct {
	message          wire.Message
	id               wire.RequestID
	sentAt, resendAt time.Time
	sendCount        int
}

func (r *request) isOpen() bool { return r.message != nil }

func (c *Copier) openRequest(s *source, id wire.RequestID, message wire.Message) request {
	r := request{message: message, id: id, sentAt: c.host.Now()}
	c.sendRequest(s, &r)
	return r
}

func (c *Copier) sendRequest(s *source, r *request) {
	h := c.host
	r.resendAt = h.Now().Add(s.window.getResendInterval() << r.sendCount)
	r.sendCount++
	h.Send(h.GetOwner(h.GetGroup(), s.slot), r.message)
}

// acceptReply closes r and returns true if header answers it.
func (p *pass) acceptReply(r *request, header *wire.CopyHeader) bool {
	if !r.isOpen() || header.ID != r.id {
		return false
	}
	r.message = nil
	p.end.Position = max(p.end.Position, header.MinEnd)
	return true
}

func (c *Copier) expireRequests(s *source) {
	hasTimedOut := false
	resendIfDue := func(r *request) (isResent bool) {
		switch {
		case !r.isOpen():
		case c.host.IsDue(r.sentAt.Add(requestTimeout)):
			hasTimedOut = true
		case c.host.IsDue(r.resendAt):
			c.sendRequest(s, r)
			return true
		}
		return false
	}
	resendIfDue(&s.pass.query)
	for _, open := range s.pass.fetches {
		if resendIfDue(&open.request) {
			c.releaseKeys(open) // a slow peer must not block the other copies
		}
	}
	if hasTimedOut {
		c.stopCopy(s)
		s.window = window{}
	}
}

// readStore runs read off the event loop, and then done, unless the pass of s was interrupted.
// An error stops the node. Reads are not paced during a recovery, which waits for them.
func (c *Copier) readStore(s *source, read func(*pacing.Pacer) error, done func()) {
	var policy pacing.Policy
	if c.owner.IsComplete() {
		policy = c.host.GetPacing()
	}
	p := s.pass
	offloadRead(c.host, policy, read, func() {
		if s.pass == p {
			done()
		}
	})
}

func offloadRead(h *host.Host, policy pacing.Policy, read func(*pacing.Pacer) error, done func()) {
	var err error
	h.GetEnvironment().Offload(host.WorkCopy, func() { err = read(policy.StartJob()) }, func() {
		if err != nil {
			h.Fail(fmt.Errorf("read the store for a copy: %w", err))
			return
		}
		done()
	})
}
