package voter

import "github.com/wilhaven/qcmesh/internal/model/topology"

// isConfirmingOwner reports whether node confirms its votes with a majority for a collector that may assume
// too small a group. Such a collector reaches only the first owners of the true group. It may count too few
// votes and, beyond group 0, it compares their incarnations at the wrong slots. Every set of votes with either
// defect includes a confirming owner. In groups of five, those are node-0, node-1 and node-5.
func isConfirmingOwner(layout topology.Layout, node topology.NodeID) bool {
	group := layout.Group(node)
	for assumed := (topology.Layout{Replicas: 1}); assumed.Replicas < layout.Replicas; assumed.Replicas++ {
		if (group > 0 || assumed.Majority() < layout.Majority()) && node <= assumed.Owner(group, assumed.Replicas-assumed.Majority()) {
			return true
		}
	}
	return false
}
