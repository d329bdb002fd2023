package replica

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/statements"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// statementsPerRecord converts a copyWindow's count, because a record has about this many statements.
const statementsPerRecord = 4

// statementCopy joins a fenced peer's statements without a record. As with its records, the recovery waits for that.
type statementCopy struct {
	// request has the peer's boot and the cursor. It is open unless sentAt is zero.
	request          wire.StatementScan
	sentAt, resendAt time.Time
	window           copyWindow
	isRunning        bool
	isComplete       bool
}

// GetStatements returns this owner's statements without a record.
func (r *Replica) GetStatements() *statements.List { return r.statements }

// startStatementCopy starts the copy from the peer at slot, whose start that answered the fence is boot.
func (r *Replica) startStatementCopy(slot int, boot wire.BootID) {
	request := wire.StatementScan{Boot: boot, Cursor: statements.GetFirstCursor(slot, r.host.Layout.Replicas)}
	r.statementCopies[slot] = statementCopy{request: request, isRunning: true}
}

// driveStatementCopies sends the requests that are due, and abandons a peer that has stopped or restarted.
func (r *Replica) driveStatementCopies() {
	h := r.host
	for slot := range h.Layout.Replicas {
		s := &r.statementCopies[slot]
		if s.isRunning && s.sentAt.IsZero() && !h.IsBacklogged() {
			s.sentAt, s.resendAt = h.Now, h.Now
			s.request.ID, s.request.Limit = h.NewRequestID(), uint32(statementsPerRecord*s.window.getFetchCount())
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
	s.window.observeReply(r.host.Now.Sub(s.sentAt))
	s.request.Cursor, s.sentAt = m.Next, time.Time{}
	s.isRunning, s.isComplete = m.Next.BucketCount > 0, m.Next.BucketCount == 0
}
