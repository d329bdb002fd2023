package replica

import (
	"maps"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const (
	endorsedEpochsVersion = 1
	epochsPerPage         = 1024
)

var firstTrackedEpochKey = storage.Key{Space: host.SpaceReplica, Round: 3 << 32}

func getEndorsedPageKey(pageIndex uint32) storage.Key {
	return storage.Key{Space: host.SpaceReplica, Round: firstTrackedEpochKey.Round + 1 + uint64(pageIndex)}
}

// endorsedPage has one bit for each of epochsPerPage consecutive epoch IDs.
type endorsedPage [epochsPerPage / 8]byte

func (p *endorsedPage) Code(c *codec.Coder) {
	codec.Version(c, endorsedEpochsVersion)
	c.Array(p[:])
}

func (p endorsedPage) hasEpoch(id uint32) bool { return p[id%epochsPerPage/8]&(1<<(id%8)) != 0 }

// firstTrackedEpoch is the lowest ID for which the pages have all of this owner's endorsements.
type firstTrackedEpoch uint32

func (f *firstTrackedEpoch) Code(c *codec.Coder) {
	codec.Version(c, endorsedEpochsVersion)
	codec.Uint(c, f)
}

// EndorsedEpochs has the epochs in which this owner has endorsed a certificate itself. Marks do not show that,
// because all owners copy the mark of a request that a minority has endorsed. A lost bit can only delay a prune.
type EndorsedEpochs struct {
	// isTracking is false until a recovery has set firstID.
	isTracking bool
	firstID    firstTrackedEpoch
	pages      map[uint32]endorsedPage
	// unsavedPages has indexes of pages.
	unsavedPages []uint32
}

// load reads only the pages of unpruned epochs.
func (e *EndorsedEpochs) load(h *host.Host) {
	e.isTracking, e.pages = h.Load(firstTrackedEpochKey, &e.firstID), map[uint32]endorsedPage{}
	for id := range h.Registry.Epochs.GetPlacements(0) {
		if _, isLoaded := e.pages[id/epochsPerPage]; !isLoaded {
			var page endorsedPage
			h.Load(getEndorsedPageKey(id/epochsPerPage), &page)
			e.pages[id/epochsPerPage] = page
		}
	}
}

// finishRecovery exempts the registered epochs if the disk may lack their bits: it is new, stale, or from an earlier release.
func (e *EndorsedEpochs) finishRecovery(h *host.Host, mayLackWrites bool) {
	if mayLackWrites || !e.isTracking {
		e.isTracking, e.firstID = true, firstTrackedEpoch(h.Registry.EpochCount())
		h.PutUnreported(firstTrackedEpochKey, 0, &e.firstID)
	}
}

// addEpoch leaves the write to save, because the caller's record uses the store's buffer.
func (e *EndorsedEpochs) addEpoch(id uint32) {
	if page := e.pages[id/epochsPerPage]; !page.hasEpoch(id) {
		page[id%epochsPerPage/8] |= 1 << (id % 8)
		e.pages[id/epochsPerPage] = page
		if !slices.Contains(e.unsavedPages, id/epochsPerPage) {
			e.unsavedPages = append(e.unsavedPages, id/epochsPerPage)
		}
	}
}

func (e *EndorsedEpochs) save(h *host.Host) {
	for _, pageIndex := range e.unsavedPages {
		h.PutUnreported(getEndorsedPageKey(pageIndex), 0, new(e.pages[pageIndex]))
	}
	e.unsavedPages = e.unsavedPages[:0]
}

// HasNoEndorsement reports whether this owner is known to have endorsed nothing in the epoch with id.
func (e *EndorsedEpochs) HasNoEndorsement(id uint32) bool {
	return e.isTracking && id >= uint32(e.firstID) && !e.pages[id/epochsPerPage].hasEpoch(id)
}

// CopyEndorsedEpochs returns a value that any goroutine may read.
func (r *Replica) CopyEndorsedEpochs() *EndorsedEpochs {
	e := &r.endorsedEpochs
	return &EndorsedEpochs{isTracking: e.isTracking, firstID: e.firstID, pages: maps.Clone(e.pages)}
}
