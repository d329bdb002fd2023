package replica

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const earlierStartsVersion = 1

var earlierStartsKey = storage.Key{Space: host.SpaceReplica, Round: 5}

// earlierStarts are the cold starts that have left the history, oldest first. Only clients' audits use them, so no peer gets them.
type earlierStarts []wire.ColdStart

func (s *earlierStarts) Code(c *codec.Coder) {
	codeVersion(c, earlierStartsVersion)
	codec.Slice(c, (*[]wire.ColdStart)(s), (*wire.ColdStart).Code)
}

func (r *Replica) saveEarlierStart(start wire.ColdStart) {
	starts := r.earlierStarts
	if !slices.ContainsFunc(starts, func(known wire.ColdStart) bool { return containsDisks(known, start) }) {
		r.earlierStarts = append(starts[max(0, len(starts)-maxEarlierStartCount+1):], start)
		r.host.PutUnreported(earlierStartsKey, 0, &r.earlierStarts)
	}
}

// discardEarlierStarts runs when a stale disk has recovered. Starts that only its peers saw may have left their histories.
// Peers omit the starts before a restore, so an empty one replaces those if the history has every start since.
func (r *Replica) discardEarlierStarts() {
	var kept earlierStarts
	isUnrestored := func(start wire.ColdStart) bool { return !r.isRestored(start) }
	if r.getLatestRestoreID() != 0 && len(r.history.ColdStarts) < maxHistoryLength && !slices.ContainsFunc(r.earlierStarts, isUnrestored) {
		kept = earlierStarts{{}}
	}
	if len(r.earlierStarts)+len(kept) > 0 {
		r.earlierStarts = kept
		r.host.PutUnreported(earlierStartsKey, 0, &r.earlierStarts)
	}
}

// HasStartedBehind reports whether a cold start since the last restore had, or may have had, a majority of disks behind voted, which
// has a client's memory of each slot's progress. That client's verdicts may then be lost, even if requests have written their marks again.
func (r *Replica) HasStartedBehind(voted []topology.Progress) bool {
	layout, starts := r.host.Layout, slices.Concat(r.earlierStarts, r.history.ColdStarts)
	// unknown has the slots whose vote is from an incarnation that this group may never have had.
	// earliest has each slot's first incarnation in starts, which bounds that of any forgotten start.
	// intact has the slots whose disk, at one of starts, ended in the vote's incarnation and had the vote.
	var unknown, intact quorum.Slots
	earliest := r.state.Fenced
	for slot := range layout.Replicas {
		if incarnation := convertProgress(voted[slot]).Incarnation; incarnation != 0 && !slices.Contains(r.history.Incarnations[slot], incarnation) {
			unknown |= bitset.Only(slot)
		}
	}
	for _, start := range starts {
		for _, disk := range start.Disks {
			slot := layout.Slot(disk.Node)
			earliest[slot] = min(earliest[slot], disk.Incarnation)
			if incarnation := convertProgress(voted[slot]).Incarnation; incarnation == disk.Incarnation || incarnation == disk.Progress.Incarnation {
				unknown &^= bitset.Only(slot)
			}
			if progress := convertProgress(voted[slot]); progress.Incarnation == disk.Progress.Incarnation && !disk.Progress.IsBefore(progress) {
				intact |= bitset.Only(slot)
			}
		}
	}
	isBehind := func(start wire.ColdStart) bool {
		behindCount := 0
		for _, disk := range start.Disks {
			slot := layout.Slot(disk.Node)
			if progress := convertProgress(voted[slot]); lacksProgress(&disk, progress) || disk.Progress.IsBefore(progress) && unknown.Has(slot) {
				behindCount++
			}
		}
		return behindCount >= layout.Majority() && !r.isRestored(start)
	}
	if len(starts) >= maxHistoryLength && !slices.ContainsFunc(starts, r.isRestored) {
		// Any start before these may be forgotten, so it counts as one from empty disks, except for those that are intact since.
		forgotten := wire.ColdStart{RestoreID: r.getLatestRestoreID()}
		for slot := range layout.Replicas {
			if !intact.Has(slot) {
				forgotten.Disks = append(forgotten.Disks, wire.StartedDisk{Node: layout.Owner(r.host.Group, slot), Incarnation: earliest[slot]})
			}
		}
		starts = append(starts, forgotten)
	}
	// The start that erased unknown incarnations may be one of the first release, which records none.
	return unknown.Count() >= layout.Majority() || slices.ContainsFunc(starts, isBehind)
}
