package recovery

import (
	"fmt"
	"strings"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// firstStartAdvice is for a group whose own disks need no command, or that no statement would help.
const firstStartAdvice = "start the other groups, and run `qcmesh resume` or `qcmesh restore` for those for which `qcmesh status` asks; " +
	"if all run and none asks, run `qcmesh restore --all`"

// Status describes a recovery to operators.
type Status struct {
	// WaitingFor is empty if the node is serving.
	WaitingFor string
	// NeedsRestore is set if the node waits for `qcmesh restore` to begin or finish. A serving node sets it if its registry log can take no entry.
	NeedsRestore bool
	// NeedsResume is set if a registry.ResumeStatement for the owners that run would end the recovery, or leave only a first start.
	NeedsResume bool
	// IsUpgrading is set from the first start on a store of an earlier release until the node is active.
	IsUpgrading bool
	// IsVotingEarly is set if the node votes although it waits.
	IsVotingEarly bool
	// Trust is quorum.Trusted in an active node.
	Trust       quorum.Trust
	Incarnation quorum.Incarnation
	Boot        wire.BootID
	KnownStale  bool
	RestoreID   uint64
}

// GetStatus returns the current status.
func (r *Recovery) GetStatus() Status {
	status, describe := r.buildStatus()
	if describe != nil {
		status.WaitingFor = describe(r)
	}
	if status.IsVotingEarly {
		status.WaitingFor += "; it already votes, but its disk is incomplete"
	}
	return status
}

// GetBriefStatus is GetStatus without WaitingFor, which takes most of the time.
func (r *Recovery) GetBriefStatus() Status {
	status, _ := r.buildStatus()
	return status
}

// buildStatus also returns the function that gives WaitingFor, or nil if the node is serving.
func (r *Recovery) buildStatus() (status Status, describe func(*Recovery) string) {
	status = Status{
		Trust: r.getTrust(), IsUpgrading: r.state.IsUpgrading, IsVotingEarly: r.IsVotingEarly() && r.log.GetSplitView() == nil,
		Incarnation: r.run.incarnation, Boot: r.records.GetBoot(), KnownStale: r.isDiskStale(), RestoreID: r.state.RestoreID,
	}
	switch {
	case r.log.GetSplitView() != nil:
		describe = func(r *Recovery) string { return "an operator, because of a " + r.log.GetSplitView().Error() }
	case !r.state.Recovering && r.host.IsRestorePending():
		status.NeedsRestore = true
		describe = func(*Recovery) string { return "`qcmesh restore` to finish sealing the group's committee epochs" }
	case !r.state.Recovering:
		status.NeedsRestore = r.log.IsEntryAmbiguous()
	case r.run.isFencing && r.hasCopiedEnough() && r.isVoteUnknown():
		status.NeedsResume = true
		describe = func(r *Recovery) string {
			return "`qcmesh resume`, because its peers have two values for one registry entry, and it may have lost its vote for either; " +
				"if this machine was rolled back or copied, run " + r.formatRestoreCommand() + " instead"
		}
	case r.run.isFencing:
		describe = (*Recovery).describeCopy
	case r.needsRestore():
		status.NeedsRestore, describe = true, (*Recovery).describeLoss
	case r.log.Entries.HasWithheldTail() && r.judgeAnchor() == quorum.Trusted:
		describe = func(*Recovery) string {
			return "the owners of group 0, or a node with the same registry entries: an earlier release wrote the last ones, and a restore may have abandoned them; keep this disk"
		}
	case !r.needsResume():
		describe = (*Recovery).describeWait
	case r.run.unlistedWitness != nil:
		status.NeedsRestore = true
		describe = func(r *Recovery) string { return r.formatRestoreCommand() + ": " + r.describeUnlistedReport() }
	default:
		status.NeedsResume, describe = true, (*Recovery).describeChoice
	}
	return status, describe
}

// needsResume is false until the active peers have had time to answer.
func (r *Recovery) needsResume() bool {
	h, a, reserved := r.host, &r.run, r.getReserved()
	if !h.IsDue(a.startTime.Add(coldStartTimeout)) || a.restoreID != 0 {
		return false
	}
	if !r.countOwners(reserved, quorum.Trusted).IsSufficient(h.Layout) {
		return r.needsResumeForFirstStart()
	}
	return !r.canRecoverFrom(reserved&^r.getUncopyable()) ||
		a.isColdStart && r.judgeAnchor() == quorum.Unvouched && r.hasUncheckedEntries(reserved)
}

func (r *Recovery) describeCopy() string {
	text := "records from " + r.listOwners(r.host.Group, r.run.peers&^r.getCopied())
	if importedSize, totalSize := r.records.GetRefillProgress(); totalSize > 0 {
		text += fmt.Sprintf(" (imported %d%% of %d MB)", 100*importedSize/totalSize, totalSize/1e6)
	}
	return text
}

func (r *Recovery) describeChoice() string {
	return "`qcmesh resume` or `qcmesh restore`: nothing shows that the disks are current; " +
		"run `qcmesh resume` if no machine was rolled back or copied, as after a power loss, a pause or an upgrade, and otherwise " + r.formatRestoreCommand()
}

func (r *Recovery) describeUnlistedReport() string {
	return fmt.Sprintf("%s, which the address book lacks, has a later report from this node, so the machine was rolled back; "+
		"if %[1]s is from a rehearsal instead, stop it and restart this node", *r.run.unlistedWitness)
}

func (r *Recovery) formatRestoreCommand() string {
	return fmt.Sprintf("`qcmesh restore --group %d`", r.host.Group)
}

func (r *Recovery) describeLoss() string {
	text := fmt.Sprintf("`qcmesh restore`: the disks of %s are new or known to be stale, so acknowledged records may be lost, and `qcmesh resume` cannot help; "+
		"if those nodes' latest data and anchor directories still exist, start the nodes on them instead", r.listOwners(r.host.Group, r.findLoss().stale))
	if missing := r.getUnanswered(); missing != 0 {
		text += "; a restore needs every owner (no answer from " + r.listOwners(r.host.Group, missing) + ")"
	}
	return text
}

// getUnanswered returns the peers that have not replied to the attempt.
func (r *Recovery) getUnanswered() quorum.Slots {
	return r.getOtherOwners() &^ r.selectAnswered(func(int) bool { return true }) &^ r.run.abandoned
}

// describeUncounted says why no reservation of peers counts.
func (r *Recovery) describeUncounted(peers quorum.Slots) string {
	h, a := r.host, &r.run
	var causes []string
	for _, cause := range []struct {
		slots  quorum.Slots
		format string
	}{
		{r.getUnanswered(), "no answer from %s"},
		{r.selectAnswered(func(int) bool { return true }), "this node knows later incarnations of %s: " +
			"if its machine is from a rehearsal, start it with empty directories; if theirs were rolled back, put their latest data back, or run " + r.formatRestoreCommand()},
		{a.laterRestored, "the registry log of %s has a restore that this node takes only from a trusted disk: " +
			"run `qcmesh resume` or `qcmesh restore` if `qcmesh status` asks for it"},
		{a.abandoned, "the registry log of %s has forked before this node's last restore: " +
			"start with empty directories whichever side is from a rehearsal or has missed that restore"},
	} {
		if selected := peers & cause.slots; selected != 0 {
			causes, peers = append(causes, fmt.Sprintf(cause.format, r.listOwners(h.Group, selected))), peers&^selected
		}
	}
	return strings.Join(causes, "; ")
}

// describeWait says what a recovery waits for if that is no command.
func (r *Recovery) describeWait() string {
	h, reserved := r.host, r.getReserved()
	missing, isSufficient := r.getOtherOwners()&^reserved, r.canRecoverFrom(reserved)
	isFirstStart := r.getTrust() == quorum.New && !r.hasHistory()
	group, lacksGroup := r.findMissingFirstStartGroup()
	switch {
	case r.isReinstalled():
		return "`qcmesh restore --all`: nodes beyond the address book have a registry log, and this node has none"
	case isSufficient && r.hasUncheckedEntries(reserved):
		return "its peers to learn the last entries of its registry log from group 0"
	case isSufficient:
		return "the last answers of its peers and witnesses"
	case r.getResumedPeers() != 0:
		return r.listOwners(h.Group, r.getResumedPeers()) + " to recover, because their latest reports are ahead of them"
	case missing != 0 && (isFirstStart || r.run.restoreID != 0):
		return fmt.Sprintf("an answer from every owner, which a first start or a restore needs (%s)%s", r.describeUncounted(missing), r.describeAddress())
	case missing != 0:
		return fmt.Sprintf("%d trusted owners (%d found; %s)%s",
			h.Layout.Majority(), r.countOwners(reserved, quorum.Unvouched).TrustedCount, r.describeUncounted(missing), r.describeAddress())
	case isFirstStart && lacksGroup:
		answers := r.run.witnesses[group]
		uncounted := (bitset.Only(h.Layout.Replicas) - 1) &^ answers.intact &^ answers.unused
		return fmt.Sprintf("answers from group %d, to show that this is a first start (none from a trusted or new disk of %s); %s",
			group, r.listOwners(group, uncounted), firstStartAdvice)
	case r.selectByTrust(quorum.New) != 0 && !r.hasHistory():
		return fmt.Sprintf("other groups to confirm a first start to %s; %s", r.listOwners(h.Group, r.selectByTrust(quorum.New)), firstStartAdvice)
	}
	return "its peers to check their disks"
}

func (r *Recovery) listOwners(group topology.GroupID, slots quorum.Slots) string {
	var names []string
	for slot := range r.host.Layout.Replicas {
		if slots.Has(slot) {
			names = append(names, r.host.Layout.Owner(group, slot).String())
		}
	}
	return strings.Join(names, ", ")
}
