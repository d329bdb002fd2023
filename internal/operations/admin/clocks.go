package admin

import (
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// listClocks returns the times that the nodes have reported, in ascending order.
func listClocks(statuses []statusReply) (clocks []time.Time) {
	for _, status := range statuses {
		if clock := status.response.GetUnixTimeMs(); clock != 0 {
			clocks = append(clocks, time.UnixMilli(int64(clock)))
		}
	}
	slices.SortFunc(clocks, time.Time.Compare)
	return clocks
}

// measureClockLag returns how far now is behind the clocks of most nodes, or 0. It corrects the removal times of all nodes,
// also of those that do not answer, so it needs as many answers as form a majority.
func (o *Observer) measureClockLag(statuses []statusReply, now time.Time) time.Duration {
	clocks := listClocks(statuses)
	if len(clocks) < o.layout.Majority() {
		return 0
	}
	return max(clocks[(len(clocks)-1)/2].Sub(now), 0)
}

// measureNodeClocks returns, for each node that has answered, how far its clock is ahead of this machine's plus lag.
// A node reads its clock before its reply arrives, so latency can only shorten the lead.
func measureNodeClocks(statuses []statusReply, lag time.Duration) map[topology.NodeID]credentials.NodeClock {
	clocks := map[topology.NodeID]credentials.NodeClock{}
	for _, status := range statuses {
		if clock := status.response.GetUnixTimeMs(); clock != 0 {
			clocks[status.node] = credentials.NodeClock{
				KeyGeneration: topology.KeyGeneration(status.response.KeyGeneration),
				Lead:          max(time.UnixMilli(int64(clock)).Sub(status.receivedAt.Add(lag)), 0),
			}
		}
	}
	return clocks
}
