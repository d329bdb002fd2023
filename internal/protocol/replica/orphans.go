package replica

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

var skippedOrphansKey = storage.Key{Space: host.SpaceOrphans, Round: 1}

// skippedOrphans has, by slot, the epoch count at which the peer's log must be compared
// again, or zero.
//
// An orphan is a record whose epoch a salvage has erased from its store's registry log. No
// copy takes one, because a restore may give its ID to another epoch. The peer checks that
// once it has the entry. It may then acknowledge the record without writing it again.
type skippedOrphans [topology.MaxReplicas]uint32

func (s *skippedOrphans) Code(c *codec.Coder) {
	for slot := range s {
		codec.Uint(c, &s[slot])
	}
}

// hasUncheckedRecords reports whether m has an orphan whose epoch ID this node knows. The
// fetch must then be repeated, until the peer has pulled that entry.
func (c *copier) hasUncheckedRecords(m *wire.FetchReply) bool {
	state := c.host.Registry
	return m.Checkpoint.Size < state.Size() && slices.ContainsFunc(m.Records, func(stored wire.StoredRecord) bool {
		return stored.Key.Space < state.EpochCount() && state.FindRegistration(stored.Key.Space) >= m.Checkpoint.Size
	})
}

// skipOrphan reports whether the peer's record at key is an orphan, and remembers that.
func (c *copier) skipOrphan(slot int, key storage.Key) bool {
	if key.Space < c.host.Registry.EpochCount() {
		return false
	}
	if count := &c.skippedOrphans[slot]; *count == 0 || key.Space+1 < *count {
		*count = key.Space + 1
		c.host.PutUnreported(skippedOrphansKey, 0, &c.skippedOrphans)
	}
	return true
}

// rewindForOrphans resets each cursor that has passed an orphan whose epoch ID is now known.
func (c *copier) rewindForOrphans() {
	for slot, count := range c.skippedOrphans[:c.host.Layout.Replicas] {
		if count != 0 && count <= c.host.Registry.EpochCount() {
			c.forgetCoverage()
			c.sources[slot], c.cursors.copied[slot], c.skippedOrphans[slot] = source{}, wire.Cursor{}, 0
			c.cursors.saveCursors()
			c.host.PutUnreported(skippedOrphansKey, 0, &c.skippedOrphans)
		}
	}
}
