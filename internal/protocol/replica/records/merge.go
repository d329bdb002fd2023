package records

import (
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/verdict"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// Merger joins statements and copies into stored records.
type Merger struct {
	host           *host.Host
	log            *registrylog.Log
	fingerprintKey record.FingerprintKey
	rechecks       recheckRecorder
}

// NewMerger returns a Merger that submits the conflicts that it finds to log.
func NewMerger(h *host.Host, log *registrylog.Log, fingerprintKey record.FingerprintKey) *Merger {
	return &Merger{host: h, log: log, fingerprintKey: fingerprintKey}
}

// Submission is a certificate whose signatures this node or a coordinator has checked.
type Submission struct {
	Epoch      *registry.Epoch
	Round      uint64
	Statements *record.StatementSet
	// Conflicts and Unlogged are the evidence that the sender has beyond its registry log.
	Conflicts  []record.StatementSet
	Unlogged   bitset.Set
	Client     string
	MayEndorse bool
}

// MergeResult is this owner's evaluation of a Submission. It may be relied on only once the writes so far are durable.
type MergeResult struct {
	Facts    verdict.Facts
	Decision verdict.Decision
	// IsDropped means that mayCreate has forbidden the record, so that nothing was written.
	IsEndorsed, IsDropped bool
	// Marks has the record's marks, except for the one that IsEndorsed implies.
	Marks []certificate.Digest
	// Conflicts has the record's conflicts that are not in the registry log yet.
	Conflicts []record.StatementSet
}

// MergeRecord joins s into stored, the record at its key, and evaluates it. It marks the digest if this
// owner endorses it, and writes the record unless the key is pruned. The node must serve that key.
// If mayCreate is not nil, it decides whether a key without statements gets a record.
func (m *Merger) MergeRecord(s *Submission, stored *record.Record, mayCreate func(verdict.Decision) bool) (result MergeResult) {
	epoch, isNewKey := s.Epoch, len(stored.Sets) == 0
	if epoch.IsPruned(s.Round) {
		stored = new(record.Record)
	}
	changed := stored.Join(&record.Record{Sets: s.Conflicts})
	changed = stored.JoinSet(s.Statements) || changed
	result.Facts = verdict.Facts{
		Epoch:       epoch,
		Relations:   m.host.GetRegistry().Resolve(epoch),
		Round:       s.Round,
		Valid:       s.Statements.Members,
		Conflicting: stored.GetConflicting(),
		Unlogged:    s.Unlogged | m.log.GetUnlogged(epoch),
	}
	result.Decision = verdict.Evaluate(&result.Facts)
	result.IsDropped = isNewKey && mayCreate != nil && !mayCreate(result.Decision)
	if result.IsDropped || epoch.IsPruned(s.Round) {
		return result
	}

	result.IsEndorsed = s.MayEndorse && result.Decision.Verdict == certificate.VerdictAccept
	for _, mark := range stored.Marks {
		if !result.IsEndorsed || mark.Digest != s.Statements.Digest {
			result.Marks = append(result.Marks, mark.Digest)
		}
	}
	if result.IsEndorsed {
		changed = stored.JoinMark(&record.Mark{
			Digest:    s.Statements.Digest,
			Members:   s.Statements.Members &^ epoch.GetRevokedMembers(),
			UnixMilli: uint64(m.host.Now().UnixMilli()),
			Client:    s.Client,
		}) || changed
		changed = m.rechecks.recordRecheck(m.host.GetRegistry(), epoch, stored, m.host.Now()) || changed
	}
	result.Conflicts = m.saveRecord(epoch, storage.Key{Space: epoch.ID, Round: s.Round}, stored, changed)
	return result
}

// JoinCopiedRecord implements the method of antientropy.Owner.
func (m *Merger) JoinCopiedRecord(key storage.Key, stored, copied *record.Record) {
	switch epoch := m.host.FindEpoch(key); {
	case epoch == nil:
		// Corruption has erased the epoch from the peer's registry log. The record is kept
		// anyway, because the cursor will pass it and no later copy would bring it.
		if stored.Join(copied) {
			m.host.Put(key, stored.ComputeFingerprint(&m.fingerprintKey), stored)
		}
	case !epoch.IsPruned(key.Round):
		m.saveRecord(epoch, key, stored, stored.Join(copied))
	}
}

// saveRecord writes stored if it changed, and returns the conflicts that are
// not in the registry log yet, after submitting them as evidence.
func (m *Merger) saveRecord(epoch *registry.Epoch, key storage.Key, stored *record.Record, changed bool) []record.StatementSet {
	conflicts := stored.CopyStatements(stored.GetConflicting() &^ epoch.Accused)
	if len(conflicts) > 0 {
		// The proofs are written before the record, so that no crash leaves a conflict without
		// its proof. That write reuses the store's buffer, which stored aliases, so stored
		// gets its own copy first.
		stored.Sets = stored.CopyStatements(bitset.Every)
		m.log.SubmitConflicts(epoch, key.Round, stored)
	}
	if changed {
		m.host.Put(key, stored.ComputeFingerprint(&m.fingerprintKey), stored)
	}
	return conflicts
}
