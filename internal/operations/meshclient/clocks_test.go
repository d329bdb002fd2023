package meshclient

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func TestSilentNodeGetsTheLowerMedianOfItsPeersClockSamples(t *testing.T) {
	now := time.UnixMilli(1_800_000_000_000)
	var statuses []StatusReply
	for node, lead := range []time.Duration{time.Hour, 100 * time.Hour, -time.Hour, 2 * time.Hour} {
		sampled := uint64(now.Add(lead).UnixMilli())
		statuses = append(statuses, StatusReply{Node: topology.NodeID(node), ReceivedAt: now, Response: &qcmeshv1.GetStatusResponse{
			UnixTimeMs: uint64(now.UnixMilli()),
			PeerClocks: []*qcmeshv1.PeerClock{{NodeId: "node-0", UnixTimeMs: sampled}, {NodeId: "node-4", UnixTimeMs: sampled}},
		}})
	}
	observer := Observer{Addresses: topology.AddressBook{Nodes: make([]topology.Address, 6)}}
	observer.Addresses.Find(4).Keys.MinGeneration = 7
	expected := map[topology.NodeID]credentials.NodeClock{0: {}, 1: {}, 2: {}, 3: {}, 4: {KeyGeneration: 7, Lead: time.Hour}}
	require.Equal(t, "clocks", observer.MeasureNodeClocks(statuses, 0), expected)
}
