package connection

import (
	"context"
	"errors"
	"fmt"
	"math"

	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// Consistency is the result of comparing the nodes' registry checkpoints.
type Consistency string

const (
	// Consistent means that every node answered with the same checkpoint.
	Consistent Consistency = "consistent"
	// Lagging means that every node answered, and some have a shorter log.
	Lagging Consistency = "lagging"
	// Incomplete means that a node did not answer.
	Incomplete Consistency = "incomplete"
	// SplitView means that two logs differ at one size.
	SplitView Consistency = "split-view"
)

// CompareCheckpoints compares the registry logs that replies show.
func CompareCheckpoints(replies []StatusReply) Consistency {
	result := Consistent
	headsBySize := map[uint64]string{}
	for _, status := range replies {
		if status.Err != nil {
			result = Incomplete
			continue
		}
		size, head := status.Response.Checkpoint.GetSize(), string(status.Response.Checkpoint.GetHeadHash())
		if other, found := headsBySize[size]; status.Response.SplitView || found && other != head {
			return SplitView
		}
		headsBySize[size] = head
	}
	if result == Consistent && len(headsBySize) > 1 {
		return Lagging
	}
	return result
}

// LogTarget is the size of the longest registry log, which every node must reach. It ignores later
// entries, and decreases if the longest log was an abandoned one whose node has set its store aside.
type LogTarget struct{ size uint64 }

// NewLogTarget returns a target whose size the first CheckReached sets.
func NewLogTarget() *LogTarget { return &LogTarget{size: math.MaxUint64} }

// CheckReached fails unless all of statuses show one log of at least the target size.
func (t *LogTarget) CheckReached(statuses []StatusReply) error {
	if err := CheckSingleView(statuses); err != nil {
		return err
	}
	var longestSize uint64
	for _, status := range statuses {
		longestSize = max(longestSize, status.Response.Checkpoint.GetSize())
	}
	t.size = min(t.size, longestSize)
	_, failure := CheckStatuses(statuses, func(status *qcmeshv1.GetStatusResponse) error {
		if size := status.Checkpoint.GetSize(); size < t.size {
			return fmt.Errorf("the registry log has %d entries, expected %d", size, t.size)
		}
		return nil
	})
	return failure
}

// CheckSingleView fails unless every node has answered, and no two logs differ. Logs also differ
// just before a node sets an abandoned one aside, so callers wait for it to pass.
func CheckSingleView(statuses []StatusReply) error {
	if CompareCheckpoints(statuses) == SplitView {
		return errors.New("the registry log has a split view, which a restore cannot resolve")
	}
	_, failure := CheckStatuses(statuses, func(*qcmeshv1.GetStatusResponse) error { return nil })
	return failure
}

// WaitForLongestLog waits until the nodes that answered in statuses hold the longest of their logs.
func (c *Connection) WaitForLongestLog(ctx context.Context, statuses []StatusReply) error {
	target := NewLogTarget()
	return c.WaitUntil(ctx, func() error { return target.CheckReached(c.FetchStatuses(ctx, ListAnswering(statuses))) })
}
