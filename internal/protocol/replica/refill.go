package replica

import (
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/record"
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
	// isJoiningSource means that the running write is from a peer's log.
	isJoiningSource bool
	// rewriteKeys has the keys of all other writes before pending.End, which are for early votes. Each is written again
	// after that position. Then pending replaces finished, and rewriteEnd is the end of the log.
	rewriteKeys []storage.Key
	pending     wire.Refill
	rewriteEnd  storage.Position
	// openLoadCount counts the loads of the rewrite.
	openLoadCount int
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
		r.refill.sources = make([]wire.Cursor, topology.MaxReplicas)
	}
}

// recordFetch notes that the refill may get the record at position of slot's log in boot.
func (s *refillState) recordFetch(slot int, boot wire.BootID, position storage.Position) {
	switch {
	case s.sources == nil:
	case s.sources[slot].Boot == 0 || s.sources[slot].Boot == boot:
		s.sources[slot] = wire.Cursor{Boot: boot, Position: max(s.sources[slot].Position, position+1)}
	default:
		s.sources, s.rewriteKeys = nil, nil // The peer has restarted, perhaps from an old disk, so one cursor cannot name both logs.
	}
}

// joinSourceRecord is joinCopiedRecord for a value that recordFetch has seen.
func (r *Replica) joinSourceRecord(key storage.Key, own, copied *record.Stored) {
	r.refill.isJoiningSource = true
	r.joinCopiedRecord(key, own, copied)
	r.refill.isJoiningSource = false
}

// recordRefillWrite must precede each write of a record. It does not access the store's buffer.
func (r *Replica) recordRefillWrite(key storage.Key) {
	if s := &r.refill; s.sources != nil && !s.isJoiningSource {
		if s.rewriteKeys = append(s.rewriteKeys, key); len(s.rewriteKeys) == maxRewriteKeyCount {
			r.endRefill()
		}
	}
}

// endRefill makes the log so far the pending refill.
func (r *Replica) endRefill() {
	if s := &r.refill; s.sources != nil {
		s.pending, s.sources = wire.Refill{End: wire.Cursor{Boot: r.boot, Position: r.host.Store.GetEnd()}, Sources: s.sources}, nil
	}
}

// driveRefillRewrite writes a batch of rewriteKeys again, and stores the pending refill after the last.
func (r *Replica) driveRefillRewrite() {
	h, s := r.host, &r.refill
	if s.pending.Sources == nil || s.openLoadCount > 0 {
		return
	}
	if len(s.rewriteKeys) == 0 {
		s.finished, s.pending, s.rewriteKeys, s.rewriteEnd = s.pending, wire.Refill{}, nil, h.Store.GetEnd()
		h.Put(refillKey, 0, s)
		return
	}
	for len(s.rewriteKeys) > 0 && s.openLoadCount < rewriteBatchSize && r.IsServing() && !h.IsBacklogged() {
		key := s.rewriteKeys[len(s.rewriteKeys)-1]
		isQueued := r.LoadStoredLater(key, func(stored *record.Stored) {
			if s.openLoadCount--; !stored.IsEmpty() && !h.FindEpoch(key).IsPruned(key.Round) {
				h.Put(key, stored.ComputeFingerprint(&r.fingerprintKey), stored)
			}
		})
		if !isQueued {
			return
		}
		s.rewriteKeys, s.openLoadCount = s.rewriteKeys[:len(s.rewriteKeys)-1], s.openLoadCount+1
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
	if len(refill.Sources) == 0 || len(refill.Sources) > topology.MaxReplicas || r.skippedOrphans != (skippedOrphans{}) || len(r.repair.lost) > 0 {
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
