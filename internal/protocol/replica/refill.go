package replica

import (
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const refillVersion = 1

var refillKey = storage.Key{Space: host.SpaceReplica, Round: 2}

// refillState spares the peers of a refilled disk the comparison of its whole log, for which a cold
// start would wait. A peer that has joined the refill's sources has every record that the refill wrote.
type refillState struct {
	// finished is the stored description of this disk's refill, if there is one.
	finished wire.Refill
	// sources is not nil while this process refills an empty store.
	sources []wire.Cursor
	// startCursors are the node's cursors at its start. A cold start replaces the boot IDs in the current ones.
	startCursors [topology.MaxReplicas]wire.Cursor
}

func (s *refillState) Code(c *codec.Coder) {
	codec.Version(c, refillVersion)
	s.finished.Code(c)
}

func (r *Replica) loadRefill(logEnd storage.Position) {
	r.host.Load(refillKey, &r.refill)
	r.refill.startCursors = r.cursors.copied
	if logEnd == 0 {
		r.refill.sources = make([]wire.Cursor, r.host.Layout.Replicas)
	}
}

// recordFetch notes that the refill may get the record at position of slot's log in boot.
func (s *refillState) recordFetch(slot int, boot wire.BootID, position storage.Position) {
	switch {
	case s.sources == nil:
	case s.sources[slot].Boot == 0 || s.sources[slot].Boot == boot:
		s.sources[slot] = wire.Cursor{Boot: boot, Position: max(s.sources[slot].Position, position+1)}
	default:
		s.sources = nil // The peer has restarted, perhaps from an old disk, so one cursor cannot name both logs.
	}
}

// finishRefill must run before the node stores any record that is not a copy.
func (r *Replica) finishRefill() {
	if h, s := r.host, &r.refill; s.sources != nil {
		s.finished, s.sources = wire.Refill{End: wire.Cursor{Boot: r.boot, Position: h.Store.GetEnd()}, Sources: s.sources}, nil
		h.Put(refillKey, 0, s)
	}
}

// describeRefill returns the part of the refill that a scan from start to end covers, if there is one.
func (r *Replica) describeRefill(start storage.Position, end wire.Cursor) wire.Refill {
	end.Position = min(end.Position, r.resolveCursor(r.refill.finished.End))
	if end.Position <= start {
		return wire.Refill{}
	}
	return wire.Refill{End: end, Sources: r.refill.finished.Sources}
}

// hasJoinedSources reports whether this node has every record of a peer's refill.
func (r *Replica) hasJoinedSources(refill *wire.Refill) bool {
	if len(refill.Sources) != r.host.Layout.Replicas || r.skippedOrphans != (skippedOrphans{}) || len(r.repair.lost) > 0 {
		return false
	}
	for slot, source := range refill.Sources {
		switch {
		case source.Boot == 0:
		case slot == r.host.Slot && r.resolveCursor(source) == source.Position:
		case hasReached(r.cursors.copied[slot], source) || hasReached(r.refill.startCursors[slot], source):
		default:
			return false
		}
	}
	return true
}
