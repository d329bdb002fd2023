package replica

import (
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const cursorsVersion = 2

var (
	cursorsKey = storage.Key{Space: host.SpaceReplica, Round: 33}
	bootsKey   = storage.Key{Space: host.SpaceReplica, Round: 34}
)

// bootRecord describes one start of this node.
type bootRecord struct {
	// start has the log's end at that start.
	start wire.Cursor
	// served has, by slot, the highest end of a scan that the start has served to a peer, and at least start.Position. A higher cursor
	// is from writes that a revert of the process's memory has erased, and the process may have reused their positions.
	served [topology.MaxReplicas]storage.Position
}

func newBootRecord(start wire.Cursor, served storage.Position) bootRecord {
	b := bootRecord{start: start}
	for slot := range b.served {
		b.served[slot] = served
	}
	return b
}

func (b *bootRecord) Code(c *codec.Coder) {
	b.start.Code(c)
	for slot := range b.served {
		codec.Uint(c, &b.served[slot])
	}
}

// bootHistory is oldest first.
type bootHistory []bootRecord

func (boots *bootHistory) Code(c *codec.Coder) {
	codec.Version(c, cursorsVersion)
	codec.Slice(c, (*[]bootRecord)(boots), (*bootRecord).Code)
}

// findIndex returns -1 for an unknown boot.
func (boots *bootHistory) findIndex(boot wire.BootID) int {
	return slices.IndexFunc(*boots, func(b bootRecord) bool { return b.start.Boot == boot })
}

// cursorState relates this node's log to its peers'. It is in the same write-ahead log as the records,
// so a rollback of the disk also rolls back the cursors, and the lost records are copied again.
type cursorState struct {
	host *host.Host
	// boot names the current start. It is the last of boots.
	boot wire.BootID
	// boots is stored under bootsKey when its length changes. cursorsKey repeats the last element.
	boots bootHistory
	// copied says, by slot, how much of each peer's log has been joined.
	copied [topology.MaxReplicas]wire.Cursor
	// isUnsaved means that copied or the last boot's served has advanced. They are saved at nextSave.
	isUnsaved bool
	nextSave  time.Time
}

// Code needs boots in both directions.
func (s *cursorState) Code(c *codec.Coder) {
	codec.Version(c, cursorsVersion)
	var last bootRecord
	if len(s.boots) > 0 {
		last = s.boots[len(s.boots)-1]
	}
	last.Code(c)
	if index := s.boots.findIndex(last.start.Boot); index >= 0 {
		s.boots[index] = last
	}
	for slot := range s.copied {
		s.copied[slot].Code(c)
	}
}

// loadCursors falls back to the values of an earlier release, which did not record what it had served.
func (s *cursorState) loadCursors(earlierBoots []wire.Cursor, earlierCursors [topology.MaxReplicas]wire.Cursor) {
	h := s.host
	if !h.Load(bootsKey, &s.boots) {
		for _, start := range earlierBoots {
			s.boots = append(s.boots, newBootRecord(start, h.GetDurableEnd()))
		}
	}
	if !h.Load(cursorsKey, s) {
		s.copied = earlierCursors
	}
}

func (s *cursorState) saveCursors() {
	s.isUnsaved, s.nextSave = false, s.host.Now.Add(cursorSaveInterval)
	s.host.PutUnreported(cursorsKey, 0, s)
}

func (s *cursorState) saveIfDue() {
	if s.isUnsaved && s.host.IsDue(s.nextSave) {
		s.saveCursors()
	}
}

// keepBoots forgets all but the latest keptCount starts, and stores those.
func (s *cursorState) keepBoots(keptCount int) {
	s.boots = s.boots[max(0, len(s.boots)-keptCount):]
	s.host.PutUnreported(bootsKey, 0, &s.boots)
	s.saveCursors()
}

// beginBoot names a new start, which may reuse the log's positions from start on.
func (s *cursorState) beginBoot(start storage.Position) {
	s.boot = wire.BootID(s.host.Random.Uint64() | 1)
	s.boots = append(s.boots, newBootRecord(wire.Cursor{Boot: s.boot, Position: start}, start))
	s.keepBoots(maxBootCount)
}

// recordServedCursor precedes a scan up to cursor for the peer at slot.
func (s *cursorState) recordServedCursor(slot int, cursor wire.Cursor) {
	if index := s.boots.findIndex(cursor.Boot); index >= 0 && s.boots[index].served[slot] < cursor.Position {
		s.boots[index].served[slot], s.isUnsaved = cursor.Position, true
	}
}

// saveServedCursor is recordServedCursor for a cursor that must outlast a crash.
func (s *cursorState) saveServedCursor(slot int, cursor wire.Cursor) {
	if s.limitToServed(slot, cursor) != cursor {
		s.recordServedCursor(slot, cursor)
		s.saveCursors()
	}
}

// hasServed reports whether this log includes all that the peer at slot has read to obtain cursor.
func (s *cursorState) hasServed(slot int, cursor wire.Cursor) bool {
	return s.resolveCursor(s.limitToServed(slot, cursor)) == cursor.Position
}

// limitToServed returns cursor, which is from the peer at slot, with at most the position that this node remembers serving to it.
func (s *cursorState) limitToServed(slot int, cursor wire.Cursor) wire.Cursor {
	if index := s.boots.findIndex(cursor.Boot); index >= 0 {
		cursor.Position = min(cursor.Position, s.boots[index].served[slot])
	}
	return cursor
}

// resolveCursor returns the position up to which this log equals the log that a
// peer read to obtain cursor.
func (s *cursorState) resolveCursor(cursor wire.Cursor) storage.Position {
	boots := s.boots
	switch index := boots.findIndex(cursor.Boot); index {
	case -1:
		return 0
	case len(boots) - 1:
		return cursor.Position
	default:
		// An old disk ends before the cursor, and later starts reuse the positions.
		return min(cursor.Position, boots[index+1].start.Position)
	}
}

func (s *cursorState) hasCopied(slot int, end wire.Cursor) bool {
	return hasReached(s.copied[slot], end)
}
