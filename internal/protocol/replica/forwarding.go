package replica

import (
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/verdict"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/replica/records"
	"github.com/wilhaven/qcmesh/internal/protocol/replica/recovery"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// FindCachedRecord is [records.Loader.FindCachedRecord].
func (r *Replica) FindCachedRecord(key storage.Key) *record.Record {
	return r.loader.FindCachedRecord(key)
}

// LoadRecordLater is [records.Loader.LoadRecordLater].
func (r *Replica) LoadRecordLater(key storage.Key, done func(*record.Record)) (isQueued bool) {
	return r.loader.LoadRecordLater(key, done)
}

// MergeRecord is [records.Merger.MergeRecord].
func (r *Replica) MergeRecord(s *records.Submission, stored *record.Record, mayCreate func(verdict.Decision) bool) records.MergeResult {
	return r.merger.MergeRecord(s, stored, mayCreate)
}

// Prefetch is [records.Server.Prefetch].
func (r *Replica) Prefetch(message wire.Encoded) { r.recordServer.Prefetch(message) }

// ListObservations returns the latest report that this node knows of each peer, and
// of each node that it witnesses. The caller must not keep or modify the result.
func (r *Replica) ListObservations() []wire.Observation { return r.observations.List() }

// CheckMachine is [rollback.Detector.CheckMachine].
func (r *Replica) CheckMachine() { r.rollbacks.CheckMachine() }

// HandleConnection is [rollback.Detector.HandleConnection].
func (r *Replica) HandleConnection(peer host.Peer) { r.rollbacks.HandleConnection(peer) }

// HandleDurable is [rollback.Detector.HandleDurable].
func (r *Replica) HandleDurable(end storage.Position) { r.rollbacks.HandleDurable(end) }

// IsCopyBehind reports whether records that a peer stored seconds ago may still be missing here.
func (r *Replica) IsCopyBehind() bool { return r.copier.IsBehind() }

// GetCursor returns how much of the log of the peer at slot has been joined.
func (r *Replica) GetCursor(slot int) wire.Cursor { return r.metadata.GetCursors().GetCursor(slot) }

// IsComplete is [recovery.Recovery.IsComplete].
func (r *Replica) IsComplete() bool { return r.recovery.IsComplete() }

// GetStatus is [recovery.Recovery.GetStatus].
func (r *Replica) GetStatus() recovery.Status { return r.recovery.GetStatus() }

// BeginRestore is [recovery.Recovery.BeginRestore].
func (r *Replica) BeginRestore(signed authority.Signed) error { return r.recovery.BeginRestore(signed) }
