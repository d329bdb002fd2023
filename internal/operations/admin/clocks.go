package admin

import (
	"slices"
	"time"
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

// measureClockLag returns how far now is behind the clocks of most nodes, or 0. A removal time before the node's own clock would void its
// real receipts. It needs as many answers as form a majority, because a later time would let a stolen key sign valid ones.
func (o *Observer) measureClockLag(statuses []statusReply, now time.Time) time.Duration {
	clocks := listClocks(statuses)
	if len(clocks) < o.layout.Majority() {
		return 0
	}
	return max(clocks[(len(clocks)-1)/2].Sub(now), 0)
}
