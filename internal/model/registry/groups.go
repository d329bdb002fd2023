package registry

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// GroupUsage counts the epochs that have a stripe on one group.
type GroupUsage struct {
	// EpochCount includes every epoch that was ever registered.
	EpochCount uint32
	// UnprunedEpochCount leaves out those whose prune of all rounds is stored.
	UnprunedEpochCount uint32
	// OpenEpochCount leaves out those that are entirely sealed. It is the group's load.
	OpenEpochCount uint32
}

type group struct {
	usage                      GroupUsage
	isDrained                  bool
	restoreID, storedRestoreID uint64
	// firstStartID is ReservedFirstStartID unless isBound.
	firstStartID FirstStartID
	isBound      bool
}

// GroupTable has the load, the drain, the binding and the restores of each group.
type GroupTable struct{ groups []group }

// IsDrained reports whether the group gets no stripes of new epochs.
func (t *GroupTable) IsDrained(id topology.GroupID) bool { return t.getGroup(id).isDrained }

// GetRestoreID returns the ID of the group's last restore, or 0.
func (t *GroupTable) GetRestoreID(id topology.GroupID) uint64 { return t.getGroup(id).restoreID }

// GetUsage returns how many epochs have a stripe on the group.
func (t *GroupTable) GetUsage(id topology.GroupID) GroupUsage { return t.getGroup(id).usage }

// getGroup returns the zero group for an ID that the log has not added yet.
func (t *GroupTable) getGroup(id topology.GroupID) group {
	if int(id) >= len(t.groups) {
		return group{}
	}
	return t.groups[id]
}

// GetHighestRestoreID returns the highest ID among all groups' restores, or 0.
func (t *GroupTable) GetHighestRestoreID() (id uint64) {
	for index := range t.groups {
		id = max(id, t.groups[index].restoreID)
	}
	return id
}

// extend adds groups until there are groupCount, drains those in drains, and reports whether it did either.
func (t *GroupTable) extend(groupCount int, drains []topology.GroupID) (isChanged bool) {
	addedCount := max(groupCount-len(t.groups), 0)
	t.groups = append(t.groups, make([]group, addedCount)...)
	for _, id := range drains {
		t.groups[id].isDrained = true
	}
	return addedCount+len(drains) > 0
}

// logRestore reports whether restore is the latest of its group.
func (t *GroupTable) logRestore(restore Restore) (isNew bool) {
	restored := &t.groups[restore.Group]
	isNew, restored.restoreID = restore.ID > restored.restoreID, max(restored.restoreID, restore.ID)
	if isNew {
		restored.firstStartID, restored.isBound = ReservedFirstStartID, true
	}
	return isNew
}

func (t *GroupTable) storeRestore(restore Restore) {
	restored := &t.groups[restore.Group]
	restored.storedRestoreID = max(restored.storedRestoreID, restore.ID)
}

// visitUsages calls visit with the usage of each group in stripes.
func (t *GroupTable) visitUsages(stripes groupSet, visit func(*GroupUsage)) {
	for _, id := range stripes.listGroups() {
		visit(&t.groups[id].usage)
	}
}

// placeStripes assigns an epoch to the stripeCount least-loaded undrained groups,
// or to all of them if there are fewer. Stored data depends on this function.
//
// A hash of the epoch and the group breaks ties. Breaking them by group ID would
// cycle through a few fixed sets, in which two busy committees that share one
// group share all (journal/decisions/lineage.md).
func (t *GroupTable) placeStripes(epochID uint32, stripeCount int) topology.Stripes {
	// A rank orders by load (32 bits), then hash, then group ID (the low bits).
	const groupMask = MaxGroupCount - 1
	lowestRanks := make([]uint64, 0, DefaultStripeCount+1)
	for id := range t.groups {
		candidate := &t.groups[id]
		hash := mixBits(uint64(epochID)<<32|uint64(id)) >> 32
		rank := uint64(candidate.usage.OpenEpochCount)<<32 | hash&^groupMask | uint64(id)
		if candidate.isDrained || len(lowestRanks) == stripeCount && rank > lowestRanks[stripeCount-1] {
			continue
		}
		index, _ := slices.BinarySearch(lowestRanks, rank)
		lowestRanks = slices.Insert(lowestRanks, index, rank)
		lowestRanks = lowestRanks[:min(len(lowestRanks), stripeCount)]
	}
	stripes := make(topology.Stripes, len(lowestRanks))
	for index, rank := range lowestRanks {
		stripes[index] = topology.GroupID(rank & groupMask)
		usage := &t.groups[stripes[index]].usage
		usage.EpochCount++
		usage.UnprunedEpochCount++
		usage.OpenEpochCount++
	}
	slices.Sort(stripes)
	return stripes
}

// listUndrainedGroups returns the first limit of them.
func (t *GroupTable) listUndrainedGroups(limit int) topology.Stripes {
	var groups topology.Stripes
	for id := 0; id < len(t.groups) && len(groups) < limit; id++ {
		if !t.groups[id].isDrained {
			groups = append(groups, topology.GroupID(id))
		}
	}
	return groups
}

// GetPlacementVersion returns a value that increases whenever a key may have changed its group. Only the keys of compacted epochs do.
func (s *State) GetPlacementVersion() uint64 {
	version := s.compactedEpoch.Version
	for id := range s.Groups.groups {
		if version++; s.Groups.groups[id].isDrained {
			version++
		}
	}
	return version
}

// mixBits is the SplitMix64 finalizer.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
