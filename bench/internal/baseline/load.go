package baseline

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/bench/internal/frame"
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
	"github.com/wilhaven/qcmesh/internal/testtools/loadgen"
)

const usageTimeout = 30 * time.Second

// generator sends one shard's records. A record's request ID is its index in
// recorded.Operations.
type generator struct {
	recorded              *history.History
	acknowledgementCounts []atomic.Int32
	openCount             atomic.Int64
	finished              chan struct{}

	conns        []*frame.Conn        // by node
	usageReplies []chan usageCounters // by node
}

// SendLoad sends evenly spaced records to uniformly chosen groups of the replicas
// at addresses. Of config it uses the rate, the times, the seed and the shard. A
// lost connection is an error: the baseline is not measured under faults.
func SendLoad(ctx context.Context, addresses []string, config loadgen.Config) (*history.History, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	recorded := planRecords(&config, len(addresses)/replicaCount)
	g := &generator{recorded: recorded, acknowledgementCounts: make([]atomic.Int32, len(recorded.Operations)), finished: make(chan struct{})}
	g.openCount.Store(int64(len(recorded.Operations)))

	ctx, cancel := context.WithCancelCause(ctx)
	var readers sync.WaitGroup
	defer readers.Wait() // they write to recorded
	defer cancel(nil)
	for _, address := range addresses {
		conn, err := frame.Dial(ctx, address)
		if err != nil {
			return nil, err
		}
		usageReplies := make(chan usageCounters, 1)
		g.conns, g.usageReplies = append(g.conns, conn), append(g.usageReplies, usageReplies)
		readers.Go(func() { cancel(conn.ReadFrames(ctx, g.newHandler(usageReplies))) })
	}
	return recorded, g.runSchedule(ctx, &config)
}

// planRecords returns a history in which every record is unanswered at the timeout.
func planRecords(config *loadgen.Config, groupCount int) *history.History {
	recorded := &history.History{
		RunID:      fmt.Sprintf("baseline-%d-%g-%s", config.StartAt.UnixMilli(), config.Rate, config.Duration),
		ShardIndex: config.ShardIndex, ShardCount: config.ShardCount, Replicas: replicaCount, GroupCount: groupCount,
		TimedStart: config.WarmUp, Duration: config.Duration,
		Population: history.Population{Committees: []history.Committee{{Name: "baseline"}}},
	}
	random := rand.New(rand.NewPCG(config.Seed, uint64(config.ShardIndex)))
	end := config.WarmUp + config.Duration
	for index := config.ShardIndex; ; index += config.ShardCount {
		operation := history.Operation{
			Scheduled: time.Duration(float64(index) * float64(time.Second) / config.Rate),
			End:       end + config.Timeout,
			Group:     topology.GroupID(random.IntN(groupCount)),
		}
		if operation.Scheduled >= end {
			return recorded
		}
		if operation.Scheduled < config.WarmUp {
			operation.Kind = history.KindUntimed
		}
		recorded.Operations = append(recorded.Operations, operation)
	}
}

func (g *generator) runSchedule(ctx context.Context, config *loadgen.Config) error {
	now := time.Now()
	g.recorded.Origin = now
	if !config.StartAt.IsZero() {
		delay := config.StartAt.Sub(now) - config.WarmUp
		if delay < 0 {
			return fmt.Errorf("--start-at is %s too early to connect and warm up", -delay)
		}
		g.recorded.Origin = now.Add(delay) // on the monotonic clock
	}
	if config.ShardIndex > 0 {
		return g.sendRecords(ctx, config)
	}

	// Shard 0 also reads the replicas' counters around the timed part.
	var before []usageCounters
	tasks, taskCtx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return g.sendRecords(taskCtx, config) })
	tasks.Go(func() (err error) {
		select {
		case <-time.After(time.Until(g.recorded.Origin.Add(config.WarmUp))):
			before, err = g.readUsage(taskCtx)
		case <-taskCtx.Done():
		}
		return err
	})
	if err := tasks.Wait(); err != nil {
		return err
	}
	after, err := g.readUsage(ctx)
	for node, counters := range after {
		g.recorded.Usage = append(g.recorded.Usage, history.NodeUsage{
			Node:       topology.NodeID(node),
			CPUSeconds: time.Duration(counters.CPUNanoseconds - before[node].CPUNanoseconds).Seconds(),
			SyncCount:  counters.SyncCount - before[node].SyncCount,
		})
	}
	return err
}

// sendRecords returns when every record has its quorum, or at the timeout.
func (g *generator) sendRecords(ctx context.Context, config *loadgen.Config) error {
	operations, origin := g.recorded.Operations, g.recorded.Origin
	record := make([]byte, recordBytes)
	_, _ = cryptorand.Read(record) // never fails
	getOffset := func(index int) time.Duration { return operations[index].Scheduled }
	err := loadgen.Pace(ctx, origin, len(operations), getOffset, func(index int) {
		operation := &operations[index]
		operation.Start = time.Since(origin)
		binary.LittleEndian.PutUint64(record, uint64(index))
		for _, conn := range g.conns[operation.Group*replicaCount:][:replicaCount] {
			conn.Send(uint64(index), record)
		}
	})
	if err != nil && ctx.Err() == nil {
		return err
	}
	select {
	case <-g.finished:
	case <-time.After(config.Timeout):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

func (g *generator) newHandler(usageReplies chan<- usageCounters) frame.Handler {
	return func(id uint64, payload []byte) error {
		switch {
		case id == usageRequestID:
			var counters usageCounters
			if _, err := binary.Decode(payload, binary.LittleEndian, &counters); err != nil {
				return fmt.Errorf("usage reply: %w", err)
			}
			usageReplies <- counters
		case id >= uint64(len(g.acknowledgementCounts)):
			return fmt.Errorf("acknowledgement of record %d, expected an ID below %d", id, len(g.acknowledgementCounts))
		case g.acknowledgementCounts[id].Add(1) == quorumSize:
			operation := &g.recorded.Operations[id]
			operation.End, operation.Verdict = time.Since(g.recorded.Origin), certificate.VerdictAccept
			if g.openCount.Add(-1) == 0 {
				close(g.finished)
			}
		}
		return nil
	}
}

func (g *generator) readUsage(ctx context.Context) ([]usageCounters, error) {
	ctx, cancel := context.WithTimeout(ctx, usageTimeout)
	defer cancel()
	for _, conn := range g.conns {
		conn.Send(usageRequestID, nil)
	}
	counters := make([]usageCounters, len(g.conns))
	for node, replies := range g.usageReplies {
		select {
		case counters[node] = <-replies:
		case <-ctx.Done():
			return nil, fmt.Errorf("read the usage of node-%d: %w", node, context.Cause(ctx))
		}
	}
	return counters, nil
}
