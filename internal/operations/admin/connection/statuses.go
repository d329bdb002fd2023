package connection

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// StatusReply is one node's reply to GetStatus.
type StatusReply = Reply[qcmeshv1.GetStatusResponse]

// FetchStatuses asks each of nodes once. The reply of a revoked node, or of another node at its address, is an error.
func (c *Connection) FetchStatuses(ctx context.Context, nodes []topology.NodeID) []StatusReply {
	replies := CallEach(ctx, c, nodes, NodeClient.GetStatus, &qcmeshv1.GetStatusRequest{})
	for index, result := range replies {
		if result.Err == nil && result.Response.NodeId != result.Node.String() {
			replies[index] = StatusReply{Node: result.Node, Err: fmt.Errorf("%s answers at its address", result.Response.NodeId)}
		}
	}
	c.discardRevokedReplies(replies)
	return replies
}

// FindStatus returns the reply of node, which statuses must have.
func FindStatus(statuses []StatusReply, node topology.NodeID) StatusReply {
	return statuses[slices.IndexFunc(statuses, func(status StatusReply) bool { return status.Node == node })]
}

// ListReady returns the nodes that answered that they are ready.
func ListReady(statuses []StatusReply) []topology.NodeID {
	return ListAnswering(slices.DeleteFunc(slices.Clone(statuses), func(status StatusReply) bool { return !status.Response.GetReady() }))
}

// ErrRetired is the status of a node that the mesh has retired, but the admin directory has not.
var ErrRetired = errors.New("its group is retired")

// ListAnswering returns the nodes whose replies have no error.
func ListAnswering(statuses []StatusReply) []topology.NodeID {
	var nodes []topology.NodeID
	for _, status := range statuses {
		if status.Err == nil {
			nodes = append(nodes, status.Node)
		}
	}
	return nodes
}

// statusCheck returns what a node still lacks, or nil.
type statusCheck func(*qcmeshv1.GetStatusResponse) error

// CheckStatuses returns the nodes that did not answer or fail check, and the failure of the last one.
func CheckStatuses(statuses []StatusReply, check statusCheck) (failed []topology.NodeID, failure error) {
	for _, status := range statuses {
		if status.Err == nil {
			status.Err = check(status.Response)
		}
		if status.Err != nil {
			failed, failure = append(failed, status.Node), fmt.Errorf("%s: %w", status.Node, status.Err)
		}
	}
	if len(failed) > 1 {
		failure = fmt.Errorf("%w (%d nodes fail this check)", failure, len(failed))
	}
	return failed, failure
}

// WaitForNodes polls the status of nodes until check has passed for each.
func (c *Connection) WaitForNodes(ctx context.Context, nodes []topology.NodeID, check statusCheck) error {
	return c.WaitUntil(ctx, func() (failure error) {
		nodes, failure = CheckStatuses(c.FetchStatuses(ctx, nodes), check)
		return failure
	})
}

// CheckVoting does not wait for the end of a refill, which can take hours.
func CheckVoting(status *qcmeshv1.GetStatusResponse) error {
	if !status.Ready && !status.CatchingUp {
		return errors.New("waiting for " + status.WaitingFor)
	}
	return nil
}
