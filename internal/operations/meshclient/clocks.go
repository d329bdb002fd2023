package meshclient

import (
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// ListClocks returns the times that the nodes have reported, in ascending order.
func ListClocks(statuses []StatusReply) (clocks []time.Time) {
	for _, status := range statuses {
		if clock := status.Response.GetUnixTimeMs(); clock != 0 {
			clocks = append(clocks, time.UnixMilli(int64(clock)))
		}
	}
	slices.SortFunc(clocks, time.Time.Compare)
	return clocks
}

// MeasureClockLag returns how far now is behind the clocks of most nodes, or 0. It corrects the removal times of all nodes,
// also of those that do not answer, so it needs as many answers as form a majority.
func (o *Observer) MeasureClockLag(statuses []StatusReply, now time.Time) time.Duration {
	clocks := ListClocks(statuses)
	if len(clocks) < o.Layout.Majority() {
		return 0
	}
	return max(clocks[(len(clocks)-1)/2].Sub(now), 0)
}

// MeasureNodeClocks returns how far each node's clock is ahead of this machine's plus lag. For a node that has not answered, it takes
// the lower median of its peers' samples, and the key in the address book. A clock is read before its message arrives, so latency can only shorten the lead.
func (o *Observer) MeasureNodeClocks(statuses []StatusReply, lag time.Duration) map[topology.NodeID]credentials.NodeClock {
	clocks, sampledLeads := map[topology.NodeID]credentials.NodeClock{}, map[topology.NodeID][]time.Duration{}
	for _, status := range statuses {
		measureLead := func(unixTimeMs uint64) time.Duration {
			return max(time.UnixMilli(int64(unixTimeMs)).Sub(status.ReceivedAt.Add(lag)), 0)
		}
		if clock := status.Response.GetUnixTimeMs(); clock != 0 {
			clocks[status.Node] = credentials.NodeClock{KeyGeneration: topology.KeyGeneration(status.Response.KeyGeneration), Lead: measureLead(clock)}
		}
		for _, sample := range status.Response.GetPeerClocks() {
			if peer, err := topology.ParseNodeID(sample.NodeId); err == nil {
				sampledLeads[peer] = append(sampledLeads[peer], measureLead(sample.UnixTimeMs))
			}
		}
	}
	for peer, leads := range sampledLeads {
		if _, hasAnswered := clocks[peer]; !hasAnswered {
			slices.Sort(leads)
			clocks[peer] = credentials.NodeClock{KeyGeneration: o.Addresses.GetKeys(peer).MinGeneration, Lead: leads[(len(leads)-1)/2]}
		}
	}
	return clocks
}
