package witness

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// Reporter sends this node's progress to its peers and to its witnesses, which are the
// owners of the next group that is not retired. Witnesses that keep running still have a
// report after this whole group is rolled back. Peers also use it to start anti-entropy.
type Reporter struct {
	groups      Groups
	reportedEnd storage.Position
	// witnessGroup received the last report.
	witnessGroup           topology.GroupID
	nextReport, nextRepeat time.Time
	// reportCount selects the recipients of each report, in round robin.
	reportCount int
}

// NewReporter returns a Reporter that has sent nothing.
func NewReporter(groups Groups) *Reporter { return &Reporter{groups: groups} }

// GetReportedEnd returns the position in the latest report.
func (r *Reporter) GetReportedEnd() storage.Position { return r.reportedEnd }

// StartInterval is true once per reportInterval.
func (r *Reporter) StartInterval() (isStarted bool) {
	h := r.groups.host
	if isStarted = h.IsDue(r.nextReport); isStarted {
		r.nextReport = h.Now.Add(reportInterval)
	}
	return isStarted
}

// SendReport sets the position of report, and sends it if that has changed or a repeat is due.
func (r *Reporter) SendReport(report *wire.Report) {
	h := r.groups.host
	witnessGroup, hasWitnesses := r.groups.getWitnessGroup()
	hasChanged := h.GetProgressEnd() != r.reportedEnd || witnessGroup != r.witnessGroup
	if !hasChanged && !h.IsDue(r.nextRepeat) {
		return
	}
	r.reportedEnd, r.nextRepeat = h.GetProgressEnd(), h.Now.Add(repeatInterval)
	r.witnessGroup, report.End.Position = witnessGroup, r.reportedEnd
	r.reportCount++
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
		h.SendWhenDurable(h.GetOwner(h.Group, (h.Slot+1+(r.reportCount+offset)%(replicas-1))%replicas), report)
	}
	for offset := range witnessCount {
		h.SendWhenDurable(h.GetOwner(witnessGroup, (r.reportCount+replicas-offset)%replicas), report)
	}
	if group, exists := r.groups.getSpareWitnessGroup(); exists {
		h.SendWhenDurable(h.GetOwner(group, r.reportCount%replicas), report)
	}
}
