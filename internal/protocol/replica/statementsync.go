package replica

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/statements"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// statementSyncer is the anti-entropy of the statements without a record. Each owner announces the end of its list,
// and a peer whose cursor is behind that pulls one page per announcement. See journal/decisions/statement-anti-entropy.md.
type statementSyncer struct {
	host       *host.Host
	readiness  readiness
	cursors    *cursorState
	statements *statements.List

	nextAnnouncement time.Time
	pulls            [topology.MaxReplicas]statementPull
}

// statementPull has the cursor into one peer's list. Its request is open unless sentAt is zero.
type statementPull struct {
	request wire.StatementPull
	sentAt  time.Time
}

func (s *statementSyncer) announceIfDue() {
	if h := s.host; !s.statements.IsEmpty() && s.readiness.isServing() && h.IsDue(s.nextAnnouncement) {
		s.nextAnnouncement = h.Now.Add(statementSyncInterval)
		h.Broadcast(h.Group, bitset.Only(h.Slot), &wire.StatementEnd{Boot: s.cursors.boot, Last: s.statements.GetLastSequence()})
	}
}

func (s *statementSyncer) handleStatementEnd(from host.Peer, slot int, m *wire.StatementEnd) {
	h, p := s.host, &s.pulls[slot]
	if p.request.Boot != m.Boot {
		*p = statementPull{request: wire.StatementPull{Boot: m.Boot, Limit: minStatementPageLength}}
	}
	if !p.sentAt.IsZero() && h.IsDue(p.sentAt.Add(copyTimeout)) {
		p.sentAt, p.request.Limit = time.Time{}, minStatementPageLength
	}
	if p.sentAt.IsZero() && p.request.After < m.Last && s.readiness.isServing() && !h.IsBacklogged() {
		p.sentAt, p.request.ID, p.request.Fingerprints = h.Now, h.NewRequestID(), s.statements.ListFingerprints()
		h.Send(from, &p.request)
	}
}

func (s *statementSyncer) handleStatementPull(from host.Peer, m *wire.StatementPull) {
	if h := s.host; m.Boot == s.cursors.boot {
		reply := &wire.StatementPullReply{Statements: wire.Statements{Dependency: h.DependOn(h.Registry.Size()), ID: m.ID}}
		reply.Certificates, reply.Last = s.statements.ReadAdded(m)
		h.Send(from, reply)
	}
}

func (s *statementSyncer) handleStatementPullReply(slot int, m *wire.StatementPullReply) {
	h, p := s.host, &s.pulls[slot]
	if p.sentAt.IsZero() || m.ID != p.request.ID {
		return
	}
	for index := range m.Certificates {
		// The peer transfers the statements of a key that has moved. A copy would return them to the owners that have done so.
		saved := &m.Certificates[index]
		if epoch := h.Registry.FindEpoch(saved.Committee, saved.Epoch); epoch == nil || epoch.Stripes.Locate(saved.Key) == h.Group {
			s.statements.AddDelayed(saved)
		}
	}
	if h.IsDue(p.sentAt.Add(maxCopyLatency)) {
		p.request.Limit = max(p.request.Limit/2, minStatementPageLength)
	} else {
		p.request.Limit = min(p.request.Limit*2, maxStatementPullLength)
	}
	p.sentAt, p.request.After = time.Time{}, m.Last
}
