package admin

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// SupersededEpoch is an unpruned epoch whose committee has one with a higher number.
type SupersededEpoch struct {
	EpochName
	// SupersededAt is when the first such epoch was registered, but not before this one was.
	SupersededAt time.Time `json:"supersededAt"`

	id uint32
}

// registrationClock dates epochs. The registry log has no times, so it uses the
// modification time of the journal file that registered an epoch. Every release writes that
// file just before it sends the update, and a copy or a repair can only make it later.
type registrationClock struct {
	state   *registry.State
	journal *journalIndex
	// now stands for the time of an update that the journal lacks.
	now          time.Time
	timesByEntry map[uint64]time.Time
}

func (c *registrationClock) findTime(epochID uint32) time.Time {
	logSize := c.state.FindRegistration(epochID) + 1
	if known, found := c.timesByEntry[logSize]; found {
		return known
	}
	updates := c.state.ListUpdates()
	index, _ := slices.BinarySearchFunc(updates, logSize, func(update registry.LoggedUpdate, size uint64) int { return cmp.Compare(update.LogSize, size) })
	var latest time.Time
	for ; index < len(updates) && updates[index].LogSize == logSize; index++ {
		latest = getLater(latest, c.readFileTime(updates[index].Hash))
	}
	c.timesByEntry[logSize] = latest
	return latest
}

func (c *registrationClock) readFileTime(hash registry.UpdateHash) time.Time {
	name, found := c.journal.updateNames[formatUpdateHash(hash)]
	info, err := os.Stat(filepath.Join(c.journal.directory, name))
	if !found || err != nil {
		return c.now
	}
	return info.ModTime().UTC()
}

func getLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// listSupersededEpochs returns them by committee and number. A committee's highest epoch
// that is not entirely sealed is never among them, so a sealed mistake supersedes nothing.
func listSupersededEpochs(state *registry.State, findRegistrationTime func(epochID uint32) time.Time) []SupersededEpoch {
	var unpruned, superseded []SupersededEpoch
	for id, placement := range state.GetPlacements(0) {
		unpruned = append(unpruned, SupersededEpoch{EpochName: EpochName{placement.Committee, placement.Epoch}, id: id})
	}
	slices.SortFunc(unpruned, func(a, b SupersededEpoch) int { return a.compare(b.EpochName) })
	highestOpen := map[string]uint64{}
	for _, placement := range state.GetCurrentPlacements(0) {
		highestOpen[placement.Committee] = max(highestOpen[placement.Committee], placement.Epoch)
	}

	var firstSuccessorID uint32 // IDs count in registration order
	for index, epoch := range slices.Backward(unpruned) {
		if index == len(unpruned)-1 || unpruned[index+1].Committee != epoch.Committee {
			firstSuccessorID = epoch.id
			continue
		}
		if number, hasOpen := highestOpen[epoch.Committee]; !hasOpen || number != epoch.Epoch {
			epoch.SupersededAt = findRegistrationTime(max(firstSuccessorID, epoch.id))
			superseded = append(superseded, epoch)
		}
		firstSuccessorID = min(firstSuccessorID, epoch.id)
	}
	slices.Reverse(superseded)
	return superseded
}
