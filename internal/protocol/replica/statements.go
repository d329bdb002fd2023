package replica

import (
	"time"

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

// GetStatements returns this owner's statements without a record.
func (r *Replica) GetStatements() *statements.List { return r.statements }

// startStatementCopy starts the copy from the peer at slot, whose start that answered the fence is boot.
func (r *Replica) startStatementCopy(slot int, boot wire.BootID) {
	request := wire.StatementScan{Boot: boot, Cursor: statements.GetFirstCursor(slot, r.host.Layout.Replicas), Limit: minStatementPageLength}
	r.statementCopies[slot] = statementCopy{request: request, minLatency: copyTimeout, isRunning: true}
}

// driveStatementCopies sends the requests that are due, and abandons a peer that has stopped or restarted.
func (r *Replica) driveStatementCopies() {
	h := r.host
	for slot := range h.Layout.Replicas {
		s := &r.statementCopies[slot]
		if s.isRunning && s.sentAt.IsZero() && !h.IsBacklogged() {
			s.sentAt, s.resendAt = h.Now, h.Now
			s.request.ID = h.NewRequestID()
		}
		switch {
		case !s.isRunning || s.sentAt.IsZero():
		case h.IsDue(s.sentAt.Add(copyTimeout)):
			s.isRunning = false
		case h.IsDue(s.resendAt):
			s.resendAt, s.request.Fingerprints = h.Now.Add(s.window.getResendInterval()), r.statements.ListFingerprints()
			h.Send(h.GetOwner(h.Group, slot), &s.request)
		}
	}
}

func (r *Replica) handleStatementScan(from host.Peer, m *wire.StatementScan) {
	if m.Boot != r.boot {
		return
	}
	reply := &wire.StatementScanReply{Statements: wire.Statements{Dependency: r.host.DependOn(r.host.Registry.Size()), ID: m.ID}}
	reply.Certificates, reply.Next = r.statements.ReadPage(m)
	r.host.Send(from, reply)
}

func (r *Replica) handleStatementScanReply(slot int, m *wire.StatementScanReply) {
	s := &r.statementCopies[slot]
	if r.host.Active || !s.isRunning || s.sentAt.IsZero() || m.ID != s.request.ID {
		return
	}
	r.statements.JoinCopied(m.Certificates...)
	s.resizePage(r.host.Now.Sub(s.sentAt))
	s.request.Cursor, s.sentAt = m.Next, time.Time{}
	s.isRunning, s.isComplete = m.Next.BucketCount > 0, m.Next.BucketCount == 0
}
