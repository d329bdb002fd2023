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

// MeasureNodeClocks returns, for each node that has answered, how far its clock is ahead of this machine's plus lag.
// A node reads its clock before its reply arrives, so latency can only shorten the lead.
func MeasureNodeClocks(statuses []StatusReply, lag time.Duration) map[topology.NodeID]credentials.NodeClock {
	clocks := map[topology.NodeID]credentials.NodeClock{}
	for _, status := range statuses {
		if clock := status.Response.GetUnixTimeMs(); clock != 0 {
			clocks[status.Node] = credentials.NodeClock{
				KeyGeneration: topology.KeyGeneration(status.Response.KeyGeneration),
				Lead:          max(time.UnixMilli(int64(clock)).Sub(status.ReceivedAt.Add(lag)), 0),
			}
		}
	}
	return clocks
}
