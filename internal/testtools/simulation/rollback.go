package simulation

import (
	"errors"
	"fmt"
	"maps"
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

// rollBackFiles copies a backup of the data directory and the anchor directory into place, even if that is declared.
func (g *faultGenerator) rollBackFiles(p *process) {
	if n := p.node; g.canBecomeStale(n) {
		g.mark(copiedAnchor)
		content := n.drawBackup()
		n.replaceMachine(content, buildImagedMachine(content, host.AnchorCopied))
		g.scheduleStart(n)
	}
}

// loseAnchor deletes the journal, and with it the commits since the last checkpoint.
func (g *faultGenerator) loseAnchor(p *process) {
	if n := p.node; g.canBecomeStale(n) {
		g.mark(missingAnchor)
		header := p.store.journal
		for header.previous != nil {
			header = header.previous
		}
		n.replaceMachine(header.content, machine{})
		g.scheduleStart(n)
	}
}

// moveAnchor restarts p with a copy of its latest journal.
func (g *faultGenerator) moveAnchor(p *process) {
	g.crashProcess(p)
	p.disk.machine.lowerFinding(host.AnchorCopied)
}

// runRandomRollback takes a settled mesh through one of the rollbacks in this file, or through an outage.
func (m *mesh) runRandomRollback() {
	group := topology.GroupID(m.random.IntN(m.genesis.GroupCount))
	owners, replace := m.getOwners(group), drawElement(m.random, (*node).replaceData, (*node).replaceDisk)
	switch m.random.IntN(5) {
	case 0:
		m.runRollback(group, drawElement(m.random, owners[:m.layout.Majority()], owners), replace)
	case 1:
		m.runRollback(group, m.nodes, replace)
	case 2:
		if m.layout.Replicas > 1 {
			m.runReportedResume(drawElement(m.random, owners...))
		}
	default:
		m.runOutage(group, m.random.IntN(siteCount), outageKinds[drawElement(m.random, slices.Sorted(maps.Keys(outageKinds))...)])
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

// runRollback gives nodes, which include a majority of group, data directories or machines
// that lack an acceptance. The group must hold, also across restarts and message loss. Once
// the right ones are back, the mesh must return without a restore.
func (m *mesh) runRollback(group topology.GroupID, nodes []*node, replace func(*node, image)) {
	backups, latest := make([]image, len(nodes)), make([]disk, len(nodes))
	for index, n := range nodes {
		backups[index] = n.drawBackup()
	}
	accepted := m.acceptInNewEpoch(group)
	for index, n := range nodes {
		n.crash()
		latest[index] = *n.current
		replace(n, backups[index])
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
		if n.current != nil { // The backups of its group have lacked nothing.
			n.start()
			continue
		}
		returned := n.getMachine()
		if returned.incarnation == 0 { // The anchor was rolled back too.
			returned = latest[index].machine
		}
		n.replaceMachine(latest[index].image, returned)
		n.start()
	}
	m.waitUntilSettled()
	m.acceptNextKey(accepted)
	m.mark(majorityRollback)
	m.markIf(meshRollback, len(nodes) == len(m.nodes))
}

// requireHold waits until the stale owners ask for a restore. Their group must not decide accepted.
func (m *mesh) requireHold(stale []*node, accepted submission) {
	m.runUntil(func() error {
		for _, n := range stale {
			if n.findVoter() != nil {
				reportViolation("P5", "%s recovered although %d disks of its group are stale", n.id, len(stale))
			}
			if status := n.findProcess(0).verifier.Recovery.GetStatus(); !strings.Contains(status.WaitingFor, "qcmesh restore") {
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
		snapshots = append(snapshots, n.findProcess(0).takeSnapshot())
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
	snapshot.resumeProcess(resumption{})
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
