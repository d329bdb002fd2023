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
}

// placeStripes assigns an epoch to the stripeCount least-loaded undrained groups,
// or to all of them if there are fewer. Stored data depends on this function.
//
// A hash of the epoch and the group breaks ties. Breaking them by group ID would
// cycle through a few fixed sets, in which two busy committees that share one
// group share all (journal/decisions/lineage.md).
func (s *State) placeStripes(epochID uint32, stripeCount int) topology.Stripes {
	// A rank orders by load (32 bits), then hash, then group ID (the low bits).
	const groupMask = MaxGroupCount - 1
	lowestRanks := make([]uint64, 0, DefaultStripeCount+1)
	for id := range s.groups {
		candidate := &s.groups[id]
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
		usage := &s.groups[stripes[index]].usage
		usage.EpochCount++
		usage.UnprunedEpochCount++
		usage.OpenEpochCount++
	}
	slices.Sort(stripes)
	return stripes
}

// listUndrainedGroups returns the first limit of them.
func (s *State) listUndrainedGroups(limit int) topology.Stripes {
	var groups topology.Stripes
	for id := 0; id < len(s.groups) && len(groups) < limit; id++ {
		if !s.groups[id].isDrained {
			groups = append(groups, topology.GroupID(id))
		}
	}
	return groups
}

// GetPlacementVersion returns a value that increases whenever a key may have changed its group. Only the keys of compacted epochs do.
func (s *State) GetPlacementVersion() uint64 {
	version := s.compactedEpoch.Version
	for id := range s.groups {
		if version++; s.groups[id].isDrained {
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
