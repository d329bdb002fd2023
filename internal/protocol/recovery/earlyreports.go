package recovery

import (
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const earlyProgressVersion = 1

var earlyProgressKey = storage.Key{Space: host.SpaceReplica, Round: 48}

// earlyProgress is the last incarnation that has voted early on the disk, and the position at which it stopped, or 0 while it runs.
// An early voter reports like an active node, and this value tells its own reports from those of a disk that was lost.
type earlyProgress struct{ wire.Progress }

func (p *earlyProgress) Code(c *codec.Coder) {
	codec.Version(c, earlyProgressVersion)
	p.Progress.Code(c)
}

// recordStart precedes the first early vote of incarnation.
func (p *earlyProgress) recordStart(h *host.Host, incarnation quorum.Incarnation) {
	p.Progress = wire.Progress{Incarnation: incarnation}
	h.Put(earlyProgressKey, 0, p)
}

// recordStop stores end, unless the incarnation has one already, or has become active.
func (p *earlyProgress) recordStop(h *host.Host, lastActive quorum.Incarnation, end storage.Position) {
	if p.Incarnation > lastActive && p.Position == 0 {
		p.Position = end
		h.PutUnreported(earlyProgressKey, 0, p)
	}
}
