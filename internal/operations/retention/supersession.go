package retention

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
)

// SupersededEpoch is an unpruned epoch whose committee has one with a higher number.
type SupersededEpoch struct {
	meshclient.EpochName
	// SupersededAt is the time of the first acceptance in such an epoch, or the current time
	// if there is none. It is for display, and no decision uses it.
	SupersededAt time.Time `json:"supersededAt"`

	id       uint32
	isSealed bool
	// isPartlyPruned means that a prune may have removed the marks of the epoch's last use.
	isPartlyPruned bool
}

// epochSequence is the unpruned epochs of one committee, by ascending number.
type epochSequence []SupersededEpoch

// listEpochSequences returns those with at least two epochs, ordered by committee. A sequence ends at
// its committee's highest epoch that is not entirely sealed, so a sealed mistake supersedes no open epoch.
func listEpochSequences(state *registry.State) []epochSequence {
	var unpruned []SupersededEpoch
	for id, placement := range state.Epochs.GetPlacements(0) {
		epoch := state.FindEpochByID(id)
		unpruned = append(unpruned, SupersededEpoch{
			EpochName: meshclient.EpochName{Committee: placement.Committee, Epoch: placement.Epoch}, id: id,
			isSealed: epoch.IsSealed(registry.AllRounds), isPartlyPruned: epoch.IsPruned(0),
		})
	}
	slices.SortFunc(unpruned, func(a, b SupersededEpoch) int { return a.Compare(b.EpochName) })
	highestOpen := map[string]uint64{}
	for _, placement := range state.Epochs.GetCurrentPlacements(0) {
		highestOpen[placement.Committee] = max(highestOpen[placement.Committee], placement.Epoch)
	}

	var sequences []epochSequence
	startIndex := 0
	for index, epoch := range unpruned {
		number, hasOpen := highestOpen[epoch.Committee]
		if hasOpen && number == epoch.Epoch || !state.Epochs.HasSuccessor(epoch.Committee, epoch.Epoch) {
			if index > startIndex {
				sequences = append(sequences, unpruned[startIndex:index+1])
			}
			startIndex = index + 1
		}
	}
	return sequences
}

// classifyEpochs sorts the superseded epochs of sequences into expired, in use and younger than retentionAge.
func classifyEpochs(sequences []epochSequence, ages epochAges, retentionAge time.Duration) *Result {
	result := &Result{Epochs: []SupersededEpoch{}, InUseEpochs: []SupersededEpoch{}}
	measureRegistration := newRegistrationBound(ages)
	for _, sequence := range sequences {
		lastUsedIndex, isInUse := sequence.findLastUsed(ages), false
		for index, sinceReplaced := range sequence.measureSuccessors(ages) {
			epoch := sequence[index]
			sinceSuperseded := min(sinceReplaced, measureRegistration(epoch.id))
			epoch.SupersededAt = time.Now().UTC().Add(-sinceSuperseded)
			// An idle committee continues in the epoch that it used last, and the epochs after one in use may be still to come.
			mayBeLastUsed := index == lastUsedIndex || epoch.isPartlyPruned && !epoch.isSealed
			isInUse = isInUse || ages.isUsedWithin(epoch.id, retentionAge) || mayBeLastUsed && retentionAge > 0
			switch {
			case sinceSuperseded < retentionAge:
				result.YoungerEpochCount++
			case isInUse:
				result.InUseEpochs = append(result.InUseEpochs, epoch)
			default:
				result.Epochs = append(result.Epochs, epoch)
			}
		}
	}
	return result
}

// newRegistrationBound returns a function that gives a lower bound of the time since an epoch's registration.
// The log has no times, but IDs count in its order, so the use of any epoch dates all lower IDs.
func newRegistrationBound(ages epochAges) func(id uint32) time.Duration {
	usedIDs := slices.Sorted(maps.Keys(ages))
	bounds := make([]time.Duration, len(usedIDs)+1)
	for index, id := range slices.Backward(usedIDs) {
		bounds[index] = max(bounds[index+1], ages[id].sinceFirstUse)
	}
	return func(id uint32) time.Duration {
		index, _ := slices.BinarySearch(usedIDs, id)
		return bounds[index]
	}
}

// measureSuccessors returns, for each epoch of s but the last, the time since the first use of a successor. A sealed
// epoch may be a mistake, so it succeeds no open epoch, and none at all if a lower number was registered after it.
func (s epochSequence) measureSuccessors(ages epochAges) []time.Duration {
	highestLowerIDs := make([]uint32, len(s))
	for index, epoch := range s[:len(s)-1] {
		highestLowerIDs[index+1] = max(highestLowerIDs[index], epoch.id)
	}
	sinceReplaced := make([]time.Duration, len(s)-1)
	var sinceOpen, sinceSealed time.Duration
	for index, epoch := range slices.Backward(s[:len(s)-1]) {
		if next := s[index+1]; !next.isSealed {
			sinceOpen = max(sinceOpen, ages[next.id].sinceFirstUse)
		} else if next.id > highestLowerIDs[index+1] {
			sinceSealed = max(sinceSealed, ages[next.id].sinceFirstUse)
		}
		sinceReplaced[index] = sinceOpen
		if epoch.isSealed {
			sinceReplaced[index] = max(sinceOpen, sinceSealed)
		}
	}
	return sinceReplaced
}

// findLastUsed returns the index of the first epoch whose last use no mark in a later epoch follows, or -1.
func (s epochSequence) findLastUsed(ages epochAges) int {
	lastIndex, sinceLaterMark := -1, time.Duration(math.MaxInt64)
	for index, epoch := range slices.Backward(s) {
		if age, hasMarks := ages[epoch.id]; hasMarks {
			if age.sinceLastUse < sinceLaterMark {
				lastIndex = index
			}
			sinceLaterMark = min(sinceLaterMark, age.sinceLastMark)
		}
	}
	return lastIndex
}
