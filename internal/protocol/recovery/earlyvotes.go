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

// hasBegunEarlyVotes reports whether the incarnation recovers, and may have voted.
func (i *incarnation) hasBegunEarlyVotes() bool {
	return i.disk.state.Recovering && i.early.incarnation == i.number
}

func (i *incarnation) beginEarlyVotes() {
	i.early = earlyVotes{incarnation: i.number, logSize: i.host.Registry.Size(), previous: i.earlyProgress.Progress}
	i.earlyProgress.recordStart(i.host, i.number)
}

// endEarlyVotes makes the recovery choose a new incarnation, whose fences supersede the votes.
func (i *incarnation) endEarlyVotes() {
	if i.hasBegunEarlyVotes() {
		i.disk.raiseReservation(i.host.Slot, i.number+1)
	}
}

// mayVoteEarly is Recovery.IsVotingEarly.
func (i *incarnation) mayVoteEarly() bool {
	h := i.host
	if !i.hasBegunEarlyVotes() || h.Err() != nil || h.IsStopping() || h.IsDiskFull || i.disk.isRestoring() || i.disk.HasUncheckedEntries(i.early.logSize) {
		return false
	}
	// A later attempt may have joined a successor's fence, which a vote would name as its own incarnation.
	// A report that the process does not remember shows that it was resumed.
	reported := wire.Progress{Incarnation: i.number, Position: i.reporter.GetReportedEnd()}
	return !i.isSuperseded() && !reported.IsBefore(i.reports.GetLatest(h.Slot))
}

// beginEarlyVotes runs while the recovery copies records.
func (r *Recovery) beginEarlyVotes() {
	h, fences := r.host, &r.run.fencing
	// Only once the group is bound do the peers' first starts decide whether they count.
	if _, isBound := h.Registry.Groups.FindFirstStartID(h.Group); !isBound {
		return
	}
	if r.incarnation.hasBegunEarlyVotes() || !h.IsDue(fences.earlyVoteTime) || r.disk.isRestoring() || !r.CanVoteAfterReading(fences.fenced) || !r.disk.releaseAnchor() {
		return
	}
	r.incarnation.beginEarlyVotes()
	r.records.BeginEarlyVotes()
	h.Logger.Info("voting while the copy of records continues", "incarnation", uint64(r.incarnation.number))
}

// IsVotingEarly reports whether the node recovers, and may vote on each key for which CanVoteAfterReading has been true since Records.BeginEarlyVotes.
func (r *Recovery) IsVotingEarly() bool { return r.incarnation.mayVoteEarly() }

// CanVoteAfterReading reports whether the recovery could end now if the store had only one key, which the peers in read
// have sent or lack. Each must have answered in the start that its last fence reply names.
func (r *Recovery) CanVoteAfterReading(read quorum.Slots) bool {
	return r.disk.state.Recovering && r.run.fencing.hasReadKey(read) && !r.isAttemptObsolete()
}

// GetUncopied returns the peers that have answered the running attempt's fence, and whose logs are not copied yet.
func (r *Recovery) GetUncopied() quorum.Slots {
	return r.run.fencing.fenced &^ r.run.fencing.getCopied()
}
