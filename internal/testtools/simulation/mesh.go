// Package simulation runs the production verifiers and clients of a whole mesh on one
// goroutine, with a simulated clock, network and disks. A seed determines the
// mesh, the workload, the faults and the order of all events.
//
//	go test ./internal/testtools/simulation                                  a quick set
//	go test ./internal/testtools/simulation -run Random -seed 7 -replay -v   one seed, with a trace
//	go run ./internal/testtools/simulation/runner -schedules 1000000         a long run
//	go run ./internal/testtools/simulation/runner -mutants                   break each safety rule in turn
//
// checker.go tests every answer against a model, invariants.go tests the nodes'
// state, and schedule.go requires progress once the faults stop. faultmodel.go bounds the
// faults, and operator.go says when a recovery may wait for a command. command_test.go has the
// schedules that run the production code of the operator's commands.
package simulation

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

const (
	// progressTimeout is the simulated time that a healthy mesh gets for any task.
	progressTimeout = 30 * time.Second
	pollInterval    = 10 * time.Millisecond
	// maxEventCount ends a livelock in which simulated time barely advances.
	maxEventCount = 2_000_000
	// maxRecordCount ends a livelock that writes records, which slow every later event.
	maxRecordCount = 10_000
)

// clockStart is the earliest time that a clock shows at simulated time zero.
var clockStart = time.Unix(1_800_000_000, 0)

// violation is the panic value that ends a run.
type violation struct{ property, detail string }

func (v *violation) Error() string { return "violation of " + v.property + ": " + v.detail }

func reportViolation(property, format string, arguments ...any) {
	panic(&violation{property, fmt.Sprintf(format, arguments...)})
}

type event struct {
	time     time.Duration
	sequence uint64
	run      func()
}

// eventQueue implements heap.Interface.
type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(*event)) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || q[i].time == q[j].time && q[i].sequence < q[j].sequence
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// meshConfig is the shape of a mesh.
type meshConfig struct {
	replicas, groupCount int
	// addedGroupCount of the groups run from the start but are not in the genesis.
	addedGroupCount int
	// hasUndeclaredAnchors leaves the declaration out of every node's configuration.
	hasUndeclaredAnchors bool
	// hasImports makes every log long enough for an empty disk to import it.
	hasImports bool
	// hasSites gives the address book a site for each two slots of all groups.
	hasSites bool
	// isFromEarlierRelease leaves the disks without a first-start ID.
	isFromEarlierRelease bool
}

// conditions are the background behaviour of the network, disks and processors.
type conditions struct {
	maxNetworkDelay, maxSyncDelay, maxOffloadDelay time.Duration
	// The probabilities that a message is lost, sent twice or delayed for long.
	lossRate, duplicationRate, longDelayRate float64
	// batchRate is the probability that a process takes its next events as one batch.
	batchRate float64
	// checkpointLagRate is the probability that no checkpoint follows a commit.
	checkpointLagRate float64
}

var healthyConditions = conditions{
	maxNetworkDelay: time.Millisecond, maxSyncDelay: time.Millisecond, maxOffloadDelay: 200 * time.Microsecond,
}

// mesh is the state of one run.
type mesh struct {
	conditions
	random   *rand.Rand
	layout   topology.Layout
	genesis  registry.Genesis
	nodes    []*node
	network  network
	checker  *checker
	coverage Coverage
	trace    io.Writer // nil unless a seed is replayed

	// addressBook is the authority's latest.
	addressBook topology.AddressBook
	// hasAdminDirectory leaves every change of the address book, and its publication, to the production commands.
	hasAdminDirectory bool
	restores          restoreHistory
	// archivingSlots has, for each encoded entry, the registry owners that have archived it.
	archivingSlots     map[string]quorum.Slots
	hasDeclaredAnchors bool
	operator
	bound  faultBound
	growth growthState

	// processes has every process ever started, indexed by its link minus 1.
	processes []*process

	// services has the running collectors, and clients those that the workload calls
	// with the probability serviceRate.
	services, clients []*service
	serviceRate       float64
	liars             *liars
	// forgers are the services that send forgeries as prechecked. hasPrechecks is set once any service may precheck.
	forgers      []*service
	hasPrechecks bool
	// hasSlowCopies stops the copies of logs during faults.
	hasSlowCopies bool
	imports       importChecker

	now    time.Duration
	events eventQueue
	// eventCount counts the events that have started, so it orders observations.
	eventCount, lastSequence uint64
}

// newMesh returns a mesh whose nodes are starting from formatted disks.
func newMesh(config meshConfig, random *rand.Rand, trace io.Writer) *mesh {
	m := newStoppedMesh(config, random, trace)
	m.placeAllNodes(config.hasSites)
	m.startFormattedNodes()
	if config.isFromEarlierRelease {
		m.eraseFirstStartIDs()
	}
	return m
}

// newStoppedMesh returns a mesh whose nodes have neither addresses nor disks.
func newStoppedMesh(config meshConfig, random *rand.Rand, trace io.Writer) *mesh {
	m := &mesh{
		conditions: healthyConditions,
		random:     random,
		imports:    importChecker{isEnabled: config.hasImports},
		layout:     topology.Layout{Replicas: config.replicas},
		genesis: registry.Genesis{
			Anchor: meshAuthority.Anchor(), Replicas: config.replicas, GroupCount: config.groupCount - config.addedGroupCount,
		},
		trace:              trace,
		hasDeclaredAnchors: !config.hasUndeclaredAnchors,
		operator:           operator{alertedGroups: make(map[topology.GroupID]bool)},
	}
	m.network.mesh, m.checker = m, newChecker(m)
	for id := range topology.NodeID(config.replicas * config.groupCount) {
		m.nodes = append(m.nodes, &node{mesh: m, id: id, group: m.layout.Group(id)})
	}
	return m
}

func (m *mesh) startFormattedNodes() {
	for _, n := range m.nodes {
		n.current = n.addDisk(image{})
		n.start()
	}
}

func (m *mesh) schedule(delay time.Duration, run func()) {
	m.lastSequence++
	heap.Push(&m.events, &event{m.now + delay, m.lastSequence, run})
}

// runFor runs all events of the next duration of simulated time.
func (m *mesh) runFor(duration time.Duration) {
	end := m.now + duration
	for len(m.events) > 0 && m.events[0].time <= end {
		next := heap.Pop(&m.events).(*event)
		m.eventCount++
		if m.eventCount > maxEventCount {
			reportViolation("progress", "more than %d events by %v", maxEventCount, m.now)
		}
		m.now = next.time
		next.run()
	}
	m.now = end
}

// runUntil runs events until check returns nil, or reports its last error.
func (m *mesh) runUntil(check func() error) { m.runUntilTimeout(progressTimeout, check) }

func (m *mesh) runUntilTimeout(timeout time.Duration, check func() error) {
	start := m.now
	for err := check(); err != nil; err = check() {
		if m.now-start >= timeout {
			reportViolation("progress", "after %v: %v", timeout, err)
		}
		m.runFor(min(pollInterval+(m.now-start)/4, start+timeout-m.now))
	}
}

func (m *mesh) getGroupCount() int { return len(m.nodes) / m.layout.Replicas }

func (m *mesh) getOwners(group topology.GroupID) []*node {
	return m.nodes[int(group)*m.layout.Replicas:][:m.layout.Replicas]
}

// getIndex returns the index of id in m.nodes.
func (m *mesh) getIndex(id topology.NodeID) int {
	return int(m.layout.Group(id))*m.layout.Replicas + m.layout.Slot(id)
}

func (m *mesh) getNode(id topology.NodeID) *node { return m.nodes[m.getIndex(id)] }

func (m *mesh) drawBool(probability float64) bool {
	return probability > 0 && m.random.Float64() < probability
}

func (m *mesh) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(m.random.Int64N(int64(limit) + 1))
}

func (m *mesh) drawClockBase() time.Time {
	return clockStart.Add(m.drawDuration(maxClockOffset))
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func (m *mesh) logf(format string, arguments ...any) {
	if m.trace != nil {
		fmt.Fprintf(m.trace, "%10.6f %s\n", m.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}
