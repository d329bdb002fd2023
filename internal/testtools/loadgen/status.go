package loadgen

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// gossipStallTimeout is how long to wait for lagging verifiers that make no progress.
const gossipStallTimeout = 10 * time.Second

// fetchStatuses returns each node's status, or nil for a node that does not
// answer. Only shard 0 watches the nodes; the others get an empty list.
func (r *Run) fetchStatuses(ctx context.Context, timeout time.Duration) []*qcmeshv1.GetStatusResponse {
	if r.config.ShardIndex != 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	statuses := make([]*qcmeshv1.GetStatusResponse, len(r.endpoints))
	var calls sync.WaitGroup
	for node, endpoint := range r.endpoints {
		calls.Go(func() {
			if status, err := r.control.Service(endpoint).GetStatus(ctx, &qcmeshv1.GetStatusRequest{}); err == nil {
				statuses[node] = status
			}
		})
	}
	calls.Wait()
	return statuses
}

// waitForRegistryGossip waits until every reachable verifier has applied the
// registration, so that this work does not fall into the timed part.
func (r *Run) waitForRegistryGossip(ctx context.Context) {
	var targetSize uint64
	var previousSizes []uint64
	for progressAt := time.Now(); time.Since(progressAt) < gossipStallTimeout; {
		var sizes []uint64
		for _, status := range r.fetchStatuses(ctx, controlTimeout) {
			if status != nil {
				sizes = append(sizes, status.GetCheckpoint().GetSize())
			}
		}
		if len(sizes) > 0 && targetSize == 0 {
			targetSize = slices.Max(sizes)
		}
		if len(sizes) == 0 || slices.Min(sizes) >= targetSize || SleepUntil(ctx, time.Now().Add(pollInterval)) != nil {
			return
		}
		if !slices.Equal(sizes, previousSizes) {
			previousSizes, progressAt = sizes, time.Now()
		}
	}
	fmt.Fprintf(r.progress, "Warning: a verifier has only %d of %d registry entries\n", slices.Min(previousSizes), targetSize)
}

// subtractUsage returns the resource use of the nodes that answered both times.
// For a node that restarted in between, it covers only the last process.
func subtractUsage(after, before []*qcmeshv1.GetStatusResponse) (nodes []history.NodeUsage) {
	for node := range after {
		start, end := before[node].GetUsage(), after[node].GetUsage()
		id, err := topology.ParseNodeID(after[node].GetNodeId())
		if start == nil || end == nil || err != nil {
			continue
		}
		if before[node].BootId != after[node].BootId {
			start = new(qcmeshv1.Usage)
		}
		nodes = append(nodes, history.NodeUsage{
			Node:                  id,
			CPUSeconds:            end.CpuSeconds - start.CpuSeconds,
			PeerMessageCount:      end.SentPeerMessageCount - start.SentPeerMessageCount,
			SyncCount:             end.SyncCount - start.SyncCount,
			ResidentBytes:         end.ResidentBytes,
			PeerConnectionCount:   end.PeerConnectionCount,
			ClientConnectionCount: end.ClientConnectionCount,
		})
	}
	return nodes
}

// getProcessCPUTime returns 0 if the kernel does not provide it.
func getProcessCPUTime() time.Duration {
	var cpuTime unix.Timespec
	if unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &cpuTime) != nil {
		return 0
	}
	return time.Duration(cpuTime.Nano())
}
