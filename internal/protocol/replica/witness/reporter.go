// Package witness keeps each node's progress at other nodes, where a rollback of its disk cannot
// reach it. A Reporter sends the progress, a Server stores and returns it, and a Survey collects it
// for a recovery. A node's witnesses are the owners of the next group that is not retired.
package witness

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// Reporter sends this node's progress to its peers and to its witnesses. Witnesses still have a
// report after this whole group is restored from a backup. Peers also use it to start anti-entropy.
type Reporter struct {
	host           *host.Host
	getAddressBook func() *topology.AddressBook
	boot           wire.BootID

	reportedEnd storage.Position
	// witnessGroup received the last report.
	witnessGroup           topology.GroupID
	nextReport, nextRepeat time.Time
	// reportCount selects the recipients of each report, in round robin.
	reportCount int
}

// NewReporter returns the Reporter of the start boot.
func NewReporter(h *host.Host, getAddressBook func() *topology.AddressBook, boot wire.BootID) *Reporter {
	return &Reporter{host: h, getAddressBook: getAddressBook, boot: boot}
}

// GetWitnessGroup returns the group that receives the reports. In a mesh of one group, that is the
// node's own, and exists is false.
func (r *Reporter) GetWitnessGroup() (group topology.GroupID, exists bool) {
	group = r.getAddressBook().FindNextGroup(r.host.GetLayout(), r.host.GetGroup())
	if int(group) >= r.host.GetGroupCount() {
		group = 0
	}
	return group, group != r.host.GetGroup()
}

// GetReportedEnd returns the position in the last report.
func (r *Reporter) GetReportedEnd() storage.Position { return r.reportedEnd }

// StartInterval reports whether the next reportInterval begins now.
func (r *Reporter) StartInterval() bool {
	if !r.host.IsDue(r.nextReport) {
		return false
	}
	r.nextReport = r.host.Now().Add(reportInterval)
	return true
}

// SendReport reports an active node's progress if it has changed, or if a repeat is due. Call it
// at most once per interval. isComplete says whether the node's recovery has ended.
func (r *Reporter) SendReport(isComplete bool) {
	h := r.host
	witnessGroup, hasWitnesses := r.GetWitnessGroup()
	hasChanged := h.GetProgressEnd() != r.reportedEnd || witnessGroup != r.witnessGroup
	if !h.IsActive() || !hasChanged && !h.IsDue(r.nextRepeat) {
		return
	}
	r.reportedEnd, r.nextRepeat = h.GetProgressEnd(), h.Now().Add(repeatInterval)
	r.witnessGroup = witnessGroup
	r.reportCount++
	report := &wire.Report{Incarnation: h.GetVector()[h.GetSlot()], End: wire.Cursor{Boot: r.boot, Position: r.reportedEnd}, IsComplete: isComplete}
	// A cold start queries a majority of the witnesses, so each changed report goes to a
	// majority of them. In a mesh of one group, which has no witnesses, it goes to every peer.
	replicas, peerCount, witnessCount := h.GetLayout().Replicas, 1, 1
	switch {
	case !hasWitnesses && hasChanged:
		peerCount, witnessCount = replicas, 0
	case !hasWitnesses:
		witnessCount = 0
	case hasChanged:
		witnessCount = h.GetLayout().Majority()
	}
	for offset := range min(peerCount, replicas-1) {
		h.SendWhenDurable(h.GetOwner(h.GetGroup(), (h.GetSlot()+1+(r.reportCount+offset)%(replicas-1))%replicas), report)
	}
	for offset := range witnessCount {
		h.SendWhenDurable(h.GetOwner(witnessGroup, (r.reportCount+replicas-offset)%replicas), report)
	}
}
