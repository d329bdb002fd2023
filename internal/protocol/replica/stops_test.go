package replica

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// earlierStopList is the layout of a stopList whose base is in use.
type earlierStopList struct {
	base wire.Progress
	ends []wire.Progress
}

func (s *earlierStopList) Code(c *codec.Coder) {
	codeVersion(c, stopsVersion)
	s.base.Code(c)
	codec.Slice(c, &s.ends, (*wire.Progress).Code)
}

func TestBaseOfAnEarlierStopListCoversOnlyItsIncarnation(t *testing.T) {
	var stops stopList
	earlier := &earlierStopList{base: wire.Progress{Incarnation: 5, Position: 100}, ends: []wire.Progress{{Incarnation: 3, Position: 40}}}
	require.NoError(t, codec.Decode(codec.Append(nil, earlier), &stops))
	for progress, expected := range map[wire.Progress]bool{
		{Incarnation: 5, Position: 100}: true, {Incarnation: 3, Position: 40}: true, {Incarnation: 5, Position: 101}: false, {Incarnation: 4, Position: 1}: false,
	} {
		require.Equal(t, "coversProgress", stops.coversProgress(progress), expected)
	}
	require.Equal(t, "the last end", stops.ends[len(stops.ends)-1], earlier.ends[0])
}
