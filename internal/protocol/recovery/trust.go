package recovery

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// Resume takes the authority's registry.ResumeStatement for this process. It lasts until the process stops or pauses.
func (r *Recovery) Resume(signed authority.Signed) error {
	h := r.host
	var statement registry.ResumeStatement
	if _, err := h.Genesis.Anchor.OpenCurrent(r.log.Members.GetAuthorityChain(), signed, &statement); err != nil {
		return err
	}
	if statement.Group != h.Group || !slices.Contains(statement.BootIDs, uint64(r.records.GetBoot())) {
		return fmt.Errorf("the statement is for group %d and boot IDs %v, but this node has group %d and boot ID %d",
			statement.Group, statement.BootIDs, h.Group, r.records.GetBoot())
	}
	switch {
	case statement.IsFirstStart:
		r.run.hasFirstStartStatement = true
	case r.run.unlistedWitness != nil && r.judgeAnchor() == quorum.Unvouched:
		return errors.New(r.describeUnlistedReport())
	case !r.isDiskNew():
		r.isVouched = true
	}
	return nil
}

// isDiskNew reports whether no incarnation was ever active on the disk.
func (r *Recovery) isDiskNew() bool { return r.state.Progress.Incarnation == 0 }

// isDiskStale reports whether the disk is known to lack writes that it may have acknowledged.
func (r *Recovery) isDiskStale() bool { return r.state.KnownStale || r.records.HasLostRecords() }

// getTrust returns how this node counts in its own recovery and in its peers'.
func (r *Recovery) getTrust() quorum.Trust {
	trust := r.judgeAnchor()
	switch {
	case trust == quorum.Replaced:
	case r.records.HasLostRecords() || r.log.Entries.IsTailUnconfirmable():
		return quorum.Stale
	case trust == quorum.Trusted && r.log.Entries.HasWithheldTail():
		return quorum.Unvouched
	}
	return trust
}

// judgeAnchor is getTrust without regard to the records that a salvage has lost, and a peer may yet repair.
func (r *Recovery) judgeAnchor() quorum.Trust {
	switch s := &r.state; {
	case s.IsReplaced:
		return quorum.Replaced
	case s.KnownStale:
		return quorum.Stale
	case r.isVouched:
		return quorum.Trusted
	case r.isDiskNew():
		return quorum.New
	case s.NeedsStatement || !r.host.Machine.GetAnchor().IsDeclared:
		return quorum.Unvouched
	}
	return quorum.Trusted
}

// judgeOwner returns the trust in this node, or in a peer that has answered the attempt. A peer may not have seen a fence or a report yet.
func (r *Recovery) judgeOwner(slot int) quorum.Trust {
	if slot == r.host.Slot {
		return r.getTrust()
	}
	owner := &r.run.reservations[slot].OwnerState
	switch {
	case !owner.Active && isForeignFence(r.state.Fenced[slot], owner.Base, owner.Started):
		return quorum.Replaced
	case !r.witness.hasLostReport(slot, owner.Incarnation, owner.DiskHistory):
		return owner.Trust
	case owner.Trust == quorum.New || owner.Trust == quorum.Replaced:
		return quorum.Replaced
	}
	return quorum.Stale
}

// isForeignFence reports whether fence is of an incarnation that another disk has started since this one was active at progress.
func isForeignFence(fence quorum.Incarnation, progress wire.Progress, started []quorum.Incarnation) bool {
	return fence > progress.Incarnation && !slices.Contains(started, fence)
}

func appendStarted(started []quorum.Incarnation, incarnation quorum.Incarnation) []quorum.Incarnation {
	return append(started[max(0, len(started)-maxStartedCount+1):], incarnation)
}

// markStale stores that the disk is known stale, and makes an active node recover.
func (r *Recovery) markStale(cause string, attributes ...any) {
	s := &r.state
	r.host.Logger.Warn("the disk is stale: "+cause, append(attributes, "disk", s.Progress)...)
	s.KnownStale = true
	if !s.Recovering {
		r.restartRecovery()
		return
	}
	r.endEarlyVotes()
	if r.run.followsDisruption {
		// The signal may have come after the resumed process had reused positions.
		r.records.ForgetBoots(1)
	}
	r.saveStateBeforeRequests()
}

// markReplaced must precede this node's next fence, which would hide the one that has revealed the other disk.
func (r *Recovery) markReplaced(cause string, attributes ...any) {
	s := &r.state
	if s.IsReplaced {
		return
	}
	if r.judgeAnchor() == quorum.Unvouched {
		s.markRolledBack()
		defer r.startAttempt() // The attempt has joined fences.
	}
	s.IsReplaced = true
	r.markStale(cause, attributes...)
}

// checkLastIncarnation marks an unvouched disk whose last incarnation has run in isolation. A real one has fenced a majority.
func (r *Recovery) checkLastIncarnation() {
	h, reservations := r.host, &r.run.reservations
	unaware := r.selectAnswered(func(slot int) bool {
		return reservations[slot].Active && reservations[slot].State.Fenced[h.Slot] < r.state.Progress.Incarnation
	})
	if unaware.Count() >= h.Layout.Majority() && r.judgeAnchor() == quorum.Unvouched {
		r.markReplaced("its last incarnation is unknown to an active majority")
	}
}

// checkReports marks the disk if a report shows that it lacks writes, or that it lacked them while it was trusted.
func (r *Recovery) checkReports() {
	h, s := r.host, &r.state
	switch {
	case s.KnownStale:
	case s.Recovering:
		if report, isUnknown := r.findUnknownReport(); isUnknown {
			s.IsReplaced = r.isDiskNew()
			r.markStale("it is behind a report", "report", report)
		}
	case h.Active && r.witness.hasLostReport(h.Slot, r.run.incarnation, r.getHistory()):
		r.markStale("a late report shows that it was behind at its last recovery", "start", r.base)
	}
}

// checkRegistryLog marks the disk if the registry log shows that the node has run on another one.
func (r *Recovery) checkRegistryLog() {
	if r.hasMissedRestore() && !r.isDiskNew() {
		r.markReplaced("its group was restored without it")
	} else if r.isReinstalled() {
		r.markReplaced("its registry log is empty, unlike that of a node beyond its address book")
	}
}

// isReinstalled reports whether the registry group may have taken itself for a new mesh, because it knows of no group to ask.
func (r *Recovery) isReinstalled() bool {
	return r.log.IsBehindUnlistedNode() && r.host.Group == topology.RegistryGroup && r.state.RestoreID == 0
}
