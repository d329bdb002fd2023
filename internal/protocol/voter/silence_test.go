package voter

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestPeerIsSilentOnlyAfterAVote(t *testing.T) {
	v, now := &Voter{host: new(host.Host)}, time.Unix(1_800_000_000, 0)
	v.host.Layout = topology.Layout{Replicas: 3}
	require.Equal(t, "the silent peers after an idle period", v.silence.recordVote(now, 3, 0), 0)
	v.RecordPeerMessage(1)
	v.RecordPeerMessage(5)
	require.Equal(t, "the silent peers later", v.silence.recordVote(now.Add(maxPeerSilence), 3, 0), bitset.Only(2))
}
