package replica

import (
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const skippedTimeVersion = 1

var skippedTimeKey = storage.Key{Space: host.SpaceReplica, Round: 64}

// skippedTime is the last time at which a recovery learned of a prune of this group's keys, in Unix milliseconds, or 0.
// The disk may have lost marks of those keys. A recovery copies no pruned record, so the store's pruned time would omit them.
type skippedTime uint64

func (t *skippedTime) Code(c *codec.Coder) {
	codec.Version(c, skippedTimeVersion)
	codec.Uint(c, t)
}

// observePrune precedes the write of an entry that prunes keys of this group. Their seal is earlier, and so are their marks.
func (r *Replica) observePrune() {
	if now := skippedTime(r.GetGroupTime().UnixMilli()); !r.host.Active && now > r.skippedTime {
		r.skippedTime = now
		r.host.PutUnreported(skippedTimeKey, 0, &r.skippedTime)
	}
}

// GetSkippedUnixMilli returns a time that follows every pruned mark which this owner's recoveries have not copied.
func (r *Replica) GetSkippedUnixMilli() uint64 { return uint64(r.skippedTime) }
