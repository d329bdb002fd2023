package host

import (
	"errors"

	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// ErrResumed stops a process that was resumed from a snapshot of its memory, or may have been. The
// node then starts again from its disk, which it has marked as stale unless the signal was ambiguous.
var ErrResumed = errors.New("the process was resumed from a memory snapshot")

// Machine is what a node can learn about a rollback from outside its store. All its
// methods but WriteAnchor run for every batch of events, so they may not need a system call.
type Machine interface {
	// ReadAnchor returns the last value of WriteAnchor, also of an earlier process.
	// After a power loss or on a new machine it returns an earlier value, or zero.
	ReadAnchor() (wire.Progress, error)
	// WriteAnchor need not make progress durable. If it blocks, the event loop may abandon the
	// HandleDurable that called it, and repeat that after the write.
	WriteAnchor(progress wire.Progress) error
	// GetGeneration returns a value that changes when the machine is resumed from a
	// snapshot, or a constant if the machine cannot tell.
	GetGeneration() uint64
	// GetDisruptionMarker is like GetGeneration, but may also change when nothing was lost,
	// as in a live migration.
	GetDisruptionMarker() uint64
}

// FailWhenDurable stops the node with err once every write so far is durable. Until
// then the node sends nothing, not even the replies that waited for those writes.
func (h *Host) FailWhenDurable(err error) {
	h.isStopping = true
	h.RunWhenDurable(func() { h.Fail(err) })
}

// IsStopping reports whether FailWhenDurable was called.
func (h *Host) IsStopping() bool { return h.isStopping }
