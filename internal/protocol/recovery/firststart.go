package recovery

import (
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// hasLoggedHistory reports whether this node's registry log shows that the disks of group may have had content.
func (r *Recovery) hasLoggedHistory(group topology.GroupID) bool {
	state := r.host.Registry
	return state.Groups.GetUsage(group).EpochCount > 0 || group == topology.RegistryGroup && state.Size() > 0
}

// hasHistory reports whether any log that the recovery has heard of refutes a first start.
func (r *Recovery) hasHistory() bool { return r.run.hasHistory || r.hasLoggedHistory(r.host.Group) }

// isOwnerNew reports whether this node, or a recovering peer that has answered the attempt, has a disk that was never active.
func (r *Recovery) isOwnerNew(slot int) bool {
	if slot == r.host.Slot {
		return r.isDiskNew()
	}
	return r.run.reservations[slot].Base.Incarnation == 0
}

// checkFirstStart vouches for a new disk if its group had nothing to lose. Every owner must
// answer, because any one may have the only log that says otherwise, or the only fence of an earlier disk.
func (r *Recovery) checkFirstStart() {
	if r.getTrust() != quorum.New || r.hasHistory() || r.getReserved() != r.getOtherOwners() {
		return
	}
	if _, isMissing := r.findMissingFirstStartGroup(); !isMissing {
		r.isVouched = true
	}
}

// needsResumeForFirstStart reports whether a group with some new disks needs its unvouched ones too, once its first start is
// confirmed. It must ask before that, because the group that confirms it may wait for this one's answers in turn.
func (r *Recovery) needsResumeForFirstStart() bool {
	if r.hasHistory() || r.getReserved() != r.getOtherOwners() || r.selectByTrust(quorum.Unvouched) == 0 {
		return false
	}
	return (r.selectByTrust(quorum.Trusted)|r.selectByTrust(quorum.New)).Count() < r.host.Layout.Majority() && !r.isLossFatal(r.findLoss())
}

// listFirstStartGroups returns the other groups whose logs a first start must ask.
func (r *Recovery) listFirstStartGroups() []topology.GroupID {
	h, book := r.host, r.log.Members.GetAddressBook()
	if h.Group != topology.RegistryGroup {
		witnessGroup, _ := r.getWitnessGroup()
		return []topology.GroupID{topology.RegistryGroup, witnessGroup}
	}
	// An empty log has no added group, so the registry group takes the next and the last one from the address book.
	next, last := r.findNextGroup(), topology.GroupID(book.CountGroups(h.Layout)-1)
	if next > last {
		return nil
	}
	for book.IsRetired(h.Layout, last) {
		last--
	}
	return []topology.GroupID{next, last}
}

// findMissingFirstStartGroup returns a group of which neither a majority has answered from intact disks, nor all
// owners, most of them from intact or new disks. Any other disk may be a backup from before the first epoch.
func (r *Recovery) findMissingFirstStartGroup() (group topology.GroupID, isMissing bool) {
	layout, a := r.host.Layout, &r.run
	for _, group := range r.listFirstStartGroups() {
		answers := a.witnesses[group]
		isNewMesh := answers.all.Count() == layout.Replicas && (answers.intact|answers.unused).Count() >= layout.Majority()
		if !a.hasFirstStartStatement && answers.intact.Count() < layout.Majority() && !isNewMesh {
			return group, true
		}
	}
	return 0, false
}
