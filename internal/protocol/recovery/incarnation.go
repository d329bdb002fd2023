package recovery

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/recovery/witness"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// incarnation is the one that is active, or that the recovery has chosen, and what its disk had when it began.
type incarnation struct {
	host     *host.Host
	disk     *ownDisk
	reports  *witness.Reports
	reporter *witness.Reporter

	// number is 0 until a recovery has chosen one.
	number quorum.Incarnation
	// base is the wire.OwnerState.Base of the active node.
	base          wire.Progress
	early         earlyVotes
	earlyProgress earlyProgress
}

// beginRecovery ends the incarnation, so that renewNumber takes a new one.
func (i *incarnation) beginRecovery() { i.number, i.early = 0, earlyVotes{} }

// renewNumber chooses and stores a number above every known one, unless it has one.
func (i *incarnation) renewNumber() {
	if h := i.host; i.number == 0 || i.isSuperseded() {
		i.earlyProgress.recordStop(h, i.disk.state.Progress.Incarnation, h.Store.GetEnd())
		i.number = i.getHighestKnown().Next(h.Random.Uint32())
		i.disk.addStart(i.number)
	}
}

func (i *incarnation) isSuperseded() bool { return i.getHighestKnown() > i.number }

// getHighestKnown returns the value that a new incarnation of this node must exceed.
func (i *incarnation) getHighestKnown() quorum.Incarnation {
	h, s := i.host, &i.disk.state
	return max(s.Reserved[h.Slot], s.Fenced[h.Slot], i.reports.GetLatest(h.Slot).Incarnation, i.disk.getIncarnationFloor())
}

// getHistory returns what this node's disk had when its current incarnation began.
func (i *incarnation) getHistory() wire.DiskHistory {
	switch {
	case i.host.Active:
		return wire.DiskHistory{Base: i.base}
	case i.hasBegunEarlyVotes():
		return wire.DiskHistory{Base: i.disk.state.Progress, Started: i.disk.state.Started, EarlyEnd: i.early.previous}
	}
	return wire.DiskHistory{Base: i.disk.state.Progress, Started: i.disk.state.Started, EarlyEnd: i.earlyProgress.Progress}
}

// getReportBase returns the wire.Report.Base of a recovering incarnation, whose disk may have lost reports only if mayLackWrites.
func (i *incarnation) getReportBase(mayLackWrites bool) wire.Progress {
	if mayLackWrites {
		return wire.Progress{Incarnation: i.number}
	}
	history := i.getHistory()
	return history.Base.Join(history.EarlyEnd)
}

// recordBase precedes the activation, which ends the distrust that it depends on.
func (i *incarnation) recordBase() {
	i.base = i.getReportBase(i.disk.HasRestoreOrder() || i.disk.GetTrust() != quorum.Trusted)
}

// buildReport returns a report without its position, for an active node or for one that votes early.
func (i *incarnation) buildReport(boot wire.BootID, isEarly bool) *wire.Report {
	report := &wire.Report{Incarnation: i.host.Vector[i.host.Slot], End: wire.Cursor{Boot: boot}, Base: i.base}
	if isEarly {
		report.Incarnation, report.Base, report.IsEarly = i.number, i.getReportBase(i.disk.state.KnownStale), true
	}
	return report
}

func (i *incarnation) buildOwnerState() wire.OwnerState {
	owner := wire.OwnerState{Incarnation: i.number, Active: i.host.Active, Trust: i.disk.GetTrust(), DiskHistory: i.getHistory()}
	owner.HasAcceptedValue, owner.FirstStartID = i.disk.HasAcceptedValue(), i.disk.state.FirstStartID
	owner.MayBeSilent = i.disk.MayBeSilent()
	if i.host.Active || i.hasBegunEarlyVotes() {
		owner.ReportedEnd = i.reporter.GetReportedEnd()
	}
	return owner
}

// findUnknownReport returns a report of this recovering node that neither its disk nor its process has sent.
func (i *incarnation) findUnknownReport() (report wire.Progress, isFound bool) {
	history, known := i.getHistory(), i.reports.ListKnown(i.host.Slot)
	index := slices.IndexFunc(known, func(report wire.Progress) bool {
		isCurrent := i.hasBegunEarlyVotes() && report.Incarnation == i.number && report.Position <= i.reporter.GetReportedEnd()
		return !isCurrent && history.Lacks(report)
	})
	if index < 0 {
		return report, false
	}
	return known[index], true
}
