package host

import (
	"errors"

	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// ErrResumed stops a process that was resumed from a snapshot of its memory. The
// node then starts again from its disk, which it has marked as stale.
var ErrResumed = errors.New("the process was resumed from a memory snapshot")

// Machine is what a node can learn about a rollback from outside its store. Its
// methods run for every batch of events, so none may need a system call.
type Machine interface {
	// ReadAnchor returns the last value of WriteAnchor, also of an earlier process.
	// After a power loss or on a new machine it returns an earlier value, or zero.
	ReadAnchor() (wire.Progress, error)
	// WriteAnchor need not make progress durable.
	WriteAnchor(progress wire.Progress) error
	// GetGeneration returns a value that changes when the machine is resumed from a
	// snapshot, or a constant if the machine cannot tell.
	GetGeneration() uint64
}

// FailWhenDurable stops the node with err once every write so far is durable. Until
// then the node sends nothing, not even the replies that waited for those writes.
func (h *Host) FailWhenDurable(err error) {
	h.Active, h.isStopping = false, true
	h.RunWhenDurable(func() { h.Fail(err) })
}

// IsStopping reports whether FailWhenDurable was called.
func (h *Host) IsStopping() bool { return h.isStopping }
