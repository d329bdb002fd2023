package recovery

import (
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// earlyVotes lets a recovery whose only long step is the copy of records vote before that ends.
//
// For one key, such a node has done all that a recovery does, once enough fenced peers have sent that key or lack it.
// It stays recovering in every other respect: its disk keeps its trust, and it has no vote in the registry log.
// What it has read is not stored. docs/recovery.md has the safety argument.
type earlyVotes struct {
	// incarnation is the one that may vote, or 0.
	incarnation quorum.Incarnation
	// logSize is the size of the registry log that the peer set has confirmed.
	logSize uint64
	// previous is the earlyProgress that incarnation has replaced.
	previous wire.Progress
}

// hasBegunEarlyVotes reports whether the recovery's incarnation may have voted.
func (r *Recovery) hasBegunEarlyVotes() bool {
	return r.state.Recovering && r.run.early.incarnation == r.run.incarnation
}

// beginEarlyVotes runs while the recovery copies records.
func (r *Recovery) beginEarlyVotes() {
	h, a := r.host, &r.run
	if r.hasBegunEarlyVotes() || !h.IsDue(a.earlyVoteTime) || r.isRestoring() || !r.CanVoteAfterReading(a.fenced) || !r.releaseAnchor() {
		return
	}
	a.early = earlyVotes{incarnation: a.incarnation, logSize: h.Registry.Size(), previous: r.earlyProgress.Progress}
	r.earlyProgress.recordStart(h, a.incarnation)
	r.records.BeginEarlyVotes()
	h.Logger.Info("voting while the copy of records continues", "incarnation", uint64(a.incarnation))
}

// endEarlyVotes makes the recovery choose a new incarnation, whose fences supersede the votes.
func (r *Recovery) endEarlyVotes() {
	if r.hasBegunEarlyVotes() {
		r.raiseIncarnation(&r.state.Reserved[r.host.Slot], r.run.incarnation+1)
	}
}

func (r *Recovery) isRestoring() bool { return r.run.restoreID != 0 || r.host.IsRestorePending() }

// IsVotingEarly reports whether the node recovers, and may vote on each key for which CanVoteAfterReading has been true since Records.BeginEarlyVotes.
func (r *Recovery) IsVotingEarly() bool {
	h, a := r.host, &r.run
	if !r.hasBegunEarlyVotes() || h.Err() != nil || h.IsStopping() || h.IsDiskFull || r.isRestoring() || r.log.HasUncheckedEntries(a.early.logSize) {
		return false
	}
	// A later attempt may have joined a successor's fence, which a vote would name as its own incarnation.
	// A report that the process does not remember shows that it was resumed.
	reported := wire.Progress{Incarnation: a.incarnation, Position: r.reporter.reportedEnd}
	return r.getHighestIncarnation() <= a.incarnation && !reported.IsBefore(r.witness.getLatestReport(h.Slot))
}

// CanVoteAfterReading reports whether the recovery could end now if the store had only one key, which the peers in read
// have sent or lack. Each must have answered in the start that its last fence reply names.
func (r *Recovery) CanVoteAfterReading(read quorum.Slots) bool {
	a := &r.run
	return r.state.Recovering && a.isFencing && r.hasReadEnough(read&a.fenced&r.records.GetStatementSources()|r.getCopied()) && !r.isAttemptObsolete()
}

// GetUncopied returns the peers that have answered the running attempt's fence, and whose logs are not copied yet.
func (r *Recovery) GetUncopied() quorum.Slots { return r.run.fenced &^ r.getCopied() }
