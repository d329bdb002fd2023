package simulation

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// growthState is that of `qcmesh topology grow`.
type growthState struct {
	// completed has the nodes that have been ready with the address book of version.
	completed map[*node]bool
	version   uint64
	// mayDecideWithThree is set until the growth and every request that overlaps it have ended.
	mayDecideWithThree bool
}

// RunGrowthSchedule extends groups of five to six during faults. It then repeats the faults, in
// which clients still assume five owners, and a silent owner may return to a state from before the growth.
func RunGrowthSchedule(seed uint64, _ int, trace io.Writer) Outcome {
	random := rand.New(rand.NewPCG(seed, ^seed))
	m := newMesh(drawMeshConfig(random, topology.GrowableReplicas), random, trace)
	err := catchViolation(m.runGrowthSchedule)
	return Outcome{Err: err, Coverage: m.coverage, EventCount: m.eventCount}
}

func (m *mesh) runGrowthSchedule() {
	w := &workload{mesh: m}
	m.addServices()
	m.isOperatorEager = m.drawBool(0.7)
	m.waitUntilSettled()
	m.applyUpdate(w.addCommittee().update)
	if m.drawBool(0.3) {
		if w.runFaults(); m.bound.isExceeded {
			return
		}
	}
	interval := drawElement(m.random, time.Millisecond, 10*time.Millisecond, 100*time.Millisecond)
	m.growth.mayDecideWithThree = true
	m.schedule(m.drawDuration(10*interval), func() { m.driveGrowth(interval) })
	if w.runFaults(); m.bound.isExceeded {
		return
	}
	if m.hasAskedForRestore {
		reportViolation("restore", "a node asked for a restore within the bound on stale disks")
	}
	if w.runFaults(); !m.bound.isExceeded && m.drawBool(0.2) {
		w.runRestoreAndFaults()
	}
}

// getMinQuorum returns the fewest owners that may have acknowledged a write.
func (m *mesh) getMinQuorum() int {
	if m.growth.mayDecideWithThree {
		return topology.Layout{Replicas: m.genesis.Replicas}.Majority()
	}
	return m.layout.Majority()
}

// driveGrowth polls and informs some nodes once per interval, and signs the next step once all have completed the current one.
func (m *mesh) driveGrowth(interval time.Duration) {
	if m.pollGrowth() {
		if m.addressBook.Growth == topology.GrowthComplete {
			return
		}
		m.advanceGrowth()
	}
	for _, n := range m.nodes {
		if p := n.findProcessAt(n.address, int(n.routes&1)); p != nil && !p.isPaused && m.drawBool(0.3) {
			p.installAddressBook(m.signAddressBook())
		}
	}
	m.schedule(interval, func() { m.driveGrowth(interval) })
}

// pollGrowth reports whether every node has been ready with the latest address book. A group of
// five tolerates more stale disks than a growing one, so the first step also waits until there is none.
func (m *mesh) pollGrowth() bool {
	g := &m.growth
	if g.version != m.addressBook.Version {
		g.version, g.completed = m.addressBook.Version, map[*node]bool{}
	}
	for _, n := range m.nodes {
		p := n.findProcessAt(n.address, int(n.routes&1))
		if p != nil && p.isRunning() && !p.isPaused && p.verifier.Replica.IsServing() && !p.verifier.Recovery.IsGrowthRecoveryDue() &&
			p.verifier.Log.Members.GetAddressBook().Version == g.version {
			g.completed[n] = true
		}
	}
	isAtRisk := func(n *node) bool { return n.isStale() || n.hasCopy() }
	return len(g.completed) == len(m.nodes) && (m.layout.HasAddedOwner || !slices.ContainsFunc(m.nodes, isAtRisk))
}

// advanceGrowth signs the next step. It begins with two, so the added owners start with a book that does not count them yet.
func (m *mesh) advanceGrowth() {
	book := &m.addressBook
	if book.Growth == topology.GrowthNone {
		m.addOwners()
	}
	book.Version++
	book.Growth++
	m.logf("the growth reaches step %d", book.Growth)
}

// insertAddedOwners gives each group a sixth node, without an address or a disk.
func (m *mesh) insertAddedOwners() (ids []topology.NodeID) {
	groupCount, initial := m.getGroupCount(), m.nodes
	m.layout, m.nodes, m.growth.mayDecideWithThree = topology.GrownLayout, nil, true
	for group := range topology.GroupID(groupCount) {
		added := &node{mesh: m, id: m.layout.Owner(group, topology.GrowableReplicas), group: group}
		m.nodes = append(append(m.nodes, initial[int(group)*topology.GrowableReplicas:][:topology.GrowableReplicas]...), added)
		ids = append(ids, added.id)
	}
	return ids
}

func (m *mesh) addOwners() {
	ids := m.insertAddedOwners()
	m.addressBook.Growth = topology.GrowthListed
	for _, id := range ids {
		m.addressBook.AddedNodes = append(m.addressBook.AddedNodes, topology.Address{Keys: topology.KeyState{Hash: hashKey(id, 0, false)}})
	}
	m.placeNodes(ids...)
	for _, id := range ids {
		m.getNode(id).addDisk(emptyImage)
		m.getNode(id).start()
	}
}

func (m *mesh) checkGrowthComplete() error {
	if step := m.addressBook.Growth; step != topology.GrowthComplete || !m.pollGrowth() {
		return fmt.Errorf("the growth is at step %d, which %d nodes have completed", step, len(m.growth.completed))
	}
	return nil
}

// waitForGrowth follows driveGrowth, and returns once the groups tolerate a silent owner.
func (m *mesh) waitForGrowth() {
	m.runUntil(m.checkGrowthComplete)
	m.waitUntilSettled()
	m.runFor(2 * maxLongDelay)
	m.growth.mayDecideWithThree = false
}
