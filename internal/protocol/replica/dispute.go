package replica

import (
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/verdict"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const (
	// A dispute reads its record every disputeInterval. After disputeTimeout, or beyond
	// maxDisputeCount, its mark remains, and is listed as possibly accepted.
	disputeInterval = 500 * time.Millisecond
	disputeTimeout  = 10 * time.Minute
	maxDisputeCount = 1 << 15
	// maxDisputeReadCount bounds the reads that one tick starts.
	maxDisputeReadCount = 256
)

type disputeKey struct {
	storage.Key
	digest certificate.Digest
}

// dispute is a mark that this owner has copied while it was serving, and that it would refuse. A lagging
// owner may have written it for a certificate that never had a quorum. Meanwhile this owner answers as if
// it had not copied the mark. The mark is void if a majority lacks it and durably refuses its signers,
// because every majority of endorsements would need one of those owners.
type dispute struct {
	disputeKey
	members bitset.Set
	// incarnation is the one that lacked the mark. A later one may have had to recover it.
	incarnation        quorum.Incarnation
	nextRead, deadline time.Time

	// These describe the latest read. version is that of the epoch, which every reply has durably.
	id       wire.RequestID
	version  uint64
	tally    quorum.Tally
	refusing quorum.Slots
	marking  quorum.Slots
}

// disputeTable exists only in memory. Losing it leaves marks listed, which is safe.
type disputeTable struct {
	byKey map[disputeKey]*dispute
	byID  map[wire.RequestID]*dispute
	// queue is ordered by nextRead, and may have disputes that have ended.
	queue []*dispute
}

func (t *disputeTable) removeDispute(key disputeKey) {
	if d := t.byKey[key]; d != nil {
		delete(t.byKey, key)
		delete(t.byID, d.id)
	}
}

// isDisputed reports whether replies omit mark, which is in the record at key.
func (r *Replica) isDisputed(key storage.Key, mark *record.Mark) bool {
	d := r.disputes.byKey[disputeKey{key, mark.Digest}]
	return d != nil && d.members == mark.Members && d.incarnation == r.host.Vector[r.host.Slot]
}

// isRefused reports whether an owner with stored refuses every certificate that only members sign, now and later.
func (r *Replica) isRefused(epoch *registry.Epoch, round uint64, members bitset.Set, stored *record.Record) bool {
	return verdict.Evaluate(&verdict.Facts{
		Epoch: epoch, Relations: r.host.Registry.Resolve(epoch), Round: round, Valid: members, Conflicting: stored.GetConflicting(),
	}).Verdict == certificate.VerdictRefuse
}

// joinAndDispute joins copied into stored, disputes the new marks that this owner would refuse, and
// reports whether stored has changed. After a restore, the lack of a mark proves nothing.
func (r *Replica) joinAndDispute(epoch *registry.Epoch, key storage.Key, stored, copied *record.Record) bool {
	if !r.IsServing() || epoch.MayLackHistory(key.Round) {
		return stored.Join(copied)
	}
	lacking := make([]certificate.Digest, 0, 2)
	for _, mark := range copied.Marks {
		if own := stored.FindMark(mark.Digest); own == nil || r.isDisputed(key, own) {
			lacking = append(lacking, mark.Digest)
		}
	}
	isChanged := stored.Join(copied)
	for _, digest := range lacking {
		if mark := stored.FindMark(digest); mark != nil && !r.isDisputed(key, mark) && r.isRefused(epoch, key.Round, mark.Members, stored) {
			r.addDispute(disputeKey{key, digest}, mark.Members)
		}
	}
	return isChanged
}

func (r *Replica) addDispute(key disputeKey, members bitset.Set) {
	h, t := r.host, &r.disputes
	if t.byKey == nil {
		t.byKey, t.byID = make(map[disputeKey]*dispute), make(map[wire.RequestID]*dispute)
	}
	t.removeDispute(key)
	if len(t.byKey) < maxDisputeCount {
		t.byKey[key] = &dispute{disputeKey: key, members: members, incarnation: h.Vector[h.Slot], deadline: h.Now.Add(disputeTimeout)}
		r.sendDisputeRead(t.byKey[key])
	}
}

func (r *Replica) sendDisputeRead(d *dispute) {
	h, t := r.host, &r.disputes
	epoch := h.FindEpoch(d.Key)
	if h.IsDue(d.deadline) || epoch.MayLackHistory(d.Round) {
		t.removeDispute(d.disputeKey)
		return
	}
	delete(t.byID, d.id)
	d.id, d.version, d.nextRead = h.NewRequestID(), epoch.Version, h.Now.Add(disputeInterval)
	d.tally, d.refusing, d.marking = quorum.Tally{}, 0, 0
	t.byID[d.id], t.queue = d, append(t.queue, d)
	h.Broadcast(h.Group, 0, &wire.Read{Dependency: h.DependOn(d.version), ID: d.id, Key: d.Key})
}

func (r *Replica) repeatDisputeReads() {
	t := &r.disputes
	for readCount := 0; len(t.queue) > 0 && readCount < maxDisputeReadCount && r.host.IsDue(t.queue[0].nextRead); {
		d := t.queue[0]
		t.queue[0], t.queue = nil, t.queue[1:]
		if t.byKey[d.disputeKey] == d {
			r.sendDisputeRead(d)
			readCount++
		}
	}
}

func (r *Replica) handleDisputeReply(slot int, m *wire.ReadReply) {
	h, d := r.host, r.disputes.byID[m.ID]
	if d == nil {
		return
	}
	epoch := h.FindEpoch(d.Key)
	if epoch.Version != d.version || epoch.MayLackHistory(d.Round) || !d.tally.Add(slot, &m.Vector) {
		return
	}
	d.refusing &^= bitset.Only(slot)
	if m.Record.FindMark(d.digest) != nil {
		d.marking |= bitset.Only(slot)
	} else if r.isRefused(epoch, d.Round, d.members, &m.Record) {
		d.refusing |= bitset.Only(slot)
	}
	switch {
	case d.marking.Count() >= h.Layout.BlockingCount():
		r.disputes.removeDispute(d.disputeKey)
	case (d.refusing & d.tally.GetValid()).Count() >= h.Layout.Majority():
		delete(r.disputes.byID, d.id)
		r.LoadRecordLater(d.Key, func(stored *record.Record) { r.voidMark(d, stored) }) // If the queue is full, the next read repeats this.
	}
}

func (r *Replica) voidMark(d *dispute, stored *record.Record) {
	epoch := r.host.FindEpoch(d.Key)
	if mark := stored.FindMark(d.digest); mark != nil && r.IsServing() && !epoch.MayLackHistory(d.Round) {
		void := *mark
		void.Members, void.IsVoid = d.members, true
		r.saveRecord(epoch, d.Key, stored, stored.JoinMark(&void))
	}
	if r.disputes.byKey[d.disputeKey] == d {
		r.disputes.removeDispute(d.disputeKey)
	}
}
