package retention

import (
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// SupersededEpoch is an unpruned epoch whose committee has one with a higher number.
type SupersededEpoch struct {
	registry.EpochName
	// SupersededAt is the time of the first acceptance in such an epoch, or the current time
	// if there is none. It is for display, and no decision uses it.
	SupersededAt time.Time `json:"supersededAt"`

	id uint32
}

// epochSequence is the unpruned epochs of one committee, by ascending number. Each supersedes those before it.
type epochSequence []SupersededEpoch

// listEpochSequences returns those with at least two epochs, ordered by committee. A sequence ends at
// its committee's highest epoch that is not entirely sealed, so a sealed mistake supersedes no open epoch.
func listEpochSequences(state *registry.State) []epochSequence {
	var unpruned []SupersededEpoch
	for id, placement := range state.GetPlacements(0) {
		unpruned = append(unpruned, SupersededEpoch{EpochName: registry.EpochName{Committee: placement.Committee, Epoch: placement.Epoch}, id: id})
	}
	slices.SortFunc(unpruned, func(a, b SupersededEpoch) int { return a.Compare(b.EpochName) })
	highestOpen := map[string]uint64{}
	for _, placement := range state.GetCurrentPlacements(0) {
		highestOpen[placement.Committee] = max(highestOpen[placement.Committee], placement.Epoch)
	}

	var sequences []epochSequence
	startIndex := 0
	for index, epoch := range unpruned {
		number, hasOpen := highestOpen[epoch.Committee]
		if hasOpen && number == epoch.Epoch || !state.HasSuccessor(epoch.Committee, epoch.Epoch) {
			if index > startIndex {
				sequences = append(sequences, unpruned[startIndex:index+1])
			}
			startIndex = index + 1
		}
	}
	return sequences
}

// classifyEpochs adds each superseded epoch of s to result, as expired, in use or younger than retentionAge.
func (s epochSequence) classifyEpochs(ages epochAges, retentionAge time.Duration, result *Result) {
	sinceSuperseded := make([]time.Duration, len(s))
	for index := len(s) - 2; index >= 0; index-- {
		sinceSuperseded[index] = max(sinceSuperseded[index+1], ages[s[index+1].id].sinceFirstUse)
	}
	isInUse := false
	for index, epoch := range s[:len(s)-1] {
		epoch.SupersededAt = time.Now().UTC().Add(-sinceSuperseded[index])
		// The epochs after one that is in use may be still to come.
		isInUse = isInUse || ages.isUsedWithin(epoch.id, retentionAge)
		switch {
		case sinceSuperseded[index] < retentionAge:
			result.YoungerEpochCount++
		case isInUse:
			result.InUseEpochs = append(result.InUseEpochs, epoch)
		default:
			result.Epochs = append(result.Epochs, epoch)
		}
	}
}

func listEpochIDs(epochs []SupersededEpoch) []uint32 {
	ids := make([]uint32, len(epochs))
	for index, epoch := range epochs {
		ids[index] = epoch.id
	}
	return ids
}
