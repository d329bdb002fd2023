package replica

import (
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/host"
	"github.com/wilhaven/qcmesh/internal/member"
	"github.com/wilhaven/qcmesh/internal/record"
	"github.com/wilhaven/qcmesh/internal/registry"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/verdict"
	"github.com/wilhaven/qcmesh/internal/wire"
)

// loadRecord returns the record at key. It aliases the store's buffer, so it is
// valid only until the next store access.
func (r *Replica) loadRecord(key storage.Key) *record.Record {
	r.scratch.Reset()
	if data := r.host.Get(key); data != nil {
		r.host.Decode(key, data, &r.scratch)
	}
	return &r.scratch
}

// saveRecord writes stored if it changed, and returns the conflicts that are
// not in the registry log yet, after submitting them as evidence.
func (r *Replica) saveRecord(epoch *registry.Epoch, key storage.Key, stored *record.Record, changed bool) []record.StatementSet {
	conflicts := stored.CopyStatements(stored.GetConflicting() &^ epoch.Accused)
	if len(conflicts) > 0 {
		// The proofs go first, so that no crash leaves a conflict slot without
		// one. That invalidates the store's buffer.
		stored.Sets = stored.CopyStatements(member.Every)
		r.log.SubmitConflicts(epoch, key.Round, stored)
	}
	if changed {
		r.host.Put(key, stored.ComputeFingerprint(&r.fingerprintKey), stored)
	}
	return conflicts
}

func (r *Replica) handleMerge(from host.Peer, m *wire.Merge) {
	h := r.host
	epoch := h.FindEpoch(m.Key)
	if epoch == nil || !r.IsServing() || h.IsBacklogged() {
		return
	}
	reply := &r.mergeReply
	*reply = wire.MergeReply{Dependency: h.DependOn(epoch.Version), ID: m.ID, Vector: *h.Vector}
	if !epoch.IsPruned(m.Key.Round) {
		r.merge(epoch, m, reply)
	}
	h.SendWhenDurable(from, reply)
}

// merge joins the statements of m, marks its digest if this owner endorses it,
// and describes the resulting record in reply.
func (r *Replica) merge(epoch *registry.Epoch, m *wire.Merge, reply *wire.MergeReply) {
	stored := r.loadRecord(m.Key)
	changed := stored.Join(&record.Record{Sets: m.Conflicts})
	changed = stored.JoinSet(&m.Statements) || changed

	// A coordinator that lacks an entry about this epoch will merge again.
	reply.Endorsed = m.Checkpoint.Size == epoch.Version && verdict.Evaluate(&verdict.Facts{
		Epoch:       epoch,
		Relations:   r.host.Registry.Resolve(epoch),
		Round:       m.Key.Round,
		Valid:       m.Statements.Members,
		Conflicting: stored.GetConflicting(),
		Unlogged:    m.Unlogged,
	}).Verdict == certificate.VerdictAccept

	for _, mark := range stored.Marks {
		if !reply.Endorsed || mark.Digest != m.Statements.Digest {
			reply.Marks = append(reply.Marks, mark.Digest)
		}
	}
	if reply.Endorsed {
		changed = stored.JoinMark(&record.Mark{
			Digest:    m.Statements.Digest,
			Members:   m.Statements.Members,
			UnixMilli: uint64(r.host.Now.UnixMilli()),
			Client:    m.Client,
		}) || changed
	}
	reply.Conflicts = r.saveRecord(epoch, m.Key, stored, changed)
}

func (r *Replica) handleRead(from host.Peer, m *wire.Read) {
	h := r.host
	epoch := h.FindEpoch(m.Key)
	if epoch == nil || !r.IsServing() {
		return
	}
	reply := &wire.ReadReply{Dependency: h.DependOn(epoch.Version), ID: m.ID, Vector: *h.Vector}
	if !epoch.IsPruned(m.Key.Round) {
		h.Load(m.Key, &reply.Record)
	}
	h.SendWhenDurable(from, reply)
}

// joinCopiedRecord joins a record from a peer's log.
func (r *Replica) joinCopiedRecord(key storage.Key, copied *record.Record) {
	switch epoch, stored := r.host.FindEpoch(key), r.loadRecord(key); {
	case epoch == nil:
		// Corruption took the epoch from the peer's registry log. The cursor will
		// pass this record, so no later copy would bring it.
		if stored.Join(copied) {
			r.host.Put(key, stored.ComputeFingerprint(&r.fingerprintKey), stored)
		}
	case !epoch.IsPruned(key.Round):
		r.saveRecord(epoch, key, stored, stored.Join(copied))
	}
}
