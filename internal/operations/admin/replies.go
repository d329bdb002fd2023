package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func listAnswering(statuses []statusReply) []topology.NodeID {
	var nodes []topology.NodeID
	for _, status := range statuses {
		if status.err == nil {
			nodes = append(nodes, status.node)
		}
	}
	return nodes
}

func findLongestLog(statuses []statusReply) statusReply {
	return slices.MaxFunc(statuses, func(a, b statusReply) int {
		return cmp.Compare(a.response.GetCheckpoint().GetSize(), b.response.GetCheckpoint().GetSize())
	})
}

func hasTrust(status *qcmeshv1.GetStatusResponse, trust quorum.Trust) bool {
	return status.GetDiskTrust() == trust.String()
}

func selectByTrust(statuses []statusReply, trust quorum.Trust) []statusReply {
	return slices.DeleteFunc(slices.Clone(statuses), func(status statusReply) bool { return !hasTrust(status.response, trust) })
}

type statusReply = reply[qcmeshv1.GetStatusResponse]

func (o *Observer) fetchStatuses(ctx context.Context, nodes []topology.NodeID) []statusReply {
	return o.fetchStatusesWith(ctx, nodes, new(qcmeshv1.GetStatusRequest))
}

func (o *Observer) fetchStatusesWith(ctx context.Context, nodes []topology.NodeID, request *qcmeshv1.GetStatusRequest) []statusReply {
	replies := callEach(ctx, o, nodes, nodeClient.GetStatus, request)
	for index, result := range replies {
		if result.err == nil && result.response.NodeId != result.node.String() {
			replies[index] = statusReply{node: result.node, err: fmt.Errorf("%s answers at its address", result.response.NodeId)}
		}
	}
	o.discardRevokedReplies(replies)
	return replies
}

// findStatus returns the reply of node, which statuses must have.
func findStatus(statuses []statusReply, node topology.NodeID) statusReply {
	return statuses[slices.IndexFunc(statuses, func(status statusReply) bool { return status.node == node })]
}

func hasAny(statuses []statusReply, matches func(*qcmeshv1.GetStatusResponse) bool) bool {
	return slices.ContainsFunc(statuses, func(status statusReply) bool { return status.err == nil && matches(status.response) })
}

func listReady(owners []statusReply) []statusReply {
	return slices.DeleteFunc(slices.Clone(owners), func(owner statusReply) bool { return !owner.response.GetReady() })
}

// countOwners returns how many of nodes are in group.
func (o *Observer) countOwners(nodes []topology.NodeID, group topology.GroupID) int {
	return len(slices.DeleteFunc(slices.Clone(nodes), func(node topology.NodeID) bool { return o.layout.Group(node) != group }))
}

func (o *Observer) hasMajority(nodes []topology.NodeID, group topology.GroupID) bool {
	return o.countOwners(nodes, group) >= o.layout.Majority()
}

func (o *Observer) listGroupsWithMajority(statuses []statusReply, matches func(*qcmeshv1.GetStatusResponse) bool) []topology.GroupID {
	return o.listGroupsWithCount(statuses, o.layout.Majority(), matches)
}

// listGroupsWithCount returns the groups in which at least minCount owners match.
func (o *Observer) listGroupsWithCount(statuses []statusReply, minCount int, matches func(*qcmeshv1.GetStatusResponse) bool) []topology.GroupID {
	counts := map[topology.GroupID]int{}
	for _, status := range statuses {
		if matches(status.response) {
			counts[o.layout.Group(status.node)]++
		}
	}
	return slices.DeleteFunc(o.listGroups(), func(group topology.GroupID) bool { return counts[group] < minCount })
}
