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

const cursorsVersion = 1

var cursorsKey = storage.Key{Space: host.SpaceReplica, Round: 33}

// cursorState relates this node's log to its peers'. It is in the same write-ahead log as the records,
// so a rollback of the disk also rolls back the cursors, and the lost records are copied again.
type cursorState struct {
	// boots has the log position at each start, oldest first.
	boots []wire.Cursor
	// copied says, by slot, how much of each peer's log has been joined.
	copied [topology.MaxReplicas]wire.Cursor
	// isUnsaved means that copied has advanced. It is saved at nextSave.
	isUnsaved bool
	nextSave  time.Time
}

func (s *cursorState) Code(c *codec.Coder) {
	codec.Version(c, cursorsVersion)
	codec.Slice(c, &s.boots, (*wire.Cursor).Code)
	for slot := range s.copied {
		s.copied[slot].Code(c)
	}
}

func (r *Replica) saveCursors() {
	r.cursors.isUnsaved, r.cursors.nextSave = false, r.host.Now.Add(cursorSaveInterval)
	r.host.PutUnreported(cursorsKey, 0, &r.cursors)
}

// beginBoot names a new start, which may reuse the log's positions from start on.
func (r *Replica) beginBoot(start storage.Position) {
	s := &r.cursors
	r.boot = wire.BootID(r.host.Random.Uint64() | 1)
	s.boots = append(s.boots[max(0, len(s.boots)-maxBootCount+1):], wire.Cursor{Boot: r.boot, Position: start})
	r.saveCursors()
}

// resolveCursor returns the position up to which this log equals the log that a
// peer read to obtain cursor.
func (r *Replica) resolveCursor(cursor wire.Cursor) storage.Position {
	boots := r.cursors.boots
	switch index := slices.IndexFunc(boots, func(boot wire.Cursor) bool { return boot.Boot == cursor.Boot }); index {
	case -1:
		return 0
	case len(boots) - 1:
		return cursor.Position
	default:
		// An old disk ends before the cursor, and later starts reuse the positions.
		return min(cursor.Position, boots[index+1].Position)
	}
}
