package replica

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/statements"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// statementsPerRecord converts a copyWindow's count, because a record has about this many statements.
const statementsPerRecord = 4

// minStatementPageLength is that of the first page, which is resent until a reply has shown the link's latency.
const minStatementPageLength = 16

// statementCopy joins a fenced peer's statements without a record. As with its records, the recovery waits for that.
type statementCopy struct {
	// request has the peer's boot and the cursor. It is open unless sentAt is zero.
	request          wire.StatementScan
	sentAt, resendAt time.Time
	window           copyWindow
	minLatency       time.Duration
	isRunning        bool
	isComplete       bool
}

// resizePage doubles the page up to the window's size, or halves it if the last one has waited in a queue.
func (s *statementCopy) resizePage(latency time.Duration) {
	s.window.observeReply(latency)
	length := 2 * s.request.Limit
	if s.minLatency = min(s.minLatency, latency); latency-s.minLatency > maxCopyLatency {
		length = s.request.Limit / 2
	}
	s.request.Limit = min(max(length, minStatementPageLength), uint32(statementsPerRecord*s.window.getFetchCount()))
}

// statementCopier has a recovery's statementCopy from each peer.
type statementCopier struct {
	host       *host.Host
	statements *statements.List
	copies     [topology.MaxReplicas]statementCopy
}

// startStatementCopy starts the copy from the peer at slot, whose start that answered the fence is boot.
func (c *statementCopier) startStatementCopy(slot int, boot wire.BootID) {
	request := wire.StatementScan{Boot: boot, Cursor: statements.GetFirstCursor(slot, c.host.Layout.Replicas), Limit: minStatementPageLength}
	c.copies[slot] = statementCopy{request: request, minLatency: copyTimeout, isRunning: true}
}

// driveStatementCopies sends the requests that are due, and abandons a peer that has stopped or restarted.
func (c *statementCopier) driveStatementCopies() {
	h := c.host
	for slot := range h.Layout.Replicas {
		s := &c.copies[slot]
		if s.isRunning && s.sentAt.IsZero() && !h.IsBacklogged() {
			s.sentAt, s.resendAt = h.Now, h.Now
			s.request.ID = h.NewRequestID()
		}
		switch {
		case !s.isRunning || s.sentAt.IsZero():
		case h.IsDue(s.sentAt.Add(copyTimeout)):
			s.isRunning = false
		case h.IsDue(s.resendAt):
			s.resendAt, s.request.Fingerprints = h.Now.Add(s.window.getResendInterval()), c.statements.ListFingerprints()
			h.Send(h.GetOwner(h.Group, slot), &s.request)
		}
	}
}

func (c *statementCopier) handleStatementScanReply(slot int, m *wire.StatementScanReply) {
	s := &c.copies[slot]
	if c.host.Active || !s.isRunning || s.sentAt.IsZero() || m.ID != s.request.ID {
		return
	}
	c.statements.JoinCopied(m.Certificates...)
	s.resizePage(c.host.Now.Sub(s.sentAt))
	s.request.Cursor, s.sentAt = m.Next, time.Time{}
	s.isRunning, s.isComplete = m.Next.BucketCount > 0, m.Next.BucketCount == 0
}
