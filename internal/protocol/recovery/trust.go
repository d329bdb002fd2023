package recovery

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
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
		r.run.query.AddFirstStartStatement()
	case r.run.unlistedWitness != nil && r.disk.JudgeAnchor() == quorum.Unvouched:
		return errors.New(r.run.describeUnlistedReport())
	case !r.disk.IsNew():
		r.disk.markVouched()
	}
	return nil
}

// markStale stores that the disk is known stale, and makes an active node recover.
func (r *Recovery) markStale(cause string, attributes ...any) {
	s := &r.disk.state
	r.host.Logger.Warn("the disk is stale: "+cause, append(attributes, "disk", s.Progress)...)
	r.disk.markStale()
	if !s.Recovering {
		r.restartRecovery()
		return
	}
	r.incarnation.endEarlyVotes()
	if r.run.followsDisruption {
		// The signal may have come after the resumed process had reused positions.
		r.records.ForgetBoots(1)
	}
	r.disk.saveStateBeforeRequests()
}

// markReplaced must precede this node's next fence, which would hide the one that has revealed the other disk.
func (r *Recovery) markReplaced(cause string, attributes ...any) {
	if r.disk.state.IsReplaced {
		return
	}
	if r.disk.markReplaced() {
		defer r.startAttempt() // The attempt has joined fences.
	}
	r.markStale(cause, attributes...)
}

// checkLastIncarnation marks an unvouched disk whose last incarnation has run in isolation. A real one has fenced a majority.
func (r *Recovery) checkLastIncarnation() {
	if r.run.peers.GetUnawarePeers(r.GetProgress().Incarnation).Count() >= r.host.Layout.Majority() && r.disk.JudgeAnchor() == quorum.Unvouched {
		r.markReplaced("its last incarnation is unknown to an active majority")
	}
}

// checkReports marks the disk if a report shows that it lacks writes, or that it lacked them while it was trusted.
func (r *Recovery) checkReports() {
	h, s := r.host, &r.disk.state
	switch {
	case s.KnownStale:
	case s.Recovering:
		if report, isUnknown := r.incarnation.findUnknownReport(); isUnknown {
			if r.disk.IsNew() {
				r.disk.markReplaced()
			}
			r.markStale("it is behind a report", "report", report)
		}
	case h.Active && r.reports.HasLostReport(h.Slot, r.incarnation.number, r.incarnation.getHistory()):
		r.markStale("a late report shows that it was behind at its last recovery", "start", r.incarnation.base)
	}
}

// checkRegistryLog marks the disk if the registry log shows that the node has run on another one.
func (r *Recovery) checkRegistryLog() {
	if r.disk.hasMissedRestore() && !r.disk.IsNew() {
		r.markReplaced("its group was restored without it")
	} else if r.host.IsForeignFirstStart(r.disk.state.FirstStartID) && !r.disk.IsNew() {
		r.markReplaced("its group had started before, on other disks")
	} else if r.disk.isReinstalled() {
		r.markReplaced("its registry log is empty, unlike that of a node beyond its address book")
	}
}
