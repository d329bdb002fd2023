package recovery

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// reporter sends this node's progress to its peers and to its witnesses, which are the
// owners of the next group that is not retired. Witnesses that keep running still have a
// report after this whole group is rolled back. Peers also use it to start anti-entropy.
type reporter struct {
	reportedEnd storage.Position
	// witnessGroup received the last report.
	witnessGroup           topology.GroupID
	nextReport, nextRepeat time.Time
	// reportCount selects the recipients of each report, in round robin.
	reportCount int
}

func (r *Recovery) getWitnessGroup() (group topology.GroupID, exists bool) {
	group = r.findNextGroup()
	if int(group) >= r.host.GetGroupCount() {
		group = 0
	}
	return group, group != r.host.Group
}

// getSpareWitnessGroup returns the group that this one witnesses, unless that is also its own witness. It gets
// one copy of each report, so that a time without witnesses is remembered too.
func (r *Recovery) getSpareWitnessGroup() (group topology.GroupID, exists bool) {
	h, groupCount := r.host, r.host.GetGroupCount()
	witnessGroup, _ := r.getWitnessGroup()
	for distance := 1; distance < groupCount; distance++ {
		if group = topology.GroupID((int(h.Group) + groupCount - distance) % groupCount); !r.log.Members.GetAddressBook().IsRetired(h.Layout, group) {
			return group, group != witnessGroup
		}
	}
	return 0, false
}

func (r *Recovery) findNextGroup() topology.GroupID {
	return r.log.Members.GetAddressBook().FindNextGroup(r.host.Layout, r.host.Group)
}

func (r *Recovery) sendReports() {
	h, reporter := r.host, &r.reporter
	if !h.IsDue(reporter.nextReport) {
		return
	}
	reporter.nextReport = h.Now.Add(reportInterval)
	r.sendResumeQueries()
	witnessGroup, hasWitnesses := r.getWitnessGroup()
	hasChanged := h.GetProgressEnd() != reporter.reportedEnd || witnessGroup != reporter.witnessGroup
	// A report tells `registry apply` that a group has ended its first start, so a new disk sends none.
	isEarly := r.IsVotingEarly() && (!r.isDiskNew() || r.state.KnownStale)
	if !h.Active && !isEarly || r.isAwaitingWitnesses() || !hasChanged && !h.IsDue(reporter.nextRepeat) {
		return
	}
	reporter.reportedEnd, reporter.nextRepeat = h.GetProgressEnd(), h.Now.Add(repeatInterval)
	reporter.witnessGroup = witnessGroup
	reporter.reportCount++
	report := &wire.Report{Incarnation: h.Vector[h.Slot], End: wire.Cursor{Boot: r.records.GetBoot(), Position: reporter.reportedEnd}, Base: r.base}
	if isEarly {
		report.Incarnation, report.Base, report.IsEarly = r.run.incarnation, r.getReportBase(r.state.KnownStale), true
	}
	// Each changed report goes to a majority of the witnesses, so that it outlasts a lost
	// site. In a mesh of one group, which has no witnesses, it goes to every peer.
	replicas, peerCount, witnessCount := h.Layout.Replicas, 1, 1
	switch {
	case !hasWitnesses && hasChanged:
		peerCount, witnessCount = replicas, 0
	case !hasWitnesses:
		witnessCount = 0
	case hasChanged:
		witnessCount = h.Layout.Majority()
	}
	for offset := range min(peerCount, replicas-1) {
		h.SendWhenDurable(h.GetOwner(h.Group, (h.Slot+1+(reporter.reportCount+offset)%(replicas-1))%replicas), report)
	}
	for offset := range witnessCount {
		h.SendWhenDurable(h.GetOwner(witnessGroup, (reporter.reportCount+replicas-offset)%replicas), report)
	}
	if group, exists := r.getSpareWitnessGroup(); exists {
		h.SendWhenDurable(h.GetOwner(group, reporter.reportCount%replicas), report)
	}
}

func (r *Recovery) handleReport(from host.Peer, m *wire.Report) {
	h := r.host
	progress := wire.Progress{Incarnation: m.Incarnation, Position: m.End.Position}
	if kept := r.witness.received[from.Node]; progress.IsBefore(kept) || kept.IsLostBy(m.Incarnation, m.Base) {
		// The report was reordered, or its sender has forgotten the kept one.
		r.sendObservations(from, 0)
	} else {
		r.witness.received[from.Node] = progress
	}
	if h.Layout.Group(from.Node) != h.Group {
		return
	}
	slot := h.Layout.Slot(from.Node)
	r.witness.addKnownReport(slot, progress)
	if m.Incarnation < r.witness.getLatestReport(slot).Incarnation {
		// The later incarnation may lack this report. It should recover now, and not once this node needs it for a recovery.
		r.forwardReports(bitset.Only(slot))
	}
	switch {
	case !h.Active || m.IsEarly:
		// A recovering node's vector comes from a disk that no recovery has checked, and its log is no source yet.
	case m.Incarnation < h.Vector[slot]:
		h.Send(from, &wire.Superseded{Vector: *h.Vector})
	default:
		r.records.StartAntiEntropy(slot, m.End)
	}
}
