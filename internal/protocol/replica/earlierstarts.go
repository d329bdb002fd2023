package replica

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const earlierStartsVersion = 1

var earlierStartsKey = storage.Key{Space: host.SpaceReplica, Round: 5}

// earlierStarts are the cold starts that have left the history, oldest first. Only clients' audits use them, so no peer gets them.
type earlierStarts []wire.ColdStart

func (s *earlierStarts) Code(c *codec.Coder) {
	codeVersion(c, earlierStartsVersion)
	codec.Slice(c, (*[]wire.ColdStart)(s), (*wire.ColdStart).Code)
}

func (r *Replica) saveEarlierStart(start wire.ColdStart) {
	starts := r.earlierStarts
	if !slices.ContainsFunc(starts, func(known wire.ColdStart) bool { return containsDisks(known, start) }) {
		r.earlierStarts = append(starts[max(0, len(starts)-maxEarlierStartCount+1):], start)
		r.host.PutUnreported(earlierStartsKey, 0, &r.earlierStarts)
	}
}
