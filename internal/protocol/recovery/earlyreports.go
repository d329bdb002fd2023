package recovery

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const earlyProgressVersion = 1

var earlyProgressKey = storage.Key{Space: host.SpaceReplica, Round: 48}

// earlyProgress is the last incarnation that has voted early on the disk, and the position at which it stopped, or 0 while it runs.
// An early voter reports like an active node, and this value tells its own reports from those of a disk that was lost.
type earlyProgress struct{ wire.Progress }

func (p *earlyProgress) Code(c *codec.Coder) {
	codec.Version(c, earlyProgressVersion)
	p.Progress.Code(c)
}

// recordStart precedes the first early vote of incarnation.
func (p *earlyProgress) recordStart(h *host.Host, incarnation quorum.Incarnation) {
	p.Progress = wire.Progress{Incarnation: incarnation}
	h.Put(earlyProgressKey, 0, p)
}

// recordStop stores end, unless the incarnation has one already, or has become active.
func (p *earlyProgress) recordStop(h *host.Host, lastActive quorum.Incarnation, end storage.Position) {
	if p.Incarnation > lastActive && p.Position == 0 {
		p.Position = end
		h.PutUnreported(earlyProgressKey, 0, p)
	}
}

// getHistory returns what this node's disk had when its current incarnation began.
func (r *Recovery) getHistory() wire.DiskHistory {
	switch {
	case r.host.Active:
		return wire.DiskHistory{Base: r.base}
	case r.hasBegunEarlyVotes():
		return wire.DiskHistory{Base: r.state.Progress, Started: r.state.Started, EarlyEnd: r.run.early.previous}
	}
	return wire.DiskHistory{Base: r.state.Progress, Started: r.state.Started, EarlyEnd: r.earlyProgress.Progress}
}

// getReportBase returns the wire.Report.Base of a recovering incarnation, whose disk may have lost reports only if mayLackWrites.
func (r *Recovery) getReportBase(mayLackWrites bool) wire.Progress {
	if mayLackWrites {
		return wire.Progress{Incarnation: r.run.incarnation}
	}
	history := r.getHistory()
	return history.Base.Join(history.EarlyEnd)
}

// findUnknownReport returns a report of this recovering node that neither its disk nor its process has sent.
func (r *Recovery) findUnknownReport() (report wire.Progress, isFound bool) {
	history, known := r.getHistory(), r.witness.known[r.host.Slot]
	index := slices.IndexFunc(known, func(report wire.Progress) bool {
		isCurrent := r.hasBegunEarlyVotes() && report.Incarnation == r.run.incarnation && report.Position <= r.reporter.reportedEnd
		return !isCurrent && history.Lacks(report)
	})
	if index < 0 {
		return report, false
	}
	return known[index], true
}
