package recovery

import (
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// IsNew reports whether no incarnation was ever active on the disk.
func (d *ownDisk) IsNew() bool { return d.state.Progress.Incarnation == 0 }

// IsStale reports whether the disk is known to lack writes that it may have acknowledged.
func (d *ownDisk) IsStale() bool { return d.state.KnownStale || d.records.HasLostRecords() }

// GetTrust returns how this node counts in its own recovery and in its peers'.
func (d *ownDisk) GetTrust() quorum.Trust {
	trust := d.JudgeAnchor()
	switch {
	case trust == quorum.Replaced:
	case d.records.HasLostRecords() || d.log.Entries.IsTailUnconfirmable():
		return quorum.Stale
	case trust == quorum.Trusted && d.log.Entries.HasWithheldTail():
		return quorum.Unvouched
	}
	return trust
}

// JudgeAnchor is GetTrust without regard to the records that a salvage has lost, and a peer may yet repair.
func (d *ownDisk) JudgeAnchor() quorum.Trust {
	switch s := &d.state; {
	case s.IsReplaced:
		return quorum.Replaced
	case s.KnownStale:
		return quorum.Stale
	case d.isVouched:
		return quorum.Trusted
	case d.IsNew():
		return quorum.New
	case s.NeedsStatement || !d.host.Machine.GetAnchor().IsDeclared:
		return quorum.Unvouched
	}
	return quorum.Trusted
}

// MayBeSilent reports whether this node must not count its own trusted disk. A pause may be a revert of the whole machine, with
// its declared journal, and the group has no owner to spare for that. Its trusted peers count it, so that all can pause at once.
func (d *ownDisk) MayBeSilent() bool {
	return d.state.WasPaused && !d.isVouched && !quorum.ToleratesSilentOwner(d.host.Layout) && d.host.Layout.Replicas > 2 && d.GetTrust() == quorum.Trusted
}

// HasAcceptedValue describes this node's Paxos register.
func (d *ownDisk) HasAcceptedValue() bool {
	register := d.log.Acceptor.GetState()
	return register.HasValue()
}

// HasUncheckedEntries is that of the registry log.
func (d *ownDisk) HasUncheckedEntries(trustedSize uint64) bool {
	return d.log.HasUncheckedEntries(trustedSize)
}

// isReinstalled reports whether the registry group may have taken itself for a new mesh, because it knows of no group to ask.
func (d *ownDisk) isReinstalled() bool {
	return d.log.IsBehindUnlistedNode() && d.host.Group == topology.RegistryGroup && d.state.RestoreID == 0
}

// GetReservations returns the highest incarnation that each owner is known to have claimed.
func (d *ownDisk) GetReservations() quorum.Vector { return d.state.Reserved }

// markVouched follows a statement, or the confirmation of a first start.
func (d *ownDisk) markVouched() { d.isVouched = true }

// withdrawVouching ends the effect of a declaration and of any statement. It must precede a write of the state.
func (d *ownDisk) withdrawVouching() { d.state.NeedsStatement, d.isVouched = true, false }

// checkDisruption reports whether the machine was paused or resumed since the last call. Nothing vouches for the disk then.
func (d *ownDisk) checkDisruption() (isDisrupted bool) {
	marker := d.host.Machine.GetDisruptionMarker()
	if isDisrupted = marker != d.disruptionMarker; isDisrupted {
		d.disruptionMarker, d.state.WasPaused = marker, true
		d.isVouched = false
	}
	return isDisrupted
}

// markStale must precede a write of the state.
func (d *ownDisk) markStale() { d.state.KnownStale = true }

// markReplaced must precede markStale. An unvouched disk also forgets its fences.
func (d *ownDisk) markReplaced() (hasForgottenFences bool) {
	if hasForgottenFences = d.JudgeAnchor() == quorum.Unvouched; hasForgottenFences {
		d.state.markRolledBack()
	}
	d.state.IsReplaced = true
	return hasForgottenFences
}

// markResumed stores that the disk is stale, and that its next incarnation must exceed highest.
func (d *ownDisk) markResumed(highest quorum.Incarnation) {
	d.state.KnownStale, d.state.Reserved[d.host.Slot] = true, highest
	d.saveState()
}
