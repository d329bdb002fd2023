package reference

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
)

const (
	probeInterval = 100 * time.Millisecond
	// A run without a start time waits allReplicasTimeout for all replicas, and
	// quorumTimeout for a quorum of each group.
	allReplicasTimeout = 5 * time.Second
	quorumTimeout      = time.Minute
	finalUsageTimeout  = time.Second
)

// usagePhase is the request ID of a kindGetUsage message.
type usagePhase uint64

const (
	phaseProbe usagePhase = iota
	phaseTimedStart
	phaseTimedEnd
	phaseCount
)

// remoteReplica is the load generator's view of a replica.
type remoteReplica struct {
	connection
	site         string
	isResponsive bool
	usage        [phaseCount]*usageCounters
}

func (r *remoteReplica) recordUsage(reply message) {
	if phase := usagePhase(reply.getID()); phase < phaseCount {
		r.usage[phase] = new(usageCounters)
		_, _ = binary.Decode(reply[headerBytes:], binary.LittleEndian, r.usage[phase]) // the reply has a fixed size
	}
}

func (g *generator) requestUsage(r *remoteReplica, phase usagePhase) {
	g.network.send(&r.connection, g.request.setHeader(kindGetUsage, uint64(phase)))
}

// probeReplicas reconnects to the replicas that have failed, at most once per probeInterval.
func (g *generator) probeReplicas(now time.Time) {
	if now.Before(g.nextProbeAt) {
		return
	}
	g.nextProbeAt = now.Add(probeInterval)
	for _, r := range g.replicas {
		if !r.isAvailable() {
			r.isResponsive = false
			g.requestUsage(r, phaseProbe)
		}
	}
}

func (r *remoteReplica) isAvailable() bool { return r.isResponsive && r.socket != closedSocket }

// pollUntil handles replies until isDone is true or deadline has passed.
func (g *generator) pollUntil(ctx context.Context, deadline time.Time, isDone func() bool) error {
	for now := time.Now(); now.Before(deadline) && !isDone() && ctx.Err() == nil; now = time.Now() {
		g.probeReplicas(now)
		g.network.flush()
		if err := g.network.poll(now.Add(min(deadline.Sub(now), probeInterval))); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// checkGroups returns an error if a group has fewer than minCount available replicas.
func (g *generator) checkGroups(minCount int) error {
	for group := range slices.Chunk(g.replicas, ReplicaCount) {
		unavailable := slices.DeleteFunc(slices.Clone(group), (*remoteReplica).isAvailable)
		if count := ReplicaCount - len(unavailable); count < minCount {
			return fmt.Errorf("%d replicas in the group of %s answer, expected %d", count, unavailable[0].peer, minCount)
		}
	}
	return nil
}

// connect returns when the warm-up is to start, and sets the history's origin.
func (g *generator) connect(ctx context.Context) error {
	now := time.Now()
	deadline := now.Add(quorumTimeout)
	isDone := func() bool {
		return g.checkGroups(ReplicaCount) == nil || time.Since(now) > allReplicasTimeout && g.checkGroups(quorumSize) == nil
	}
	hasStartTime := !g.StartAt.IsZero()
	if hasStartTime {
		delay := g.StartAt.Sub(now) - g.WarmUp
		if delay < 0 {
			return fmt.Errorf("--start-at is %s too early to connect and warm up", -delay)
		}
		deadline, isDone = now.Add(delay), func() bool { return false } // on the monotonic clock
	}
	if err := g.pollUntil(ctx, deadline, isDone); err != nil {
		return err
	}
	g.recorded.Origin = time.Now()
	if hasStartTime {
		g.recorded.Origin = deadline
	}
	return g.checkGroups(quorumSize)
}

// collectUsage records the replicas that ran throughout the timed part.
func (g *generator) collectUsage(ctx context.Context) error {
	isPending := func(r *remoteReplica) bool { return r.usage[phaseTimedStart] != nil && r.usage[phaseTimedEnd] == nil }
	err := g.pollUntil(ctx, time.Now().Add(finalUsageTimeout), func() bool { return !slices.ContainsFunc(g.replicas, isPending) })
	for _, r := range g.replicas {
		if before, after := r.usage[phaseTimedStart], r.usage[phaseTimedEnd]; before != nil && after != nil && before.BootID == after.BootID {
			g.recorded.Usage = append(g.recorded.Usage, history.NodeUsage{
				Node:       topology.NodeID(r.node),
				CPUSeconds: time.Duration(after.CPUNanoseconds - before.CPUNanoseconds).Seconds(),
				SyncCount:  after.SyncCount - before.SyncCount,
			})
		}
	}
	return err
}
