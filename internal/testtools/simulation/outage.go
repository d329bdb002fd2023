package simulation

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
)

const (
	siteCount = 3
	// maxOutageDuration is the time in which a group with vouched anchors must decide again.
	maxOutageDuration = 5 * time.Second
	// longPause exceeds host.MaxPauseDuration.
	longPause = 3 * time.Second
)

// outageKinds disturb the nodes that run while a site is down. Each returns when its disturbance has ended.
var outageKinds = map[string]func(m *mesh, running []*node, target *node){
	"power loss": func(_ *mesh, running []*node, _ *node) {
		for _, n := range running {
			n.restartProcess()
		}
	},
	"restart of one node": func(_ *mesh, _ []*node, target *node) { target.restartProcess() },
	"pause of one node":   func(m *mesh, _ []*node, target *node) { m.pauseNodes(target) },
	"pause of all nodes":  func(m *mesh, running []*node, _ *node) { m.pauseNodes(running...) },
	"clock step on all nodes": func(_ *mesh, running []*node, _ *node) {
		for _, n := range running {
			n.findProcess(0).stepClock()
		}
	},
}

// listSite returns the nodes of a site. Each group has at most a minority there.
func (m *mesh) listSite(site int) []*node {
	return slices.DeleteFunc(m.listUnretiredNodes(), func(n *node) bool {
		slot := m.layout.Slot(n.id)
		return slot%siteCount != site || slot/siteCount >= m.layout.Replicas-m.layout.Majority()
	})
}

// stopSite keeps the site's nodes down until the faults stop, and returns the others.
func (m *mesh) stopSite(site int) (running []*node) {
	m.logf("site %d is down", site)
	stopped := m.listSite(site)
	for _, n := range m.nodes {
		if n.isDown = slices.Contains(stopped, n); n.isDown {
			n.crash()
		}
	}
	return slices.DeleteFunc(m.listUnretiredNodes(), func(n *node) bool { return n.isDown })
}

func (m *mesh) pauseNodes(nodes ...*node) {
	for _, n := range nodes {
		n.findProcess(0).pause(longPause)
	}
	m.runFor(longPause)
}

// stepClock gives the signal of a step. The event loop's clock is monotonic, so the time stays.
func (p *process) stepClock() {
	p.disk.machine.disruptionMarker++
	p.runEvent(func() {})
}

// runOutage stops a site of a settled mesh, and disturbs the rest. With declared anchors, group must then decide
// unattended, unless a paused owner of five has only two peers left. Otherwise it must hold and ask for `qcmesh resume`, and decide after that.
func (m *mesh) runOutage(group topology.GroupID, site int, disturb func(*mesh, []*node, *node)) {
	accepted := m.acceptInNewEpoch(group)
	running := m.stopSite(site)
	owners := slices.DeleteFunc(slices.Clone(running), func(n *node) bool { return n.group != group })
	m.isOperatorAbsent = true
	target := drawElement(m.random, owners...)
	marker := target.getMachine().disruptionMarker
	disturb(m, running, target)
	needsStatement := !m.hasDeclaredAnchors || discountsPausedOwner(m.layout) && len(owners) == m.layout.Majority() && target.getMachine().disruptionMarker != marker
	next := m.moveToUnusedRound(accepted)
	if needsStatement && len(owners) == m.layout.Majority() && m.layout.Replicas > 2 { // In a group of two, an active peer suffices.
		m.requireRequestForResume(owners, next)
	}
	m.isOperatorAbsent = !needsStatement
	m.requireAcceptanceWithin(maxOutageDuration, owners, next)
	m.isOperatorAbsent = false
	m.stopFaults()
	m.waitUntilSettled()
	m.mark(siteOutage)
}

// requireRequestForResume requires that owners hold, and that those which recover name both commands.
func (m *mesh) requireRequestForResume(owners []*node, next submission) {
	m.runFor(maxOutageDuration)
	if c := owners[0].findProcess(0).submit(next); m.waitForResult(c).Verdict != certificate.VerdictHold {
		reportViolation("trust", "%s answered %s, although nothing vouches for an anchor of its quorum", c.decider, c.result.Verdict)
	}
	for _, n := range owners {
		status := n.findProcess(0).verifier.Recovery.GetStatus()
		namesCommands := strings.Contains(status.WaitingFor, "qcmesh resume") && strings.Contains(status.WaitingFor, "qcmesh restore")
		if n.findVoter() == nil && (!status.NeedsResume || !namesCommands) {
			reportViolation("progress", "%s has the status %+v, expected it to ask for resume or restore", n.id, status)
		}
	}
}

// requireAcceptanceWithin submits next to owners repeatedly.
func (m *mesh) requireAcceptanceWithin(timeout time.Duration, owners []*node, next submission) {
	const retryInterval = 250 * time.Millisecond
	var calls []*call
	for deadline := m.now + timeout; !slices.ContainsFunc(calls, (*call).isDecided); m.runFor(retryInterval) {
		if m.now >= deadline {
			reportViolation("progress", "%s is undecided after %v: %v", next, timeout, checkActive(owners))
		}
		calls = append(calls, drawElement(m.random, owners...).findProcess(0).submit(next))
	}
}

func checkActive(nodes []*node) error {
	for _, n := range nodes {
		if n.findVoter() == nil {
			return fmt.Errorf("%s waits for %s", n.id, n.findProcess(0).verifier.Recovery.GetStatus().WaitingFor)
		}
	}
	return nil
}

// endFaultsWithoutSite ends the faults with a power loss after which a site stays down. If all other disks are
// intact, their nodes must become active in time, whatever the faults have interrupted.
func (m *mesh) endFaultsWithoutSite(site int) {
	running := m.stopSite(site)
	for _, n := range running {
		n.crash()
	}
	if slices.ContainsFunc(running, func(n *node) bool { return n.isStale() || n == m.bound.silent || len(n.disks) > 1 }) ||
		!m.hasStarted() || m.addressBook.Version > 1 {
		return
	}
	m.repairEnvironment()
	// A marked disk is a third fault beside the dead site, so its group may hold.
	intact := slices.DeleteFunc(slices.Clone(running), func(n *node) bool {
		return slices.ContainsFunc(running, func(owner *node) bool { return owner.group == n.group && owner.isMarkedByLateReport() })
	})
	// A growth can begin meanwhile, and three initial owners are no quorum of six.
	lacksQuorum := func(n *node) bool {
		owners := slices.DeleteFunc(slices.Clone(running), func(owner *node) bool { return owner.group != n.group })
		return m.addressBook.Growth.IsUnfinished() && len(owners) < topology.GrownLayout.Majority()
	}
	m.runUntilTimeout(maxOutageDuration, func() error { return checkActive(slices.DeleteFunc(slices.Clone(intact), lacksQuorum)) })
	m.mark(coldStartWithoutSite)
}

// isMarkedByLateReport reports whether n's last recovery has trusted an old disk, which its process now knows to be stale.
func (n *node) isMarkedByLateReport() bool {
	return n.awaitsLateReport && n.findProcess(0).verifier.Recovery.IsKnownStale()
}

// loseSite stops a site for a while, alone or with a power loss of the others.
func (g *faultGenerator) loseSite(p *process) {
	site := g.listSite(g.random.IntN(siteCount))
	if g.drawBool(0.5) {
		g.crashGroup(p)
	}
	for _, n := range site {
		n.crash()
		n.isDown = true
		g.schedule(g.drawDuration(g.maxFaultDuration), func() {
			if g.now < g.end {
				n.isDown = false
				n.start()
			}
		})
	}
}

// disruptProcesses gives p, its group or the whole mesh a long pause or a step of the clock.
func (g *faultGenerator) disruptProcesses(p *process) {
	isPause := g.drawBool(0.2)
	for _, n := range drawElement(g.random, []*node{p.node}, g.getOwners(p.node.group), g.nodes) {
		switch disrupted := n.findProcess(0); {
		case disrupted == nil:
		case isPause:
			disrupted.pause(host.MaxPauseDuration + 1 + g.drawDuration(time.Second))
		default:
			g.logf("%s gets a signal", disrupted)
			disrupted.stepClock()
		}
	}
	g.mark(disruptedProcess)
}
