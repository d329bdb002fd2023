// Package audit lets a client notice that a whole group was rolled back. When every machine of a mesh is
// rolled back together, only clients can notice, so they check what they remember after a majority of the group has
// restarted. The check is best effort. A client may lie, so a failed check holds only that client's own calls.
package audit

import (
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/linkpool"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/tally"
)

// sampleAgeBits makes each acceptance that an audit remembers about 32 times as old as the
// one before, so that a few of them cover both short and long rollbacks.
const sampleAgeBits = 5

// Memory is what a client remembers of a group: a registry checkpoint and a few acceptances.
type Memory struct {
	// incarnations are those of the owners when the group last had the checkpoint and the acceptances.
	incarnations quorum.Vector
	restoreID    uint64
	// checkpoint was durable at a majority of the group.
	checkpoint      clientwire.Checkpoint
	acceptances     []clientwire.Acceptance
	acceptanceCount uint64
	// links has, by slot, those that were connected at the last verdict. None leads to a later process.
	links [topology.MaxReplicas]*linkpool.Link
	// isRolledBack lasts until a majority reports a restore. A later audit proves nothing,
	// because any request for a lost acceptance writes its mark again.
	isRolledBack bool
}

// IsRolledBack reports whether an audit has failed, and no majority has reported a restore since.
func (m *Memory) IsRolledBack() bool { return m.isRolledBack }

// NeedsRestore reports whether the group was rolled back, and a deciding vote lacks a later restore.
func (m *Memory) NeedsRestore(deciding tally.Majority) bool {
	return m.isRolledBack && findCommonRestoreID(deciding) <= m.restoreID
}

// IsAuditDue reports whether a majority of the owners has restarted since the last verdict.
// Fewer restarts cannot have lost an acceptance. A restore since then needs no audit either,
// because it seals the keys whose acceptances it may have lost.
func (m *Memory) IsAuditDue(deciding tally.Majority, layout topology.Layout) bool {
	incarnations, restoreID := joinVotes(deciding)
	restartCount := 0
	for slot := range layout.Replicas {
		if incarnations[slot] != m.incarnations[slot] {
			restartCount++
		}
	}
	return m.checkpoint.Size > 0 && restoreID <= m.restoreID && restartCount >= layout.Majority()
}

// IsRecheck reports whether signed repeats an acceptance that the next audit would check.
func (m *Memory) IsRecheck(signed *certificate.Certificate) bool {
	return !m.isRolledBack && slices.Contains(m.acceptances, clientwire.Acceptance{Key: signed.Key, Digest: signed.HeadDigest})
}

// MayHideRollback reports whether signed repeats a remembered acceptance, and link may lead to an owner
// that has restarted since the last verdict. That owner would write a lost mark again.
func (m *Memory) MayHideRollback(signed *certificate.Certificate, slot int, link *linkpool.Link) bool {
	return link != m.links[slot] && m.IsRecheck(signed)
}

// Begin returns an audit of a group of replicas owners, and the request for them.
func (m *Memory) Begin(id clientwire.RequestID, replicas int) (Progress, *clientwire.AuditRequest) {
	progress := Progress{restoreID: m.restoreID, unconfirmed: bitset.Only(len(m.acceptances)) - 1, vectors: make([]quorum.Vector, replicas)}
	return progress, &clientwire.AuditRequest{ID: id, Checkpoint: m.checkpoint, Acceptances: m.acceptances}
}

// RecordFailure raises the alarm, unless a restore has replaced the facts that the audit checked.
func (m *Memory) RecordFailure(failed *Progress) {
	m.isRolledBack = m.isRolledBack || failed.restoreID == m.restoreID
}

// RememberVerdict adds the verdict of g on signed to what the next audit checks.
func (m *Memory) RememberVerdict(signed *certificate.Certificate, deciding tally.Majority, g *linkpool.Group) {
	incarnations, restoreID := joinVotes(deciding)
	if restoreID > m.restoreID {
		if findCommonRestoreID(deciding) < restoreID {
			return // a majority may still lack the restore, and its verdicts need the audit
		}
		*m = Memory{restoreID: restoreID}
	}
	m.incarnations = incarnations
	for slot := range g.Layout.Replicas {
		m.links[slot] = g.GetConnectedLink(slot)
	}
	shortest := deciding.Slots.First()
	for slot := range deciding.Slots.All() {
		if deciding.Votes[slot].Checkpoint.Size < deciding.Votes[shortest].Checkpoint.Size {
			shortest = slot
		}
	}
	if checkpoint := deciding.Votes[shortest].Checkpoint; checkpoint.Size > m.checkpoint.Size {
		m.checkpoint = checkpoint
	}
	if deciding.Votes[shortest].Verdict != certificate.VerdictAccept {
		return
	}
	accepted := clientwire.Acceptance{Key: signed.Key, Digest: signed.HeadDigest}
	if m.acceptances == nil {
		m.acceptances = slices.Repeat([]clientwire.Acceptance{accepted}, clientwire.MaxAuditedAcceptances)
	}
	m.acceptanceCount++
	for index := range m.acceptances {
		if m.acceptanceCount%(1<<(index*sampleAgeBits)) == 0 {
			m.acceptances[index] = accepted
		}
	}
}

// joinVotes returns the incarnations and the restore that the deciding votes know.
func joinVotes(deciding tally.Majority) (incarnations quorum.Vector, restoreID uint64) {
	for slot := range deciding.Slots.All() {
		incarnations.Join(&deciding.Votes[slot].Vector)
		restoreID = max(restoreID, deciding.Votes[slot].RestoreID)
	}
	return incarnations, restoreID
}

// findCommonRestoreID returns the latest restore that all deciding votes know.
func findCommonRestoreID(deciding tally.Majority) uint64 {
	restoreID := deciding.Votes[deciding.Slots.First()].RestoreID
	for slot := range deciding.Slots.All() {
		restoreID = min(restoreID, deciding.Votes[slot].RestoreID)
	}
	return restoreID
}
