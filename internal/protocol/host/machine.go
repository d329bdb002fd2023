package host

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// ErrResumed stops a process that was resumed from a snapshot of its memory. The
// node then starts again from its disk, which it has marked as stale.
var ErrResumed = errors.New("the process was resumed from a memory snapshot")

// MaxPauseDuration is the longest that a process may not run, by either of its clocks, before its
// disruption marker changes. It is below the time to save and revert a machine, and above a stall under load.
const MaxPauseDuration = 2 * time.Second

// MaxStopCount bounds the incarnations that a disk and an anchor each list. An anchor that is older makes the disk known stale.
const MaxStopCount = 256

// Machine is what a node can learn about a rollback from outside its store. All its
// methods but WriteAnchor and the two lists run for every batch of events, so they may not need a system call.
type Machine interface {
	// ReadAnchor returns the last value of WriteAnchor, also of an earlier process.
	// On a new or rolled-back machine it returns an earlier value, or zero.
	ReadAnchor() (wire.Progress, error)
	// ListMarkers returns values that the anchor once had, and that a copy of another anchor did not overwrite.
	// It runs only at a start.
	ListMarkers() []wire.Progress
	// ListEarlierAnchors returns the anchor's last value in each earlier incarnation, and may omit any. It runs only at a start.
	ListEarlierAnchors() []wire.Progress
	// WriteAnchor makes progress durable. It runs off the event loop.
	WriteAnchor(progress wire.Progress) error
	// GetGeneration returns a value that changes when the machine is resumed from a
	// snapshot, or a constant if the machine cannot tell.
	GetGeneration() uint64
	// GetDisruptionMarker is like GetGeneration, but also changes when nothing was lost,
	// as in a long pause or a live migration.
	GetDisruptionMarker() uint64
}

// ReseedRandom mixes the time into Random and the request IDs. A process that is resumed
// from a snapshot would otherwise repeat the values that it drew after the snapshot.
func (h *Host) ReseedRandom() {
	h.Random = rand.New(rand.NewPCG(h.Random.Uint64(), uint64(h.Now.UnixNano())))
	h.lastRequestID += wire.RequestID(h.Random.Uint64() >> 20)
}

// FailWhenDurable stops the node with err once every write so far is durable. Until
// then the node sends nothing, not even the replies that waited for those writes.
func (h *Host) FailWhenDurable(err error) {
	h.Active, h.isStopping = false, true
	h.RunWhenDurable(func() { h.Fail(err) })
}

// IsStopping reports whether FailWhenDurable was called.
func (h *Host) IsStopping() bool { return h.isStopping }
