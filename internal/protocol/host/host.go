// Package host is what the protocol state machines of one verifier share: its
// identity and status, and the only ways to reach the disk, the network and the
// clock. The server supplies real ones and the simulator seeded ones.
//
// Everything here, and in the packages built on it, runs on one event loop.
package host

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/base/pacing"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// ErrUnavailable is wrapped by the error of a request that may succeed later or
// at another node.
var ErrUnavailable = errors.New("unavailable")

// ErrSuperseded ends a process when another copy of its node has taken over.
var ErrSuperseded = errors.New("another copy of this node has superseded this process; " +
	"if this copy is the right one, stop the other and start this one again with its data directory unchanged")

// ErrObsoleteDisk stops a node whose registry log was abandoned by a restore. The
// caller sets the store aside and starts the node again from an empty one.
var ErrObsoleteDisk = errors.New("the data directory has registry entries that the mesh has abandoned or never chose")

// Peer is the source or destination of a message.
type Peer struct {
	Node topology.NodeID
	// Link names the connection on which a request arrived, so that the reply
	// reaches the process that asked even if two copies of Node are running.
	// Zero means the address in the address book.
	Link uint32
}

// Environment performs the effects other than storage. No method blocks.
type Environment interface {
	// Send transmits message, or drops it.
	Send(to Peer, message wire.Encoded)
	// Offload runs work outside the event loop, and then done as an event.
	Offload(kind WorkKind, work, done func())
}

// Archive keeps registry entries where a rollback of the store leaves them for a restore.
type Archive interface {
	// SaveEntry makes the updates and proofs of a proposed entry durable. It runs off the event loop.
	SaveEntry(entry *registry.Entry) error
}

// WorkKind tells the environment what offloaded work waits for.
type WorkKind uint8

// The kinds of offloaded work.
const (
	WorkCPU WorkKind = iota
	WorkDisk
	// WorkCopy is part of a copy between nodes. It may compute or wait for long, and
	// no request waits for it.
	WorkCopy
	// WorkProofs computes for milliseconds, so it must never run on the event loop.
	WorkProofs
)

// Config holds a Host's immutable inputs.
type Config struct {
	ID          topology.NodeID
	Genesis     registry.Genesis
	Store       Store
	Environment Environment
	Machine     Machine
	Archive     Archive
	Random      *rand.Rand
	Logger      *slog.Logger
	// Pacing slows offloaded work that no request waits for. It may be nil.
	Pacing pacing.Policy
}

// Host is the shared state of one start of a verifier.
type Host struct {
	Config
	// Layout follows the address book, so it can gain an added owner between two events.
	Layout   topology.Layout
	Group    topology.GroupID
	Slot     int
	Registry *registry.State
	// Now is the time of the current event. Only timeouts and audit fields use it.
	Now time.Time
	// Active is set once recovery has finished. Until then the node counts in
	// a majority only by early votes.
	Active bool
	// IsDiskFull is set by the driver while the remaining space is needed for a prune.
	IsDiskFull bool
	// Vector points to the incarnations that this node has fenced.
	Vector *quorum.Vector
	// RestoreID points to the ID of the group's latest restore order.
	RestoreID *uint64
	// FirstStartID points to that of the disk, which has one once it has been active.
	FirstStartID *registry.FirstStartID

	err               error
	isStopping        bool
	suspensionCount   int
	requestIDs        requestIDSource
	coder             codec.Coder
	encoded           []byte
	durableEnd        storage.Position
	progressEnd       storage.Position
	unsyncedBatchSize storage.Position
	outbox            []envelope
	outboxMessages    wire.Queue
	continuations     []continuation
	// Handlers add to loopback while they read delivering.
	loopback, delivering wire.Queue
}

// New returns an inactive host with an empty registry.
func New(config Config, now time.Time) *Host {
	layout := topology.Layout{Replicas: config.Genesis.Replicas}
	if config.ID.IsAdded() {
		layout = topology.GrownLayout
		layout.IsGrowing = true
	}
	return &Host{
		Config:     config,
		Layout:     layout,
		Group:      layout.Group(config.ID),
		Slot:       layout.Slot(config.ID),
		Registry:   registry.NewState(config.Genesis),
		Now:        now,
		requestIDs: newRequestIDSource(config.Random),
		durableEnd: config.Store.GetEnd(),
	}
}

// Fail stops the node: it sends and writes nothing more. The first error wins.
func (h *Host) Fail(err error) {
	if h.err == nil {
		h.err, h.Active = err, false
	}
}

// Err returns the error that stopped the node, if any.
func (h *Host) Err() error { return h.err }

// IsDue reports whether deadline has been reached.
func (h *Host) IsDue(deadline time.Time) bool { return !h.Now.Before(deadline) }

// GetGroupCount returns the number of groups that this node knows to exist. A
// node of an added group starts before it has the entry that adds the group.
func (h *Host) GetGroupCount() int { return max(h.Registry.GroupCount(), int(h.Group)+1) }

// GetOwner returns the address-book peer at slot of group.
func (h *Host) GetOwner(group topology.GroupID, slot int) Peer {
	return Peer{Node: h.Layout.Owner(group, slot)}
}

// DependOn returns the dependency on the first size entries of the registry log.
func (h *Host) DependOn(size uint64) wire.Dependency {
	return wire.Dependency{Checkpoint: h.Registry.CheckpointAt(size)}
}

// FindEpoch returns the committee epoch of a record's key, as State.FindEpochByID does.
func (h *Host) FindEpoch(key storage.Key) *registry.Epoch { return h.Registry.FindEpochByID(key.Space) }

// IsRestorePending reports whether the group has a restore order whose seals the registry log lacks.
func (h *Host) IsRestorePending() bool { return *h.RestoreID > h.Registry.Groups.GetRestoreID(h.Group) }

// IsForeignFirstStart reports whether the registry log binds this group to other disks than those with id.
// The disks of a restore have their ID before the log does.
func (h *Host) IsForeignFirstStart(id registry.FirstStartID) bool {
	bound, isBound := h.Registry.Groups.FindFirstStartID(h.Group)
	return isBound && id != bound && (id != registry.ReservedFirstStartID || !h.IsRestorePending())
}

// IsActiveOwner reports whether the node is active, on a disk for which its registry log is meant. It changes with
// the entry that shows otherwise, so no vote precedes the recovery's reaction.
func (h *Host) IsActiveOwner() bool { return h.Active && !h.IsForeignFirstStart(*h.FirstStartID) }
