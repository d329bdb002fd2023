// Package metadata stores what a replica must remember besides its records. That is one value,
// with three views: Membership for recovery, Observations for witnesses, and Cursors for copies.
package metadata

import (
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// maxBootCount bounds the stored history of starts. A peer whose cursor names an older
// start compares the whole log again.
const maxBootCount = 32

var stateKey = storage.Key{Space: host.SpaceReplica}

// state is a replica's stored metadata. It is in the same write-ahead log as the records,
// so a rollback of the disk also rolls back the cursors, and the lost records are copied again.
type state struct {
	wire.GroupState
	// Progress is the last incarnation that was active on this disk and, while
	// Recovering, the log position at which it stopped.
	Progress wire.Progress
	// Recovering ends when the node becomes active, and KnownStale when it becomes complete.
	Recovering bool
	KnownStale bool
	// Boots has the log position at each start, oldest first.
	Boots []wire.Cursor
	// Cursors says, by slot, how much of each peer's log has been joined.
	Cursors [topology.MaxReplicas]wire.Cursor
}

func (s *state) Code(c *codec.Coder) {
	s.GroupState.Code(c)
	s.Progress.Code(c)
	c.Bool(&s.Recovering)
	c.Bool(&s.KnownStale)
	c.Bool(new(bool)) // unused: earlier releases set it to disable a superseded disk
	codec.Slice(c, &s.Boots, (*wire.Cursor).Code)
	for slot := range s.Cursors {
		s.Cursors[slot].Code(c)
	}
}

// Store holds the metadata during one start.
type Store struct {
	host  *host.Host
	state state
	// hasUnsavedState covers observations and cursors, which are saved lazily.
	hasUnsavedState bool
}

// Load reads the metadata, adds the start boot, and marks the node as recovering. It writes nothing.
func Load(h *host.Host, boot wire.BootID) *Store {
	store := &Store{host: h}
	s := &store.state
	h.Load(stateKey, s)
	start := h.GetDurableEnd()
	if !s.Recovering {
		s.Recovering, s.Progress.Position = true, start
	}
	if h.GetStore().GetOrigin() != storage.OriginFormatted {
		// The store is new or salvaged, so records may be missing anywhere. Neither this
		// node's cursors into its peers' logs nor their cursors into this log remain valid.
		s.KnownStale, s.Boots = true, nil
		clear(s.Cursors[:])
	}
	s.Boots = append(s.Boots[max(0, len(s.Boots)-maxBootCount+1):], wire.Cursor{Boot: boot, Position: start})
	return store
}

// ReadIncarnations returns the stored values that contain incarnations, without beginning a start.
func ReadIncarnations(h *host.Host) (group wire.GroupState, own wire.Progress, exists bool) {
	var s state
	exists = h.Load(stateKey, &s)
	return s.GroupState, s.Progress, exists
}

// ListBoots returns the log position at each start, oldest first. The caller must not modify it.
func (s *Store) ListBoots() []wire.Cursor { return s.state.Boots }

// SaveLazyChanges writes the metadata if an observation or a cursor has changed since the last write.
func (s *Store) SaveLazyChanges() {
	if s.hasUnsavedState {
		s.hasUnsavedState = false
		s.host.PutUnreported(stateKey, 0, &s.state)
	}
}

// Cursors says, by slot, how much of each peer's log has been joined.
type Cursors struct{ store *Store }

// GetCursors returns the view for copies.
func (s *Store) GetCursors() Cursors { return Cursors{s} }

// GetCursor returns the last cursor saved for slot, or the zero value.
func (c Cursors) GetCursor(slot int) wire.Cursor { return c.store.state.Cursors[slot] }

// SaveCursor changes the cursor of slot. A later write includes it.
func (c Cursors) SaveCursor(slot int, cursor wire.Cursor) {
	c.store.state.Cursors[slot], c.store.hasUnsavedState = cursor, true
}
