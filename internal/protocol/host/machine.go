package host

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// ErrResumed stops a process that was resumed from a snapshot of its memory. The
// node then starts again from its disk.
var ErrResumed = errors.New("the process was resumed from a memory snapshot")

// MaxPauseDuration is the longest that a process may not run, by either of its clocks, before its
// disruption marker changes. It is below the time to save and revert a machine, and above a stall under load.
const MaxPauseDuration = 2 * time.Second

// AnchorState says how a store compared with its journal when it was opened.
type AnchorState uint8

const (
	// AnchorMissing means that the anchor directory had no journal, as on a new machine, or lacked the store's last one.
	AnchorMissing AnchorState = iota
	// AnchorMismatched means that the store's log does not end within the journal, with the journal's hash.
	AnchorMismatched
	// AnchorCopied means that the journal matches, but has another birth time than it records, or lies beside a second journal.
	AnchorCopied
	// AnchorMatched includes a store whose salvage has identified all that it lost (storage.Damage).
	AnchorMatched
	// AnchorEarlierRelease means that a release without such a journal wrote the store, and that the anchor directory had none.
	AnchorEarlierRelease
)

// Anchor is what a start has found outside its store.
type Anchor struct {
	// State outlasts restarts until ReleaseAnchor.
	State AnchorState
	// IsDeclared means that the configuration promises that the anchor directory is never snapshotted, backed up or restored.
	IsDeclared bool
	// WasReleased means that a missing journal had passed ReleaseAnchor, so it may have had an activation that the store lacks.
	WasReleased bool
	// EarlierProgress has the values of an earlier release's anchor.bin and of its markers, in any State, until ReleaseAnchor.
	EarlierProgress []wire.Progress
}

// RecoveryStateKey has the fences and reservations. It is the only key for which Machine.ListInterimValues keeps the values.
var RecoveryStateKey = storage.Key{Space: SpaceReplica, Round: 32}

// Machine is what a node can learn about a rollback from outside its store.
type Machine interface {
	// GetAnchor returns the same value throughout one start.
	GetAnchor() Anchor
	// ListInterimValues returns the last value at key of each start that ran on another data directory since this one last did,
	// and never became active. isComplete is false if one of them cannot be read. It does no I/O.
	ListInterimValues(key storage.Key) (values [][]byte, isComplete bool)
	// GetDisruptionMarker returns a value that changes whenever the process may have been resumed from a memory snapshot:
	// after a pause or a clock step above MaxPauseDuration, at each signal of the hypervisor, and after a commit that this process
	// has not made. It outlasts a reopening of the store. It runs for every batch of events, so it may not need a system call.
	GetDisruptionMarker() uint64
	// HasLaterFrame reads the journal from the device, and reports whether it has a commit or a name that this process has not
	// written. It runs off the event loop, after a disruption. The node commits nothing until it returns, and stops if it returns true.
	HasLaterFrame() (bool, error)
	// ReleaseAnchor durably deletes what made State differ from AnchorMatched, and the files of EarlierProgress. It runs off the
	// event loop, once in each start, when a recovery has copied its peers and before the node becomes active.
	ReleaseAnchor() error
}

// ReseedRandom mixes the time into Random and the request IDs. A process that is resumed
// from a snapshot would otherwise repeat the values that it drew after the snapshot.
func (h *Host) ReseedRandom() {
	h.Random = rand.New(rand.NewPCG(h.Random.Uint64(), uint64(h.Now.UnixNano())))
	h.requestIDs = newRequestIDSource(h.Random)
}

// FailWhenDurable stops the node with err once every write so far is durable. Until
// then the node sends nothing, not even the replies that waited for those writes.
func (h *Host) FailWhenDurable(err error) {
	h.Active, h.isStopping = false, true
	h.RunWhenDurable(func() { h.Fail(err) })
}

// SuspendCommits keeps the writes from now on in memory, and with them their acknowledgements, until as many calls of ResumeCommits.
func (h *Host) SuspendCommits() { h.suspensionCount++ }

// ResumeCommits ends one SuspendCommits.
func (h *Host) ResumeCommits() { h.suspensionCount-- }

// AreCommitsSuspended reports whether a SuspendCommits is in effect.
func (h *Host) AreCommitsSuspended() bool { return h.suspensionCount > 0 }

// Commit begins to make all writes durable, unless commits are suspended.
func (h *Host) Commit() {
	if !h.AreCommitsSuspended() {
		h.Store.Commit()
	}
}

// IsStopping reports whether FailWhenDurable was called.
func (h *Host) IsStopping() bool { return h.isStopping }
