package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/parallel"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// The costs of a fleet of single-threaded verifiers. Computation is free.
const (
	oneWayDelay   = 1500 * time.Microsecond
	sendCost      = 50 * time.Microsecond
	receiveCost   = 30 * time.Microsecond
	handshakeCost = time.Millisecond // at each end
	dialDelay     = 10 * time.Millisecond
	maxFsyncDelay = 3 * time.Millisecond
	// A packet is late by up to maxLateDelay with probability lateRate.
	lateRate     = 0.05
	maxLateDelay = 20 * time.Millisecond
)

type connectionID struct{ dialer, listener topology.NodeID }

// costModel replaces the network's random delays with the costs above.
type costModel struct {
	*mesh
	busyUntil    []time.Duration // by node
	packetCounts []int           // sent and received, by node
	connectedAt  map[connectionID]time.Duration
	// unflushed has the messages of the current event. Those on one link share a packet.
	unflushed []*packet
}

func (c *costModel) queueMessage(p *packet) bool {
	if c.unflushed = append(c.unflushed, p); len(c.unflushed) == 1 {
		c.schedule(0, c.flushMessages)
	}
	return true
}

func (c *costModel) flushMessages() {
	for len(c.unflushed) > 0 {
		first, messages := c.unflushed[0], []*packet(nil)
		c.unflushed = slices.DeleteFunc(c.unflushed, func(p *packet) bool {
			isSameLink := p.from == first.from && p.to == first.to
			if isSameLink {
				messages = append(messages, p)
			}
			return isSameLink
		})
		c.sendPacket(messages)
	}
}

// occupyNode queues work on a node's thread and returns the delay until it ends.
func (c *costModel) occupyNode(id topology.NodeID, cost time.Duration) time.Duration {
	c.busyUntil[id] = max(c.busyUntil[id], c.now) + cost
	return c.busyUntil[id] - c.now
}

func (c *costModel) sendPacket(messages []*packet) {
	sender, receiver := messages[0].from.node.id, messages[0].to.Node
	connection, extraCost := connectionID{sender, receiver}, time.Duration(0)
	if messages[0].to.Link != 0 {
		connection = connectionID{receiver, sender}
	} else if c.connectedAt[connection] == 0 {
		c.connectedAt[connection], extraCost = c.now+dialDelay, handshakeCost
	}
	c.packetCounts[sender]++
	c.packetCounts[receiver]++
	delay := max(c.occupyNode(sender, sendCost+extraCost), c.connectedAt[connection]-c.now) + oneWayDelay
	if c.drawBool(lateRate) {
		delay += c.drawDuration(maxLateDelay)
	}
	c.schedule(delay, func() {
		c.schedule(c.occupyNode(receiver, receiveCost+extraCost), func() {
			for _, p := range messages {
				c.network.deliver(p)
			}
		})
	})
}

// conflictCase is the first conflict in a mesh of 600 nodes.
type conflictCase struct {
	// affectedGroups is the barrier of one equivocator. The other two have 8 groups.
	affectedGroups int
	// uptime determines how many connections the heartbeats have opened.
	uptime time.Duration
}

// measureConflict returns the time from the arrival of a conflicting request to
// its answer, and each node's packets in the first 200 ms.
func (k conflictCase) measureConflict(seed uint64) (latency time.Duration, packetCounts []int) {
	m := newMesh(meshConfig{replicas: 5, groupCount: 120}, rand.New(rand.NewPCG(seed, 0)), nil)
	model := &costModel{
		mesh: m, busyUntil: make([]time.Duration, len(m.nodes)), packetCounts: make([]int, len(m.nodes)),
		connectedAt: make(map[connectionID]time.Duration),
	}
	m.maxSyncDelay = maxFsyncDelay
	m.network.dropPackets(model.queueMessage)
	m.waitUntilSettled()
	contested := buildScenarioEpoch(scenarioKey.Epoch)
	contested.Committees[0].StripeCount = 8
	m.applyUpdate(contested)
	m.applyUpdate(buildCommitteeUpdate(registry.Committee{Name: "wide", Epoch: 1, Threshold: 1, StripeCount: k.affectedGroups - 8}, selectSigners(5, 5)))
	m.runFor(k.uptime + m.drawDuration(time.Second))
	m.decideAll(certificateX)

	clear(model.packetCounts)
	m.schedule(200*time.Millisecond, func() { packetCounts = slices.Clone(model.packetCounts) })
	start, conflicting := m.now, m.drawProcess(m.checker.locateKey(scenarioKey)).submit(certificateY)
	for conflicting.result == nil {
		m.runFor(100 * time.Microsecond)
	}
	latency = m.now - start
	if status := conflicting.result.Signers[0].Status; status != certificate.SignerStatusQuarantined {
		reportViolation("progress", "signer 5 is %s, expected quarantined", status)
	}
	m.runFor(longWait)
	return latency, packetCounts
}

// BenchmarkConflictToStored reports simulated time. Use -benchtime 100x or more.
func BenchmarkConflictToStored(b *testing.B) {
	for _, k := range []conflictCase{{32, 20 * time.Second}, {120, 20 * time.Second}, {32, 125 * time.Second}, {120, 125 * time.Second}} {
		b.Run(fmt.Sprintf("groups=%d/uptime=%v", k.affectedGroups, k.uptime), func(b *testing.B) {
			latencies, packetCounts := make([]time.Duration, b.N), make([][]int, b.N)
			parallel.ProcessEach(b.N, func(index int) { latencies[index], packetCounts[index] = k.measureConflict(uint64(index)) })
			var busiestSum, meshSum int
			for _, counts := range packetCounts {
				busiestSum += slices.Max(counts)
				for _, count := range counts {
					meshSum += count
				}
			}
			slices.Sort(latencies)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(latencies[b.N/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(latencies[(b.N-1)*99/100].Seconds()*1000, "p99-ms")
			b.ReportMetric(float64(busiestSum/b.N), "busiest-node-packets")
			b.ReportMetric(float64(meshSum/2/b.N), "mesh-packets")
		})
	}
}
