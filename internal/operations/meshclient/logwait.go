package meshclient

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// logTarget is the size of the longest registry log, which every node must reach. It ignores later
// entries, and decreases if the longest log was an abandoned one whose node has set its store aside.
type logTarget struct{ size uint64 }

// WaitForLongestLog waits until the nodes that answered in statuses hold the longest of their logs.
func (o *Observer) WaitForLongestLog(ctx context.Context, statuses []StatusReply) error {
	target := NewLogTarget()
	return o.WaitUntil(ctx, func() error { return target.CheckReached(o.FetchStatuses(ctx, ListAnswering(statuses))) })
}

func NewLogTarget() *logTarget { return &logTarget{size: math.MaxUint64} }

// CheckReached fails unless all of statuses show one log of at least the target size.
func (t *logTarget) CheckReached(statuses []StatusReply) error {
	if err := CheckSingleView(statuses); err != nil || len(statuses) == 0 {
		return err
	}
	t.size = min(t.size, FindLongestLog(statuses).Response.Checkpoint.GetSize())
	for _, reply := range statuses {
		status := reply.Response
		// Between an order and its seal, a node takes entries only from an active registry group.
		awaitsSeal := topology.GroupID(status.Group) != topology.RegistryGroup && status.RestoreId != 0 && !status.Ready
		if size := status.Checkpoint.GetSize(); size < t.size && !awaitsSeal {
			return fmt.Errorf("%s: the registry log has %d entries, expected %d", reply.Node, size, t.size)
		}
	}
	return nil
}

// CheckSingleView fails unless every node has answered, and no two logs differ. Logs also differ
// just before a node sets an abandoned one aside, so callers wait for it to pass.
func CheckSingleView(statuses []StatusReply) error {
	if compareCheckpoints(statuses) == SplitView {
		return errors.New("the registry log has a split view, which a restore cannot resolve")
	}
	for _, status := range statuses {
		if status.Err != nil {
			return fmt.Errorf("%s: %w", status.Node, status.Err)
		}
	}
	return nil
}
