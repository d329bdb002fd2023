package replica

import (
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/recovery"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const refillVersion = 1

var refillKey = storage.Key{Space: host.SpaceRefill}

// refillProgress is the stored state of a refill. The zero value means that there is none.
type refillProgress struct {
	// isOpen lasts from the first start on an empty store until its recovery ends. The export then serves the peers that are not copied yet.
	isOpen bool
	// The rest is zero until the peer at slot has created export.
	slot   int
	export wire.Export
	// The import has the records of export before next, except those that pruning has moved to before horizon.
	next         storage.Position
	horizon      wire.Cursor
	importedSize uint64
}

func (p *refillProgress) Code(c *codec.Coder) {
	codec.Version(c, refillVersion)
	c.Bool(&p.isOpen)
	if codec.Uint(c, &p.slot); p.slot >= topology.MaxReplicas {
		c.Fail("a refill's source has slot %d, expected less than %d", p.slot, topology.MaxReplicas)
	}
	p.export.Code(c)
	codec.Uint(c, &p.next)
	p.horizon.Code(c)
	codec.Uint(c, &p.importedSize)
}

func (p *refillProgress) isImported() bool {
	return p.export.ID != 0 && p.next >= p.export.End.Position
}

// refill fills an empty disk in three steps, of which only the first takes time in proportion to the store:
//
//  1. Import the log of one peer, the source, without decoding it (importer.go).
//  2. Copy what the source has written since. The store then covers the export (coverage.go).
//  3. Copy each other peer's log from the cursor that the source had for it.
//
// A peer that covers the export skips the imported records when it copies this log. See journal/decisions/refill.md.
type refill struct {
	host     *host.Host
	recovery *recovery.Recovery
	copier   *copier
	refillProgress
	limits RefillLimits
	// request is the open ExportRequest, which is to the peer at slot.
	request copyRequest
	// importer is not nil while this process imports.
	importer *importer
	// lastReplyTime is when the source last answered, or when this process began to wait for it.
	lastReplyTime time.Time
	// hasStartedCopy means that this process has started step 2 without a fence reply.
	hasStartedCopy bool
}

// loadRefill keeps a refill only if the store has lost nothing.
func (s *refill) loadRefill(logEnd storage.Position) {
	h := s.host
	if logEnd == 0 {
		s.isOpen = true
		h.Put(refillKey, 0, &s.refillProgress)
	} else if h.Load(refillKey, &s.refillProgress); h.Store.GetOrigin() == storage.OriginSalvaged {
		s.endRefill()
	}
}

// endRefill leaves whatever remains to the ordinary copies.
func (s *refill) endRefill() {
	if s.isOpen || s.export.ID != 0 {
		s.stopImporter()
		*s = refill{host: s.host, recovery: s.recovery, copier: s.copier, limits: s.limits}
		s.host.Put(refillKey, 0, &s.refillProgress)
	}
}

func (s *refill) stopImporter() { s.importer, s.copier.records.writtenKeys = nil, nil }

// finishRefill runs at the end of a recovery.
func (s *refill) finishRefill() {
	if !s.isOpen {
		return
	}
	if !s.isImported() {
		s.endRefill()
		return
	}
	s.isOpen = false
	s.host.Put(refillKey, 0, &s.refillProgress)
}

func (s *refill) abandonRefill(reason string) {
	s.host.Logger.Warn("copying the remaining records one by one, which is slower", "source", s.getSource().Node, "reason", reason)
	s.endRefill()
}

func (s *refill) getSource() host.Peer { return s.host.GetOwner(s.host.Group, s.slot) }

// observeFence makes the first trusted peer with a long log the source.
func (s *refill) observeFence(slot int, reply *wire.FenceReply) {
	h := s.host
	if s.isOpen && s.export.ID == 0 && s.request.message == nil && reply.Trust == quorum.Trusted && reply.End.Position >= s.limits.MinLogSize {
		request := &wire.ExportRequest{ID: h.NewRequestID()}
		s.slot, s.request = slot, copyRequest{message: request, id: request.ID, sentAt: h.Now, resendAt: h.Now}
	}
}

func (s *refill) handleExportReply(slot int, m *wire.ExportReply) {
	if s.request.message == nil || m.ID != s.request.id || slot != s.slot {
		return
	}
	if s.request = (copyRequest{}); m.Export.ID == 0 {
		s.abandonRefill("the source lacks some records")
		return
	}
	s.export, s.horizon = m.Export, m.Export.End
	s.host.Put(refillKey, 0, &s.refillProgress)
}

func (s *refill) isCovered() bool { return slices.Contains(s.copier.listCovered(), s.export.ID) }

// isWaitingForSource reports whether step 1 or 2 runs.
func (s *refill) isWaitingForSource() bool {
	return s.isOpen && s.export.ID != 0 && (!s.isImported() || !s.isCovered() && (s.copier.sources[s.slot].isCopying || s.copier.cursors.copied[s.slot] == wire.Cursor{}))
}

// isPostponed reports whether the copy from the peer at slot waits for an earlier step.
func (s *refill) isPostponed(slot int) bool {
	return s.request.message != nil || s.isWaitingForSource() && (slot != s.slot || !s.isImported())
}

func (s *refill) driveRefill() {
	h := s.host
	switch {
	case !s.isOpen:
	case s.request.message != nil && h.IsDue(s.request.sentAt.Add(copyTimeout)):
		s.request, s.copier.sources[s.slot].isCopying = copyRequest{}, false // The next attempt chooses again.
	case s.request.message != nil:
		if h.IsDue(s.request.resendAt) {
			s.copier.sendCopyRequest(s.slot, &s.request)
		}
	case !s.isWaitingForSource():
	case s.lastReplyTime.IsZero() || !s.recovery.IsFencing() || s.isImported() && s.copier.sources[s.slot].isCopying:
		s.lastReplyTime = h.Now
	case h.IsDue(s.lastReplyTime.Add(s.getSourceTimeout())):
		s.abandonRefill("the source does not answer")
	case s.isImported():
		if !s.hasStartedCopy {
			s.hasStartedCopy = true
			s.copier.startCopy(s.slot, s.horizon, h.Now) // The attempt may not have fenced the source.
		}
	case s.importer == nil:
		s.importer = newImporter(s)
	default:
		s.importer.driveImport()
	}
}

// getSourceTimeout grows with the export, as the time does that the ordinary copies would need.
func (s *refill) getSourceTimeout() time.Duration {
	return min(copyTimeout+time.Duration(s.export.Size/sourceTimeoutBytesPerSecond)*time.Second, maxSourceTimeout)
}

// skipRefilledPart lets the first scan of the peer at slot start after the records that the refill has supplied.
func (s *refill) skipRefilledPart(slot int, scan *wire.Scan) {
	switch {
	case !s.isImported() || scan.From != wire.Cursor{}:
	case slot == s.slot:
		scan.From, scan.Horizon = s.export.End, s.horizon
	case s.isCovered() && slot < len(s.export.Copied):
		scan.From, scan.Reader = s.export.Copied[slot], uint8(s.slot)
	}
}
