package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
)

// rollBackData is rollBackDisk on a machine that keeps its anchor.
func (g *faultGenerator) rollBackData(p *process) {
	if n := p.node; g.canBecomeStale(n) {
		g.mark(oldDiskWithAnchor)
		n.replaceData(n.drawBackup())
		g.scheduleStart(n)
	}
}

// losePower stops p's group or the whole mesh, and loses the anchors' last updates.
func (g *faultGenerator) losePower(p *process) {
	for _, n := range drawElement(g.random, g.getOwners(p.node.group), g.nodes) {
		n.crash()
		for _, d := range n.disks {
			d.machine.revertAnchor(g.random.IntN(len(d.machine.anchors) + 1))
		}
		g.scheduleStart(n)
	}
}

// runRandomRollback takes a settled mesh through one of the rollbacks in this file.
func (m *mesh) runRandomRollback() {
	group := topology.GroupID(m.random.IntN(m.genesis.GroupCount))
	owners := m.getOwners(group)
	switch m.random.IntN(3) {
	case 0:
		m.runAnchoredRollback(group, drawElement(m.random, owners[:m.layout.Majority()], owners))
	case 1:
		m.runAnchoredRollback(group, m.nodes)
	case 2:
		if m.layout.Replicas > 1 {
			m.runReportedResume(drawElement(m.random, owners...))
		}
	}
}

// acceptNextKey has the group of s accept a later round of the same epoch.
func (m *mesh) acceptNextKey(s submission) submission {
	group := m.checker.locateKey(s.key)
	for s.key.Round++; m.checker.locateKey(s.key) != group; {
		s.key.Round++
	}
	m.decideAll(s)
	m.waitUntilSettled()
	return s
}

// runAnchoredRollback gives nodes, which include a majority of group, data directories
// that lack an acceptance. The group must hold, also across restarts and message loss. Once
// the right directories are back, the mesh must return without a restore.
func (m *mesh) runAnchoredRollback(group topology.GroupID, nodes []*node) {
	backups, latest := make([]image, len(nodes)), make([]image, len(nodes))
	for index, n := range nodes {
		backups[index] = n.drawBackup()
	}
	accepted := m.acceptInNewEpoch(group)
	for index, n := range nodes {
		n.crash()
		latest[index] = n.current.image
		n.replaceData(backups[index])
	}
	m.lossRate, m.longDelayRate = drawElement(m.random, 0, 0.2), drawElement(m.random, 0, 0.2)
	for _, n := range nodes {
		m.schedule(m.drawDuration(witnessDelay/2), n.start)
		m.schedule(m.drawDuration(witnessDelay), drawElement(m.random, m.nodes...).restartProcess)
	}
	m.runFor(witnessDelay)
	m.conditions = healthyConditions
	m.requireHold(slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.group != group }), accepted)

	for _, n := range nodes {
		n.crash()
	}
	for index, n := range nodes {
		n.replaceData(latest[index])
		n.start()
	}
	m.waitUntilSettled()
	m.acceptNextKey(accepted)
	m.mark(anchoredMajorityRollback)
	m.markIf(anchoredMeshRollback, len(nodes) == len(m.nodes))
}

// requireHold waits until the stale owners ask for a restore. Their group must not decide accepted.
func (m *mesh) requireHold(stale []*node, accepted submission) {
	m.runUntil(func() error {
		for _, n := range stale {
			if n.findVoter() != nil {
				reportViolation("P5", "%s recovered although %d disks of its group are stale", n.id, len(stale))
			}
			if status := n.findProcess(0).verifier.Replica.GetStatus(); !strings.Contains(status.WaitingFor, "qcmesh restore") {
				return fmt.Errorf("%s waits for %q, expected it to ask for a restore", n.id, status.WaitingFor)
			}
		}
		return nil
	})
	if c := m.drawProcess(stale[0].group).submit(accepted); m.waitForResult(c).Verdict != certificate.VerdictHold {
		reportViolation("P5", "%s answered %s although %d disks of its group are stale", c.decider, c.result.Verdict, len(stale))
	}
}

// takeIdleSnapshots saves the nodes' processes at a moment when all are idle.
func (m *mesh) takeIdleSnapshots(nodes ...*node) (snapshots []*processSnapshot) {
	m.runUntil(func() error {
		if slices.ContainsFunc(nodes, func(n *node) bool { return !n.findProcess(0).isIdle() }) {
			return errors.New("a process is not idle")
		}
		return nil
	})
	for _, n := range nodes {
		snapshots = append(snapshots, n.findVoter().takeSnapshot())
	}
	return snapshots
}

// runReportedResume resumes a snapshot on a machine that cannot tell. The reports that
// other nodes return must make the node recover.
func (m *mesh) runReportedResume(n *node) {
	earlier := m.acceptInNewEpoch(n.group)
	snapshot := m.takeIdleSnapshots(n)[0]
	m.acceptNextKey(earlier)
	m.runFor(witnessDelay)
	snapshot.resumeProcess(noLocalEvidence)
	snapshot.process.reconnectToGroup()
	m.waitForResumeError(snapshot.process)
	m.waitUntilSettled()
	m.mark(reportedSnapshot)
}

// waitForResumeError requires that p, which can reach its witnesses, stops voting.
func (m *mesh) waitForResumeError(p *process) {
	for deadline := m.now + 10*witnessDelay; !errors.Is(p.verifier.Err(), host.ErrResumed); m.runFor(pollInterval) {
		if m.now > deadline {
			reportViolation("P5", "%s has the error %v, expected it to notice its snapshot", p, p.verifier.Err())
		}
	}
}
