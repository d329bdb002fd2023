package recovery

import "github.com/wilhaven/qcmesh/internal/protocol/wire"

// driveCatchUp activates a node whose copy has not ended within catchUpDelay. The node then votes
// on the keys outside its missing set. The attempt must be valid.
func (r *Recovery) driveCatchUp() {
	h, a := r.host, &r.attempt
	if !r.isCatchUpDue() || r.mayHideRollback() {
		return
	}
	if missing, ok := a.rounds.TakeMissingSet(a.peers.GetChoice().RequiredCount); ok {
		r.missing = missing
		r.activateNode()
		h.GetLogger().Info("voting on new keys while older records are copied", "incarnation", uint64(r.incarnation))
		return
	}
	for slot, end := range a.peers.GetFenceEnds() {
		if firstSpace, isDue := a.rounds.TakeDueQuery(slot, h.Now()); isDue {
			h.Send(h.GetOwner(h.GetGroup(), slot), &wire.RoundQuery{ID: a.id, End: end, FirstSpace: firstSpace})
		}
	}
}

func (r *Recovery) isCatchUpDue() bool {
	return r.membership.IsRecovering() && r.attempt.peers != nil && r.attempt.peers.HasReachedAge(catchUpDelay)
}

// IsCopyPaused reports whether a refill must leave the links to the pages of highest rounds,
// each of which would otherwise wait behind a full window of records.
func (r *Recovery) IsCopyPaused() bool {
	return r.membership.IsKnownStale() && r.isCatchUpDue() && !r.attempt.peers.HasReachedAge(maxCopyPause)
}

// mayHideRollback reports whether a node that has not answered yet may know that this disk is
// stale. An active node's reports would overwrite that knowledge, and a cold start before the
// end of the copy would then count the disk as intact.
func (r *Recovery) mayHideRollback() bool {
	return !r.membership.IsKnownStale() && (r.attempt.witnesses.IsIncomplete() || r.attempt.answered != r.host.GetOtherOwners())
}
