package admin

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

// waitForLongestLog waits until the nodes that answered in statuses hold the longest of their logs.
func (o *Observer) waitForLongestLog(ctx context.Context, statuses []statusReply) error {
	target := newLogTarget()
	return o.waitUntil(ctx, func() error { return target.checkReached(o.fetchStatuses(ctx, listAnswering(statuses))) })
}

func newLogTarget() *logTarget { return &logTarget{size: math.MaxUint64} }

// checkReached fails unless all of statuses show one log of at least the target size.
func (t *logTarget) checkReached(statuses []statusReply) error {
	if err := checkSingleView(statuses); err != nil || len(statuses) == 0 {
		return err
	}
	t.size = min(t.size, findLongestLog(statuses).response.Checkpoint.GetSize())
	for _, reply := range statuses {
		status := reply.response
		// Between an order and its seal, a node takes entries only from an active registry group.
		awaitsSeal := topology.GroupID(status.Group) != topology.RegistryGroup && status.RestoreId != 0 && !status.Ready
		if size := status.Checkpoint.GetSize(); size < t.size && !awaitsSeal {
			return fmt.Errorf("%s: the registry log has %d entries, expected %d", reply.node, size, t.size)
		}
	}
	return nil
}

// checkSingleView fails unless every node has answered, and no two logs differ. Logs also differ
// just before a node sets an abandoned one aside, so callers wait for it to pass.
func checkSingleView(statuses []statusReply) error {
	if compareCheckpoints(statuses) == SplitView {
		return errors.New("the registry log has a split view, which a restore cannot resolve")
	}
	for _, status := range statuses {
		if status.err != nil {
			return fmt.Errorf("%s: %w", status.node, status.err)
		}
	}
	return nil
}
