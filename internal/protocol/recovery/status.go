package recovery

import (
	"fmt"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/recovery/peerset"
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
		Trust: r.disk.GetTrust(), IsUpgrading: r.disk.state.IsUpgrading, IsVotingEarly: r.IsVotingEarly() && r.log.GetSplitView() == nil,
		Incarnation: r.incarnation.number, Boot: r.records.GetBoot(), KnownStale: r.disk.IsStale(), RestoreID: r.disk.state.RestoreID,
	}
	if r.disk.MayBeSilent() {
		status.Trust = quorum.Unvouched
	}
	switch {
	case r.log.GetSplitView() != nil:
		describe = func(r *Recovery) string { return "an operator, because of a " + r.log.GetSplitView().Error() }
	case !r.disk.state.Recovering && r.host.IsRestorePending():
		status.NeedsRestore = true
		describe = func(*Recovery) string { return "`qcmesh restore` to finish sealing the group's committee epochs" }
	case !r.disk.state.Recovering:
		status.NeedsRestore = r.log.IsEntryAmbiguous()
	case r.run.fencing.hasCopiedEnough() && r.run.acceptors.isVoteUnknown():
		status.NeedsResume = true
		describe = func(r *Recovery) string {
			return "`qcmesh resume`, because its peers have two values for one registry entry, and it may have lost its vote for either; " +
				"if this machine was rolled back or copied, run " + peerset.FormatRestoreCommand(r.host.Group) + " instead"
		}
	case r.run.fencing.isStarted:
		describe = func(r *Recovery) string { return r.run.fencing.describeCopy() }
	case r.run.needsRestore():
		status.NeedsRestore, describe = true, func(r *Recovery) string { return r.run.describeLoss() }
	case r.log.Entries.HasWithheldTail() && r.disk.JudgeAnchor() == quorum.Trusted:
		describe = func(*Recovery) string {
			return "the owners of group 0, or a node with the same registry entries: an earlier release wrote the last ones, and a restore may have abandoned them; keep this disk"
		}
	case r.run.needsCommonID():
		status.NeedsRestore = true
		describe = func(r *Recovery) string {
			return peerset.FormatRestoreCommand(r.host.Group) + ": the disks are from different first starts, or a restore has reached only some of them"
		}
	case !r.run.needsResume() && !r.run.distrustsPeers():
		describe = func(r *Recovery) string { return r.run.describeWait(r.addressCheck.describeAddress()) }
	case r.run.unlistedWitness != nil:
		status.NeedsRestore = true
		describe = func(r *Recovery) string {
			return peerset.FormatRestoreCommand(r.host.Group) + ": " + r.run.describeUnlistedReport()
		}
	default:
		status.NeedsResume, describe = true, func(r *Recovery) string { return r.run.describeChoice() }
	}
	return status, describe
}

// needsCommonID reports whether only a restore can give enough owners one first-start ID.
func (a *run) needsCommonID() bool {
	return a.host.IsDue(a.startTime.Add(coldStartTimeout)) && a.query.HasHistory() &&
		a.peers.GetReserved() == a.host.GetOtherOwners() && a.peers.HasTooManyIDs() && !a.needsResume()
}

// needsResume is false until the active peers have had time to answer.
func (a *run) needsResume() bool {
	h, reserved := a.host, a.peers.GetReserved()
	if !h.IsDue(a.startTime.Add(coldStartTimeout)) || a.disk.HasRestoreOrder() {
		return false
	}
	if _, isFound := a.peers.FindFirstStartID(reserved, quorum.Trusted); !isFound {
		return a.peers.NeedsResumeForFirstStart()
	}
	return !a.peers.CanRecoverFrom(a.peers.GetCopyable()) ||
		a.peers.IsColdStart() && a.disk.JudgeAnchor() == quorum.Unvouched && a.peers.HasUncheckedEntries(reserved)
}

func (a *run) describeChoice() string {
	return "`qcmesh resume` or `qcmesh restore`: nothing shows that the disks are current; " +
		"run `qcmesh resume` if no machine was rolled back or copied, as after a power loss, a pause or an upgrade, and otherwise " + peerset.FormatRestoreCommand(a.host.Group)
}

func (a *run) describeUnlistedReport() string {
	return fmt.Sprintf("%s, which the address book lacks, has a later report from this node, so the machine was rolled back; "+
		"if %[1]s is from a rehearsal instead, stop it and restart this node", *a.unlistedWitness)
}

func (a *run) describeLoss() string {
	text := fmt.Sprintf("`qcmesh restore`: the disks of %s are new or known to be stale, so acknowledged records may be lost, and `qcmesh resume` cannot help; "+
		"if those nodes' latest data and anchor directories still exist, start the nodes on them instead", a.host.ListOwners(a.host.Group, a.peers.FindLoss().GetStale()))
	if missing := a.peers.GetUnanswered(); missing != 0 {
		text += "; a restore needs every owner (no answer from " + a.host.ListOwners(a.host.Group, missing) + ")"
	}
	return text
}

// describeWait says what a recovery waits for if that is no command. addressAdvice follows a list of missing answers.
func (a *run) describeWait(addressAdvice string) string {
	h, reserved := a.host, a.peers.GetReserved()
	missing, isSufficient := a.host.GetOtherOwners()&^reserved, a.peers.CanRecoverFrom(reserved)
	isFirstStart := a.disk.GetTrust() == quorum.New && !a.query.HasHistory()
	group, lacksGroup := a.query.FindMissingFirstStartGroup()
	switch {
	case a.disk.isReinstalled():
		return "`qcmesh restore --all`: nodes beyond the address book have a registry log, and this node has none"
	case isSufficient && a.peers.HasUncheckedEntries(reserved):
		return "its peers to learn the last entries of its registry log from group 0"
	case isSufficient:
		return "the last answers of its peers and witnesses"
	case a.peers.GetResumedPeers() != 0:
		return a.host.ListOwners(h.Group, a.peers.GetResumedPeers()) + " to recover, because their latest reports are ahead of them"
	case missing != 0 && (isFirstStart || a.disk.HasRestoreOrder() || a.peers.HasTooManyIDs()):
		return fmt.Sprintf("an answer from every owner, which a first start or a restore needs (%s)%s", a.peers.DescribeUncounted(missing), addressAdvice)
	case missing != 0:
		return fmt.Sprintf("%d trusted owners (%d found; %s)%s",
			h.Layout.Majority(), a.peers.CountOwners(reserved, quorum.Unvouched).TrustedCount, a.peers.DescribeUncounted(missing), addressAdvice)
	case isFirstStart && lacksGroup:
		return fmt.Sprintf("answers from group %d, to show that this is a first start (none from a trusted or new disk of %s); %s",
			group, a.host.ListOwners(group, a.query.GetUncounted(group)), firstStartAdvice)
	case a.peers.SelectByTrust(quorum.New) != 0 && !a.query.HasHistory():
		return fmt.Sprintf("other groups to confirm a first start to %s; %s", a.host.ListOwners(h.Group, a.peers.SelectByTrust(quorum.New)), firstStartAdvice)
	}
	return "its peers to check their disks"
}
