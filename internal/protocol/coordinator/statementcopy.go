package coordinator

import (
	"math"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// statementCopy sends the statementLog, oldest first, to one incarnation of another owner, whose recovery copies only records.
type statementCopy struct {
	incarnation quorum.Incarnation
	// The entries from nextIndex to endIndex have not been read yet.
	nextIndex, endIndex uint64
	request             *wire.Statements
	firstSend, nextSend time.Time
	// A request ends with the certificate that reaches signatureLimit, so the first one has a single certificate.
	signatureCount, signatureLimit int
	// backoff is added to resendInterval. It is 0 until the first reply, because a recovering peer drops requests.
	backoff time.Duration
}

// recordReply sizes the next request for a latency of statementCopyLatency, so that calls get through a slow link.
func (s *statementCopy) recordReply(now time.Time) {
	latency := max(now.Sub(s.firstSend), statementCopyLatency/2)
	s.signatureLimit = int(math.Ceil(float64(s.signatureCount) * float64(statementCopyLatency) / float64(latency))) // Truncation would keep 1 at 1.
	s.request, s.backoff = nil, min(2*latency, maxStatementCopyBackoff)
}

// driveStatementCopies starts a copy after each recovery of a peer, and after this node's start, which may have interrupted one.
func (c *Coordinator) driveStatementCopies() {
	h, l := c.host, &c.statementLog
	if !c.replica.IsServing() {
		return
	}
	for slot := range h.Layout.Replicas {
		if s := &c.statementCopies[slot]; slot != h.Slot && s.incarnation != h.Vector[slot] {
			*s = statementCopy{incarnation: h.Vector[slot], endIndex: l.count}
		}
		c.advanceStatementCopy(slot)
	}
}

// advanceStatementCopy starts or repeats a request.
func (c *Coordinator) advanceStatementCopy(slot int) {
	h, s := c.host, &c.statementCopies[slot]
	s.nextIndex = max(s.nextIndex, c.statementLog.getFirstIndex())
	if s.request == nil && s.nextIndex < s.endIndex {
		s.request, s.nextSend = &wire.Statements{Dependency: h.DependOn(h.Registry.Size()), ID: h.NewRequestID()}, h.Now
		s.firstSend, s.signatureCount = h.Now, 0
		for end := min(s.endIndex, s.nextIndex+maxTransferCertificateCount); s.nextIndex < end && s.signatureCount < max(s.signatureLimit, 1); s.nextIndex++ {
			if entry := new(statementLogEntry); h.Load(getStatementLogEntryKey(s.nextIndex), entry) {
				s.request.Certificates = append(s.request.Certificates, entry.Certificate)
				s.signatureCount += len(entry.Signatures)
			}
		}
	}
	if s.request != nil && h.IsDue(s.nextSend) {
		s.nextSend, s.backoff = h.Now.Add(resendInterval+s.backoff), min(2*s.backoff, maxStatementCopyBackoff)
		h.Send(h.GetOwner(h.Group, slot), s.request)
	}
}

func (c *Coordinator) handleStatementCopyReply(from host.Peer, m *wire.StatementsReply) {
	slot := c.host.Layout.Slot(from.Node)
	if s := &c.statementCopies[slot]; s.request != nil && s.request.ID == m.ID {
		s.recordReply(c.host.Now)
		c.advanceStatementCopy(slot)
	}
}

// observeRefill extends statementLog.refillDeadline while the node recovers on a stale disk, or without saved statements.
func (c *Coordinator) observeRefill() {
	if h, l := c.host, &c.statementLog; !h.Active && (l.count == 0 || c.replica.IsKnownStale()) {
		l.refillDeadline = h.Now.Add(statementRefillDuration)
	}
}

// joinCopiedStatements overwrites no entry unless the node was just refilled, because the sender's entries may be
// much older. It skips a key that has moved, which the sender transfers itself.
func (c *Coordinator) joinCopiedStatements(m *wire.Statements) {
	h, l := c.host, &c.statementLog
	for index := range m.Certificates {
		if l.count >= statementLogLength && h.IsDue(l.refillDeadline) {
			return
		}
		signed := &m.Certificates[index]
		if epoch := h.Registry.FindEpoch(signed.Committee, signed.Epoch); epoch != nil && epoch.Stripes.Locate(signed.Key) == h.Group {
			c.addStatements(signed, true)
		}
	}
}
