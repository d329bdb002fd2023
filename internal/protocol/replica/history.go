package replica

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// loadHistory starts from the state if the disk has no history, as after an upgrade.
func (r *Replica) loadHistory() {
	h := r.host
	if h.Load(historyKey, &r.history) {
		r.history.loadedReports = slices.Clone(r.history.Reports)
		return
	}
	for _, observation := range r.state.Observations {
		r.recordReport(observation)
	}
	for slot, incarnation := range r.state.Fenced {
		r.recordIncarnation(slot, incarnation)
	}
}

// recordReport replaces a lower report of the same incarnation or, at the limit, the node's lowest.
func (r *Replica) recordReport(report wire.Observation) {
	reports, replaced, count := r.history.Reports, -1, 0
	for index, kept := range reports {
		if kept.Node != report.Node {
			continue
		}
		if kept.Progress.Incarnation == report.Progress.Incarnation {
			replaced, count = index, maxReportCount
			break
		}
		if count++; replaced < 0 || kept.Progress.IsBefore(reports[replaced].Progress) {
			replaced = index
		}
	}
	switch {
	case count < maxReportCount:
		r.history.Reports = append(reports, report)
	case reports[replaced].Progress.IsBefore(report.Progress):
		reports[replaced] = report
	default:
		return
	}
	r.markHistoryUnsaved()
}

// mergeIncarnations returns the highest incarnations of both lists, in a new slice.
func mergeIncarnations(first, second []quorum.Incarnation) []quorum.Incarnation {
	merged := slices.Concat(first, second)
	slices.Sort(merged)
	merged = slices.Compact(merged)
	return merged[max(0, len(merged)-maxIncarnationCount):]
}

func (r *Replica) recordIncarnation(slot int, incarnation quorum.Incarnation) {
	if known := &r.history.Incarnations[slot]; incarnation != 0 && !slices.Contains(*known, incarnation) {
		*known = mergeIncarnations(*known, []quorum.Incarnation{incarnation})
		r.markHistoryUnsaved()
	}
}

// recordFence records an incarnation that has sent a fence to this process.
func (r *Replica) recordFence(slot int, incarnation quorum.Incarnation) {
	r.recordIncarnation(slot, incarnation)
	received := &r.history.receivedFences[slot]
	*received = mergeIncarnations(*received, []quorum.Incarnation{incarnation})
}

// lacksIncarnation reports whether known reaches back to before incarnation, and does not have it.
func lacksIncarnation(known []quorum.Incarnation, incarnation quorum.Incarnation) bool {
	index, isFound := slices.BinarySearch(known, incarnation)
	return index > 0 && !isFound
}

// isForeignStart reports whether start took place without this node's disk. A cold start fences at every owner.
func (r *Replica) isForeignStart(start wire.ColdStart) bool {
	return !slices.ContainsFunc(start.Disks, func(disk wire.StartedDisk) bool {
		return !lacksIncarnation(r.history.Incarnations[r.host.Layout.Slot(disk.Node)], disk.Incarnation)
	})
}

// buildPeerHistory omits the starts that a restore has covered, because the peer may not know of that restore yet.
func (r *Replica) buildPeerHistory(isUnchecked bool) wire.History {
	history := r.history.History
	history.ColdStarts, history.IsUnchecked = slices.DeleteFunc(slices.Clone(history.ColdStarts), r.isRestored), isUnchecked
	return history
}

// joinHistory joins the reports and cold starts of other. If that is unchecked, only those of this group's known
// incarnations count: an isolated copy of the mesh runs other incarnations, which look like lost ones.
func (r *Replica) joinHistory(other *wire.History) {
	h := r.host
	for _, report := range other.Reports {
		known := r.history.Incarnations[h.Layout.Slot(report.Node)]
		if !other.IsUnchecked || h.Layout.Group(report.Node) == h.Group && slices.Contains(known, report.Progress.Incarnation) {
			r.recordReport(report)
		}
	}
	for _, start := range other.ColdStarts {
		if !other.IsUnchecked || !r.isForeignStart(start) {
			r.joinColdStarts(start)
		}
	}
}

// recoverHistory joins the peers' incarnations at the end of a recovery. Those include every incarnation that was
// active in this group, so a disk whose last one they lack is from an isolated copy. The peers' history then replaces the disk's.
func (r *Replica) recoverHistory() {
	h, a, s := r.host, &r.recovery, &r.history
	var joined wire.History
	for _, other := range a.histories {
		for slot, incarnations := range other.Incarnations {
			joined.Incarnations[slot] = mergeIncarnations(joined.Incarnations[slot], incarnations)
		}
	}
	if lacksIncarnation(joined.Incarnations[h.Slot], r.state.Progress.Incarnation) {
		h.Logger.Warn("the disk's last incarnation is unknown to its group", "disk", r.state.Progress)
		s.Reports, s.Incarnations = nil, joined.Incarnations
		for _, other := range a.histories {
			r.joinHistory(other)
		}
	}
	for slot, incarnations := range joined.Incarnations {
		s.Incarnations[slot] = mergeIncarnations(s.Incarnations[slot], slices.Concat(incarnations, s.receivedFences[slot]))
	}
	r.recordIncarnation(h.Slot, a.incarnation)
	if r.state.KnownStale && len(a.histories) > 0 {
		s.Reports = slices.DeleteFunc(s.Reports, r.isUnconfirmedReport)
	}
	s.loadedReports = nil
	s.ColdStarts = slices.DeleteFunc(s.ColdStarts, r.isForeignStart)
	r.markHistoryUnsaved()
}

// isUnconfirmedReport reports whether report comes from the disk, and no peer of the recovery knows its incarnation.
// A disk that never became active in an isolated copy of the mesh has that copy's reports, but none of its own incarnations.
func (r *Replica) isUnconfirmedReport(report wire.Observation) bool {
	h, incarnation := r.host, report.Progress.Incarnation
	isKnown := func(history *wire.History) bool {
		return h.Layout.Group(report.Node) == h.Group && slices.Contains(history.Incarnations[h.Layout.Slot(report.Node)], incarnation) ||
			slices.ContainsFunc(history.Reports, func(known wire.Observation) bool {
				return known.Node == report.Node && known.Progress.Incarnation == incarnation
			})
	}
	return slices.Contains(r.history.loadedReports, report) && !slices.ContainsFunc(r.recovery.histories, isKnown)
}
