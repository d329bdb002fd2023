package recovery

import (
	"fmt"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// ownDisk has the stored state, and all else that decides the trust in this node's disk. It implements peerset.Disk.
type ownDisk struct {
	host    *host.Host
	log     *registrylog.Log
	records Records
	state   state
	// disruptionMarker is the machine's at the start or at the last pause.
	disruptionMarker uint64
	// isVouched means that the disk needs no declaration: since its last pause, this process has
	// been active, has received a statement, or has found that its group starts for the first time. It outlasts a reopening of the store.
	isVouched bool
	// isAnchorReleased and isReleasingAnchor describe the call of Machine.ReleaseAnchor.
	isAnchorReleased, isReleasingAnchor bool
	// savedEnd is the end of the recovery's last write of its incarnation or of distrust. No request leaves before that is durable.
	savedEnd storage.Position
	// restoreID is the order that permits the running recovery to use stale disks.
	restoreID uint64
}

// attachRecords completes the disk. mayLackRecords is that of Recovery.Start.
func (d *ownDisk) attachRecords(records Records, mayLackRecords bool) {
	s := &d.state
	d.records = records
	if d.host.Err() != nil {
		return // The state may be incomplete, so it says nothing about the disk.
	}
	if s.KnownStale = s.KnownStale || mayLackRecords; s.KnownStale {
		// This disk's restore order may have been abandoned. If the group has used it, so has a disk that is not stale.
		s.RestoreID = 0
	}
}

func (d *ownDisk) saveState() { d.host.Put(stateKey, 0, &d.state) }

func (d *ownDisk) saveStateBeforeRequests() {
	d.saveState()
	d.savedEnd = d.host.Store.GetEnd()
}

func (d *ownDisk) maySendRequests() bool { return d.host.GetDurableEnd() >= d.savedEnd }

func (d *ownDisk) beginRecovery() {
	if s := &d.state; !s.Recovering {
		s.Recovering, s.Progress.Position = true, d.host.Store.GetEnd()
		d.records.BeginRecovery()
	}
	d.savedEnd, d.restoreID = 0, 0
}

// addStart stores an incarnation that the recovery has chosen.
func (d *ownDisk) addStart(incarnation quorum.Incarnation) {
	s := &d.state
	s.Reserved[d.host.Slot], s.Started = incarnation, appendStarted(s.Started, incarnation)
	d.records.SaveIncarnation(incarnation)
	d.saveStateBeforeRequests()
}

func appendStarted(started []quorum.Incarnation, incarnation quorum.Incarnation) []quorum.Incarnation {
	return append(started[max(0, len(started)-maxStartedCount+1):], incarnation)
}

// finishRecovery stores that incarnation is active, which ends all distrust.
func (d *ownDisk) finishRecovery(incarnation quorum.Incarnation, firstStartID registry.FirstStartID) {
	h, s := d.host, &d.state
	s.FirstStartID = firstStartID
	s.Fenced[h.Slot], s.Progress, s.Started = incarnation, wire.Progress{Incarnation: incarnation}, nil
	s.Recovering, s.distrust, s.WasDeclared = false, distrust{}, h.Machine.GetAnchor().IsDeclared
	d.isVouched, d.restoreID = true, 0
	d.saveState()
}

func (d *ownDisk) raiseReservation(slot int, incarnation quorum.Incarnation) {
	d.raiseIncarnation(&d.state.Reserved[slot], incarnation)
}

func (d *ownDisk) raiseFence(slot int, incarnation quorum.Incarnation) {
	d.raiseIncarnation(&d.state.Fenced[slot], incarnation)
}

// raiseIncarnation stores incarnation in a vector's element if it is higher.
func (d *ownDisk) raiseIncarnation(element *quorum.Incarnation, incarnation quorum.Incarnation) {
	if *element < incarnation {
		*element = incarnation
		d.saveState()
	}
}

func (d *ownDisk) joinGroupState(other *wire.GroupState) {
	s := &d.state
	before := s.GroupState
	s.Fenced.Join(&other.Fenced)
	s.Reserved.Join(&other.Reserved)
	s.RestoreID = max(s.RestoreID, other.RestoreID)
	if s.GroupState != before {
		d.saveState() // A later reply may acknowledge these values without raising them.
	}
}

// releaseAnchor reports whether only this start's journal is left. An earlier one would
// match an earlier data directory, which lacks what the node is about to acknowledge.
func (d *ownDisk) releaseAnchor() bool {
	h := d.host
	if !d.isReleasingAnchor {
		d.isReleasingAnchor = true
		var err error
		h.Environment.Offload(host.WorkDisk, func() { err = h.Machine.ReleaseAnchor() }, func() {
			if d.isAnchorReleased = err == nil; err != nil {
				h.Fail(fmt.Errorf("release the earlier anchor: %w", err))
			}
		})
	}
	return d.isAnchorReleased
}
