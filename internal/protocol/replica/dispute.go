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
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/proofpool"
	"github.com/wilhaven/qcmesh/internal/protocol/recovery"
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

// disputer finds the marks that no majority has endorsed, and voids them.
type disputer struct {
	host      *host.Host
	recovery  *recovery.Recovery
	readiness readiness
	records   *RecordStore
	resolver  *Resolver
	proofs    *proofpool.Pool
	table     disputeTable
	// lastActive describes nothing in an active node. After a salvage, it has only successors.
	lastActive lastActive
}

// isDisputed reports whether this owner has only copied mark and would refuse it.
// stored is the record at key, and has mark. After a restore, the lack of an endorsement proves nothing.
func (p *disputer) isDisputed(key storage.Key, stored *record.Record, mark *record.Mark) bool {
	d := p.table.byKey[disputeKey{key, mark.Digest}]
	return d != nil && d.incarnation != 0 && d.incarnation == p.recovery.GetProgress().Incarnation &&
		slices.Equal(d.signerSets, stored.ListSignerSets(mark)) && !p.host.FindEpoch(key).MayLackHistory(key.Round)
}

// isOmitted reports whether replies omit mark. An early vote does so only for a dispute that will outlast the recovery.
func (p *disputer) isOmitted(key storage.Key, stored *record.Record, mark *record.Mark) bool {
	return p.isDisputed(key, stored, mark) && (p.host.Active || p.keepsDisputes())
}

// keepsDisputes reports whether the disputes of the disk's last active incarnation also hold for the recovery's. They
// do unless the disk has lost records, or an incarnation on another disk may have voted between the two.
func (p *disputer) keepsDisputes() bool {
	return !p.recovery.IsKnownStale() && p.lastActive.hasOnlyOwnSuccessors()
}

// isRefused reports whether an owner with the members in conflicting refuses every certificate within one of sets, now and later.
func isRefused(state *registry.State, epoch *registry.Epoch, round uint64, sets []bitset.Set, conflicting bitset.Set) bool {
	return !slices.ContainsFunc(sets, func(members bitset.Set) bool {
		facts := verdict.Facts{Epoch: epoch, Relations: state.Signers.Resolve(epoch), Round: round, Valid: members, Conflicting: conflicting}
		return verdict.Evaluate(&facts).Verdict != certificate.VerdictRefuse
	})
}

// joinAndDispute joins copied into stored, and reports whether stored must be written. It disputes
// the marks that this owner would refuse and has not endorsed, and those that are void in copied.
func (p *disputer) joinAndDispute(epoch *registry.Epoch, key storage.Key, stored, copied *record.Record) bool {
	p.lastActive.retainSigners(key, stored)
	if epoch.MayLackHistory(key.Round) || !p.host.Active && p.recovery.IsKnownStale() && len(copied.VoidMarks) == 0 {
		return stored.Join(copied)
	}
	// unendorsed has, for each mark that this owner lacks, the members that its record has with another digest.
	unendorsed := make([]record.StatementSet, 0, 2)
	for _, mark := range copied.Marks {
		if own := stored.FindMark(mark.Digest); own == nil || p.isDisputed(key, stored, own) {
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
		} else if sets := stored.ListSignerSets(mark); !p.isDisputed(key, stored, mark) && p.mayDispute(epoch, key, sets, stored, other) {
			p.addDispute(disputeKey{key, mark.Digest}, sets, p.recovery.GetProgress().Incarnation)
		}
	}
	for _, void := range copied.VoidMarks {
		// A recovering owner may yet copy the mark from another peer.
		isMarked := stored.FindMark(void.Digest) != nil || !p.host.Active && stored.FindVoidMark(void.Digest) == nil
		if sets, d := copied.ListSignerSets(&void), p.table.byKey[disputeKey{key, void.Digest}]; isMarked && (d == nil || d.incarnation == 0 && !slices.Equal(d.signerSets, sets)) {
			p.addDispute(disputeKey{key, void.Digest}, sets, 0)
		}
	}
	return isChanged
}

// mayDispute reports whether this owner, which has just copied a mark with sets into stored, cannot have endorsed it.
// other has the mark's digest, and the members that stored had with another digest before that.
// An unlogged proof only makes this owner hold, but it ends its endorsements as finally as a refusal. The mark is void once the proof is logged.
func (p *disputer) mayDispute(epoch *registry.Epoch, key storage.Key, sets []bitset.Set, stored *record.Record, other record.StatementSet) bool {
	if p.host.Active {
		return p.readiness.isServing() && isRefused(p.host.Registry, epoch, key.Round, sets, stored.GetConflicting()|p.proofs.GetProven(epoch))
	}
	if p.lastActive.size == 0 {
		return false
	}
	if p.host.Store.MayHaveChanged(key, p.recovery.GetProgress().Position) {
		other.Members = (&record.Record{Sets: p.lastActive.signers[key]}).GetOtherSigners(other.Digest)
	}
	return p.lastActive.wasRefused(epoch, key.Round, sets, other.Members)
}

// renewDisputes runs at the end of a recovery.
func (p *disputer) renewDisputes() {
	last := p.recovery.GetProgress().Incarnation
	if !p.keepsDisputes() {
		return
	}
	for index, d := range p.table.entries {
		// A successor's disputes are from a crash between this write and that of its activation.
		if d.incarnation == last || slices.Contains(p.lastActive.successors, d.incarnation) {
			d.incarnation, p.table.unsaved = p.recovery.GetIncarnation(), append(p.table.unsaved, index)
		}
	}
	p.table.save(p.host)
}

func (p *disputer) addDispute(key disputeKey, sets []bitset.Set, incarnation quorum.Incarnation) {
	if d := (&dispute{disputeKey: key, signerSets: slices.Clone(sets), incarnation: incarnation}); p.table.addDispute(d) {
		p.sendDisputeRead(d)
	}
}

func (p *disputer) sendDisputeRead(d *dispute) {
	h, t := p.host, &p.table
	if !p.readiness.isServing() {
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

func (p *disputer) repeatDisputeReads() {
	t := &p.table
	for readCount := 0; len(t.queue) > 0 && readCount < maxDisputeReadCount && p.readiness.isServing() && p.host.IsDue(t.queue[0].nextRead); {
		d := t.queue[0]
		t.queue[0], t.queue = nil, t.queue[1:]
		if t.byKey[d.disputeKey] == d {
			p.sendDisputeRead(d)
			readCount++
		}
	}
}

func (p *disputer) handleDisputeReply(slot int, m *wire.ReadReply) {
	h, d := p.host, p.table.byID[m.ID]
	if d == nil {
		return
	}
	epoch := h.FindEpoch(d.Key)
	if epoch.Version != d.version || epoch.MayLackHistory(d.Round) || !p.resolver.IsResolved(epoch) || !d.tally.Add(slot, &m.Vector) {
		return
	}
	d.refusing &^= bitset.Only(slot)
	if m.Record.FindMark(d.digest) != nil {
		d.marking |= bitset.Only(slot)
	} else if isRefused(p.host.Registry, epoch, d.Round, d.signerSets, m.Record.GetConflicting()) {
		d.refusing |= bitset.Only(slot)
	}
	switch {
	case d.marking.Count() >= h.Layout.BlockingCount():
		p.table.removeDispute(d.disputeKey)
	case (d.refusing & d.tally.GetValid()).Count() >= h.Layout.Majority():
		delete(p.table.byID, d.id)
		p.records.loadRecordLater(d.Key, func(stored *record.Record) { p.voidMark(d, stored) }) // If the queue is full, the next read repeats this.
	}
}

func (p *disputer) voidMark(d *dispute, stored *record.Record) {
	epoch := p.host.FindEpoch(d.Key)
	if !p.readiness.isServing() || epoch.MayLackHistory(d.Round) {
		return
	}
	p.records.saveRecord(epoch, d.Key, stored, stored.VoidMark(d.digest, d.signerSets))
	if p.table.byKey[d.disputeKey] == d {
		p.table.removeDispute(d.disputeKey)
	}
}

// joinAndSaveDisputes is joinAndDispute, after which stored may be written.
func (p *disputer) joinAndSaveDisputes(epoch *registry.Epoch, key storage.Key, stored, copied *record.Record) bool {
	isChanged := p.joinAndDispute(epoch, key, stored, copied)
	if len(p.table.unsaved) > 0 || len(p.lastActive.undoLog.unsaved) > 0 {
		// No crash may leave a copy without its dispute or its undo entry. Those writes reuse the store's buffer, which stored aliases.
		stored.Sets = stored.CopyStatements(bitset.Every)
		p.lastActive.saveUndoLog()
		p.table.save(p.host)
	}
	return isChanged
}
