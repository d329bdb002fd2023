package meshclient

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func ListAnswering(statuses []StatusReply) []topology.NodeID {
	var nodes []topology.NodeID
	for _, status := range statuses {
		if status.Err == nil {
			nodes = append(nodes, status.Node)
		}
	}
	return nodes
}

func FindLongestLog(statuses []StatusReply) StatusReply {
	return slices.MaxFunc(statuses, func(a, b StatusReply) int {
		return cmp.Compare(a.Response.GetCheckpoint().GetSize(), b.Response.GetCheckpoint().GetSize())
	})
}

func HasTrust(status *qcmeshv1.GetStatusResponse, trust quorum.Trust) bool {
	return status.GetDiskTrust() == trust.String()
}

func SelectByTrust(statuses []StatusReply, trust quorum.Trust) []StatusReply {
	return slices.DeleteFunc(slices.Clone(statuses), func(status StatusReply) bool { return !HasTrust(status.Response, trust) })
}

type StatusReply = Reply[qcmeshv1.GetStatusResponse]

func (o *Observer) FetchStatuses(ctx context.Context, nodes []topology.NodeID) []StatusReply {
	return o.fetchStatusesWith(ctx, nodes, new(qcmeshv1.GetStatusRequest))
}

func (o *Observer) fetchStatusesWith(ctx context.Context, nodes []topology.NodeID, request *qcmeshv1.GetStatusRequest) []StatusReply {
	replies := CallEach(ctx, o, nodes, NodeClient.GetStatus, request)
	for index, result := range replies {
		if result.Err == nil && result.Response.NodeId != result.Node.String() {
			replies[index] = StatusReply{Node: result.Node, Err: fmt.Errorf("%s answers at its address", result.Response.NodeId)}
		}
	}
	o.DiscardRevokedReplies(replies)
	return replies
}

// FindStatus returns the reply of node, which statuses must have.
func FindStatus(statuses []StatusReply, node topology.NodeID) StatusReply {
	return statuses[slices.IndexFunc(statuses, func(status StatusReply) bool { return status.Node == node })]
}

func HasAny(statuses []StatusReply, matches func(*qcmeshv1.GetStatusResponse) bool) bool {
	return slices.ContainsFunc(statuses, func(status StatusReply) bool { return status.Err == nil && matches(status.Response) })
}

func ListReady(owners []StatusReply) []StatusReply {
	return slices.DeleteFunc(slices.Clone(owners), func(owner StatusReply) bool { return !owner.Response.GetReady() })
}

// CountOwners returns how many of nodes are in group.
func (o *Observer) CountOwners(nodes []topology.NodeID, group topology.GroupID) int {
	return len(slices.DeleteFunc(slices.Clone(nodes), func(node topology.NodeID) bool { return o.Layout.Group(node) != group }))
}

func (o *Observer) HasMajority(nodes []topology.NodeID, group topology.GroupID) bool {
	return o.CountOwners(nodes, group) >= o.Layout.Majority()
}

func (o *Observer) ListGroupsWithMajority(statuses []StatusReply, matches func(*qcmeshv1.GetStatusResponse) bool) []topology.GroupID {
	return o.ListGroupsWithCount(statuses, o.Layout.Majority(), matches)
}

// ListGroupsWithCount returns the groups in which at least minCount owners match.
func (o *Observer) ListGroupsWithCount(statuses []StatusReply, minCount int, matches func(*qcmeshv1.GetStatusResponse) bool) []topology.GroupID {
	counts := map[topology.GroupID]int{}
	for _, status := range statuses {
		if matches(status.Response) {
			counts[o.Layout.Group(status.Node)]++
		}
	}
	return slices.DeleteFunc(o.ListGroups(), func(group topology.GroupID) bool { return counts[group] < minCount })
}
