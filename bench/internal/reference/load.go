package reference

import (
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
	"github.com/wilhaven/qcmesh/internal/testtools/loadgen"
)

// retryDelay is how long a record waits for its quorum before it is sent again.
const retryDelay = 500 * time.Millisecond

// Load describes a run. Of Config it uses the rate, the times, the seed and the shard.
type Load struct {
	loadgen.Config
	// ViaCoordinator sends each record to one replica, in CoordinatorSite if possible.
	ViaCoordinator  bool
	CoordinatorSite string
}

// attempt is one transmission of the record with an index in recorded.Operations.
type attempt struct {
	index   int
	retryAt time.Duration
	// coordinator is nil for direct votes.
	coordinator *remoteReplica
}

// generator sends one shard's records from one thread. A record's request ID is its
// index in recorded.Operations.
type generator struct {
	Load
	network     *network
	replicas    []*remoteReplica
	random      *rand.Rand
	request     message
	nextProbeAt time.Time

	recorded     *history.History
	acknowledged []bitset.Set // the slots that have acknowledged each record
	sentCount    int
	// attempts is ordered by retryAt.
	attempts []attempt
}

// SendLoad sends open-loop Poisson load. It continues while replicas fail, and
// reconnects to them.
func SendLoad(ctx context.Context, replicas []Replica, load Load) (*history.History, error) {
	if err := load.Validate(); err != nil {
		return nil, err
	}
	g := &generator{Load: load, random: rand.New(rand.NewPCG(load.Seed, uint64(load.ShardIndex))), request: make(message, recordBytes)}
	_, _ = cryptorand.Read(g.request) // never fails
	g.recorded = planRecords(&load.Config, len(replicas)/ReplicaCount, g.random)
	g.acknowledged = make([]bitset.Set, len(g.recorded.Operations))
	for node, r := range replicas {
		g.replicas = append(g.replicas, &remoteReplica{connection: connection{socket: closedSocket, peer: r.Address, node: node}, site: r.Site})
	}
	var err error
	g.network, err = newNetwork(g.handleReply)
	if err != nil {
		return nil, err
	}
	defer g.network.close()
	for _, step := range []func(context.Context) error{g.connect, g.runSchedule, g.collectUsage} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	return g.recorded, nil
}

// runSchedule returns when every record has its quorum, or at the timeout.
func (g *generator) runSchedule(ctx context.Context) error {
	operations, end := g.recorded.Operations, g.WarmUp+g.Duration
	phase, phaseOffsets := phaseTimedStart, [...]time.Duration{phaseTimedStart: g.WarmUp, phaseTimedEnd: end, phaseCount: end + g.Timeout}
	for ctx.Err() == nil {
		now := time.Now()
		elapsed := now.Sub(g.recorded.Origin)
		for ; g.sentCount < len(operations) && operations[g.sentCount].Scheduled <= elapsed; g.sentCount++ {
			operations[g.sentCount].Start = elapsed
			g.sendRecord(g.sentCount, elapsed, time.Time{})
		}
		g.retryRecords(elapsed)
		g.probeReplicas(now)
		for ; phase < phaseCount && phaseOffsets[phase] <= elapsed; phase++ {
			for _, r := range g.replicas {
				if g.ShardIndex == 0 {
					g.requestUsage(r, phase)
				}
			}
		}
		g.network.flush()
		if phase == phaseCount && (len(g.attempts) == 0 || phaseOffsets[phase] <= elapsed) {
			return nil
		}
		wakeAt := min(phaseOffsets[phase], elapsed+probeInterval)
		if g.sentCount < len(operations) {
			wakeAt = min(wakeAt, operations[g.sentCount].Scheduled)
		}
		if err := g.network.poll(g.recorded.Origin.Add(wakeAt)); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// sendRecord makes an attempt. A repeated direct vote goes only to connections with a loss
// since lastSentAt, because duplicates would add to the load of an overloaded replica.
func (g *generator) sendRecord(index int, elapsed time.Duration, lastSentAt time.Time) {
	group := g.replicas[g.recorded.Operations[index].Group*ReplicaCount:][:ReplicaCount]
	sent, firstSlot := attempt{index: index, retryAt: elapsed + retryDelay}, g.random.IntN(ReplicaCount)
	if g.ViaCoordinator {
		slot := g.chooseCoordinator(group, firstSlot)
		for peerIndex := range ReplicaCount - 1 {
			g.request.setPeer(peerIndex, group[(slot+1+peerIndex)%ReplicaCount].peer)
		}
		sent.coordinator = group[slot]
		g.network.send(&sent.coordinator.connection, g.request.setHeader(kindCoordinate, uint64(index)))
	} else {
		for step := range ReplicaCount {
			slot := (firstSlot + step) % ReplicaCount
			if !g.acknowledged[index].Has(slot) && !group[slot].lastLossAt.Before(lastSentAt) {
				g.network.send(&group[slot].connection, g.request.setHeader(kindVote, uint64(index)))
			}
		}
	}
	g.attempts = append(g.attempts, sent)
}

// chooseCoordinator returns the first slot from firstSlot that is available and in
// CoordinatorSite, or else one that is available, or else firstSlot.
func (g *generator) chooseCoordinator(group []*remoteReplica, firstSlot int) int {
	chosen := firstSlot
	for step := range ReplicaCount {
		slot := (firstSlot + step) % ReplicaCount
		if !group[slot].isAvailable() {
			continue
		}
		if g.CoordinatorSite == "" || group[slot].site == g.CoordinatorSite {
			return slot
		}
		chosen = slot
	}
	return chosen
}

// retryRecords removes the oldest attempts that have succeeded, and repeats those that are due.
func (g *generator) retryRecords(elapsed time.Duration) {
	for len(g.attempts) > 0 {
		oldest := g.attempts[0]
		isAccepted := g.recorded.Operations[oldest.index].IsAccepted()
		if !isAccepted && oldest.retryAt > elapsed {
			return
		}
		g.attempts = g.attempts[1:]
		if !isAccepted {
			if oldest.coordinator != nil {
				oldest.coordinator.isResponsive = false
			}
			g.sendRecord(oldest.index, elapsed, g.recorded.Origin.Add(oldest.retryAt-retryDelay))
		}
	}
}

func (g *generator) handleReply(c *connection, reply message) {
	sender, index := g.replicas[c.node], reply.getID()
	sender.isResponsive = true
	switch {
	case reply.getKind() == kindUsage:
		sender.recordUsage(reply)
	case reply.getKind() == kindAcknowledge && index < uint64(g.sentCount):
		operation := &g.recorded.Operations[index]
		g.acknowledged[index] |= bitset.Only(c.node % ReplicaCount)
		if !operation.IsAccepted() && (g.ViaCoordinator || g.acknowledged[index].Count() == quorumSize) {
			operation.End, operation.Verdict = time.Since(g.recorded.Origin), certificate.VerdictAccept
		}
	}
}
