package simulation

import (
	"io"
	"math/rand/v2"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// RunReinstallSchedule interrupts a mesh's first start, and later installs the machines of one or more groups again.
// Those may start as new, but must decide no earlier epoch, whenever a surviving disk shows them the registry log.
func RunReinstallSchedule(seed uint64, replicas int, trace io.Writer) Outcome {
	random := rand.New(rand.NewPCG(seed, ^seed))
	m := newMesh(drawMeshConfig(random, replicas), random, trace)
	err := catchViolation(func() {
		m.isOperatorEager = m.drawBool(0.7)
		m.restartRandomNodes(drawElement(random, 10*time.Millisecond, 150*time.Millisecond, 400*time.Millisecond))
		m.waitUntilSettled()
		group := m.drawGroup()
		if m.drawBool(0.2) {
			m.restoreGroup(group)
			m.waitUntilSettled()
		}
		accepted := m.acceptInNewEpoch(group)
		m.runReinstallation(accepted)
		m.acceptInNewEpoch(group)
	})
	return Outcome{Err: err, Coverage: m.coverage, EventCount: m.eventCount}
}

// restartRandomNodes restarts some nodes within duration, while messages are lost.
func (m *mesh) restartRandomNodes(duration time.Duration) {
	m.lossRate = drawElement(m.random, 0, 0.1, 0.3)
	for range m.random.IntN(2 * m.layout.Replicas) {
		m.schedule(m.drawDuration(duration), drawElement(m.random, m.nodes...).restartProcess)
	}
	m.runFor(duration)
	m.conditions = healthyConditions
}

// runReinstallation installs the group of accepted again, and most others. It starts them before any surviving disk, and ends with a restore.
func (m *mesh) runReinstallation(accepted submission) {
	group := m.checker.locateKey(accepted.key)
	isGroupLost := make([]bool, m.getGroupCount())
	for index := range isGroupLost {
		isGroupLost[index] = topology.GroupID(index) == group || m.drawBool(0.7)
	}
	// Fewer than half of a group's machines return, because more may rightly recover without a restore.
	returningOwners := m.getOwners(m.drawGroup())
	returning := map[*node]disk{}
	for _, n := range m.nodes {
		n.crash()
	}
	for range 1 + m.random.IntN(max((m.layout.Replicas-1)/2, 1)) {
		n := drawElement(m.random, returningOwners...)
		returning[n] = *n.current
	}
	m.restores.hasLostGroups = true
	for _, n := range m.nodes {
		if n.isDown = !isGroupLost[n.group]; !n.isDown {
			n.replaceMachine(image{}, machine{})
		}
	}
	m.runFor(witnessDelay) // No connection outlives its machine.
	for _, n := range m.nodes {
		m.schedule(m.drawDuration(witnessDelay/4), n.start)
	}
	m.restartRandomNodes(witnessDelay / 2)
	if m.drawBool(0.5) {
		m.stateFirstStart(group) // An outdated admin directory knows of no epoch.
	}
	m.runFor(m.drawDuration(witnessDelay))
	m.markIf(secondFirstStart, m.countVoters(group) >= m.layout.Majority())

	for _, n := range m.nodes {
		m.schedule(m.drawDuration(witnessDelay), func() {
			if latest, isReturning := returning[n]; isReturning && isGroupLost[n.group] {
				n.replaceMachine(latest.image, latest.machine)
			}
			n.isDown = false
			n.start()
		})
	}
	conflicting := accepted
	conflicting.digest = buildDigest(1)
	for range 20 {
		m.schedule(m.drawDuration(3*witnessDelay), func() {
			if p := m.drawProcess(group); p != nil && p.verifier.Registry.FindEpoch(accepted.key.Committee, accepted.key.Epoch) != nil {
				p.submit(conflicting)
			}
		})
	}
	m.restartRandomNodes(2 * witnessDelay)
	m.runFor(witnessDelay)
	m.restoreLostGroups(conflicting)
}

// stateFirstStart gives the running owners of group the statement that it starts for the first time.
func (m *mesh) stateFirstStart(group topology.GroupID) {
	for _, owner := range m.getOwners(group) {
		if p := owner.findProcess(0); p != nil {
			statement := &registry.ResumeStatement{Group: group, IsFirstStart: true, BootIDs: []uint64{uint64(p.verifier.Recovery.GetStatus().Boot)}}
			p.runEvent(func() {
				if err := p.verifier.Recovery.Resume(meshAuthority.Sign(statement)); err != nil {
					reportViolation("progress", "%s rejected the statement: %v", p, err)
				}
			})
		}
	}
}

// restoreLostGroups requires that the group of conflicting holds once it has the registry log, and then runs `restore --all`.
func (m *mesh) restoreLostGroups(conflicting submission) {
	group := m.checker.locateKey(conflicting.key)
	approveLogs(m.nodes...)
	m.runUntil(m.checker.checkLogsEqual)
	m.requireHold(m.getOwners(group), conflicting)
	m.applyUpdate(m.orderRestores(m.getGroupCount()))
	m.waitUntilSettled()
	m.restores.hasLostGroups = false
	if result := m.decideAll(conflicting)[0].result; result.Reason != certificate.ReasonSealed || !result.HistoryIncomplete {
		reportViolation("restore", "an old key got %+v, expected a sealed key with an incomplete history", result)
	}
}
