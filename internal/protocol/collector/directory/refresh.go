package directory

import (
	"math"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

const (
	// MinRefreshInterval bounds the background reads of the directory that votes can cause.
	MinRefreshInterval = 250 * time.Millisecond
	// MaxRefreshInterval bounds the age of the directory.
	MaxRefreshInterval = time.Minute
	// NoPlacements is the FirstEpochID of a lookup that reads only addresses.
	NoPlacements = math.MaxUint32
)

// refreshSchedule paces the page reads of all collectors that share a directory.
type refreshSchedule struct{ earliest, latest time.Time }

// ClaimRefresh reports whether the caller should read pages now.
func (d *Directory) ClaimRefresh(now time.Time, isOutdated bool) bool {
	isDue := func() bool { return !now.Before(d.refresh.latest) || isOutdated && !now.Before(d.refresh.earliest) }
	d.mutex.RLock()
	mayBeDue := len(d.seeds) > 0 && isDue()
	d.mutex.RUnlock()
	if !mayBeDue {
		return false
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isClaimed := isDue()
	if isClaimed {
		d.refresh = refreshSchedule{now.Add(MinRefreshInterval), now.Add(MaxRefreshInterval)}
	}
	return isClaimed
}

// IsBehind reports whether the sender of vote knows epochs or addresses that no page has had.
func (d *Directory) IsBehind(vote *clientwire.Vote) bool {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return vote.EpochCount > d.nextEpochID || vote.AddressBookVersion > d.addressBookVersion
}

// BuildPageRequest returns the lookup of the next page.
func (d *Directory) BuildPageRequest() clientwire.Lookup {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return clientwire.Lookup{FirstEpochID: d.nextEpochID, AddressBookVersion: d.addressBookVersion}
}
