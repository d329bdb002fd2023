package replica

import (
	"slices"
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

// A lagging owner may mark a certificate that never had a quorum. Such a mark is void if a majority has not endorsed
// it and durably refuses its signers, because every majority of endorsements would need one of those owners.
// Each owner reads that majority itself, so a liar's finding removes no mark at another owner.

const (
	// A dispute reads its record every disputeInterval, until the replies decide it.
	disputeInterval = 500 * time.Millisecond
	// maxDisputeReadCount bounds the reads that one tick starts.
	maxDisputeReadCount = 256
)

// isDisputed reports whether this owner has only copied mark and would refuse it.
// stored is the record at key, and has mark. After a restore, the lack of an endorsement proves nothing.
func (r *Replica) isDisputed(key storage.Key, stored *record.Record, mark *record.Mark) bool {
	d := r.disputes.byKey[disputeKey{key, mark.Digest}]
	return d != nil && d.incarnation != 0 && d.incarnation == r.recovery.GetProgress().Incarnation &&
		slices.Equal(d.signerSets, stored.ListSignerSets(mark)) && !r.host.FindEpoch(key).MayLackHistory(key.Round)
}

// isOmitted reports whether replies omit mark. An early vote does so only for a dispute that will outlast the recovery.
func (r *Replica) isOmitted(key storage.Key, stored *record.Record, mark *record.Mark) bool {
	return r.isDisputed(key, stored, mark) && (r.host.Active || r.keepsDisputes())
}

// keepsDisputes reports whether the disputes of the disk's last active incarnation also hold for the recovery's. They
// do unless the disk has lost records, or an incarnation on another disk may have voted between the two.
func (r *Replica) keepsDisputes() bool { return !r.recovery.IsKnownStale() && r.hasOnlyOwnSuccessors() }

// isRefused reports whether an owner with the members in conflicting refuses every certificate within one of sets, now and later.
func (r *Replica) isRefused(epoch *registry.Epoch, round uint64, sets []bitset.Set, conflicting bitset.Set) bool {
	return !slices.ContainsFunc(sets, func(members bitset.Set) bool {
		facts := verdict.Facts{Epoch: epoch, Relations: r.host.Registry.Signers.Resolve(epoch), Round: round, Valid: members, Conflicting: conflicting}
		return verdict.Evaluate(&facts).Verdict != certificate.VerdictRefuse
	})
}

// joinAndDispute joins copied into stored, and reports whether stored must be written. It disputes
// the marks that this owner would refuse and has not endorsed, and those that are void in copied.
func (r *Replica) joinAndDispute(epoch *registry.Epoch, key storage.Key, stored, copied *record.Record) bool {
	r.retainLastActiveSigners(key, stored)
	if epoch.MayLackHistory(key.Round) || !r.host.Active && r.recovery.IsKnownStale() && len(copied.VoidMarks) == 0 {
		return stored.Join(copied)
	}
	// unendorsed has, for each mark that this owner lacks, the members that its record has with another digest.
	unendorsed := make([]record.StatementSet, 0, 2)
	for _, mark := range copied.Marks {
		if own := stored.FindMark(mark.Digest); own == nil || r.isDisputed(key, stored, own) {
			unendorsed = append(unendorsed, record.StatementSet{Digest: mark.Digest, Members: stored.GetOtherSigners(mark.Digest)})
		}
	}
	isChanged := stored.Join(copied)
	for _, other := range unendorsed {
		mark := stored.FindMark(other.Digest)
		if mark == nil {
			// The mark is void here. A write makes the peer fetch this record, and dispute its mark. Two records
			// with void marks would rewrite each other without end.
			isChanged = isChanged || len(copied.VoidMarks) == 0
		} else if sets := stored.ListSignerSets(mark); !r.isDisputed(key, stored, mark) && r.mayDispute(epoch, key, sets, stored, other) {
			r.addDispute(disputeKey{key, mark.Digest}, sets, r.recovery.GetProgress().Incarnation)
		}
	}
	for _, void := range copied.VoidMarks {
		// A recovering owner may yet copy the mark from another peer.
		isMarked := stored.FindMark(void.Digest) != nil || !r.host.Active && stored.FindVoidMark(void.Digest) == nil
		if sets, d := copied.ListSignerSets(&void), r.disputes.byKey[disputeKey{key, void.Digest}]; isMarked && (d == nil || d.incarnation == 0 && !slices.Equal(d.signerSets, sets)) {
			r.addDispute(disputeKey{key, void.Digest}, sets, 0)
		}
	}
	return isChanged
}

// mayDispute reports whether this owner, which has just copied a mark with sets into stored, cannot have endorsed it.
// other has the mark's digest, and the members that stored had with another digest before that.
func (r *Replica) mayDispute(epoch *registry.Epoch, key storage.Key, sets []bitset.Set, stored *record.Record, other record.StatementSet) bool {
	if r.host.Active {
		return r.IsServing() && r.isRefused(epoch, key.Round, sets, stored.GetConflicting())
	}
	if r.lastActive.size == 0 {
		return false
	}
	if r.host.Store.MayHaveChanged(key, r.recovery.GetProgress().Position) {
		other.Members = (&record.Record{Sets: r.lastActive.signers[key]}).GetOtherSigners(other.Digest)
	}
	return r.wasRefused(epoch, key.Round, sets, other.Members)
}

// renewDisputes runs at the end of a recovery.
func (r *Replica) renewDisputes() {
	last := r.recovery.GetProgress().Incarnation
	if !r.keepsDisputes() {
		return
	}
	for index, d := range r.disputes.entries {
		// A successor's disputes are from a crash between this write and that of its activation.
		if d.incarnation == last || slices.Contains(r.lastActive.successors, d.incarnation) {
			d.incarnation, r.disputes.unsaved = r.recovery.GetIncarnation(), append(r.disputes.unsaved, index)
		}
	}
	r.saveDisputes()
}

func (r *Replica) addDispute(key disputeKey, sets []bitset.Set, incarnation quorum.Incarnation) {
	if d := (&dispute{disputeKey: key, signerSets: slices.Clone(sets), incarnation: incarnation}); r.disputes.addDispute(d) {
		r.sendDisputeRead(d)
	}
}

func (r *Replica) sendDisputeRead(d *dispute) {
	h, t := r.host, &r.disputes
	if !r.IsServing() {
		d.nextRead, t.queue = time.Time{}, append(t.queue, d)
		return
	}
	epoch := h.FindEpoch(d.Key)
	if epoch == nil || epoch.MayLackHistory(d.Round) { // A salvage may have lost the epoch.
		t.removeDispute(d.disputeKey)
		return
	}
	delete(t.byID, d.id)
	d.id, d.version, d.nextRead = h.NewRecordRequestID(d.Key, d.digest, epoch.Version), epoch.Version, h.Now.Add(disputeInterval)
	d.tally, d.refusing, d.marking = quorum.Tally{}, 0, 0
	t.byID[d.id], t.queue = d, append(t.queue, d)
	h.Broadcast(h.Group, 0, &wire.Read{Dependency: h.DependOn(d.version), ID: d.id, Key: d.Key})
}

func (r *Replica) repeatDisputeReads() {
	t := &r.disputes
	for readCount := 0; len(t.queue) > 0 && readCount < maxDisputeReadCount && r.IsServing() && r.host.IsDue(t.queue[0].nextRead); {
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
	if epoch.Version != d.version || epoch.MayLackHistory(d.Round) || !r.IsResolved(epoch) || !d.tally.Add(slot, &m.Vector) {
		return
	}
	d.refusing &^= bitset.Only(slot)
	if m.Record.FindMark(d.digest) != nil {
		d.marking |= bitset.Only(slot)
	} else if r.isRefused(epoch, d.Round, d.signerSets, m.Record.GetConflicting()) {
		d.refusing |= bitset.Only(slot)
	}
	switch {
	case d.marking.Count() >= h.Layout.BlockingCount():
		r.disputes.removeDispute(d.disputeKey)
	case (d.refusing & d.tally.GetValid()).Count() >= h.Layout.Majority():
		delete(r.disputes.byID, d.id)
		r.loadRecordLater(d.Key, func(stored *record.Record) { r.voidMark(d, stored) }) // If the queue is full, the next read repeats this.
	}
}

func (r *Replica) voidMark(d *dispute, stored *record.Record) {
	epoch := r.host.FindEpoch(d.Key)
	if !r.IsServing() || epoch.MayLackHistory(d.Round) {
		return
	}
	r.saveRecord(epoch, d.Key, stored, stored.VoidMark(d.digest, d.signerSets))
	if r.disputes.byKey[d.disputeKey] == d {
		r.disputes.removeDispute(d.disputeKey)
	}
}
