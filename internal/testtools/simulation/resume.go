package simulation

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// processSnapshot is a running process with its disk and anchor, as a VM snapshot has them.
type processSnapshot struct {
	process       *process
	memory        *memoryImage
	disk          image
	journal       *journal
	activationEnd storage.Position
	relocationEnd storage.Position
}

// resumption is what can tell a resumed process about the snapshot, besides other nodes. With the zero value, it is silent.
type resumption struct {
	// hasSignal is a pause, a step of the clock or a signal of the hypervisor.
	hasSignal bool
	// keepsAnchor leaves the anchor directory out of the snapshot.
	keepsAnchor bool
	// keepsPageCache leaves the kernel out too, as a container's checkpoint does. A later commit is then a signal.
	keepsPageCache bool
}

// isIdle reports whether p is active and has no closure waiting, which a memoryImage
// could not restore.
func (p *process) isIdle() bool {
	v := p.verifier
	return p.isRunning() && p.isVoter() && !p.isPaused && p.offloadCount == 0 && p.store.end == p.disk.end &&
		!v.Coordinator.HasOpenRequests() && !v.Coordinator.IsBusy() && !v.Log.IsBusy()
}

func (p *process) takeSnapshot() *processSnapshot {
	p.mesh.logf("%s is saved in a snapshot", p)
	return &processSnapshot{
		process: p, memory: captureMemory(p.verifier), disk: p.disk.image, journal: p.store.journal, activationEnd: p.activationEnd,
		relocationEnd: p.store.relocationEnd,
	}
}

// resumeProcess replaces the node's only process with the snapshot, which must be from the
// same disk. The node is stale until it has recovered, unless it is a silent owner that the fault model allows.
func (s *processSnapshot) resumeProcess(kind resumption) {
	p := s.process
	m, machine := p.mesh, &p.disk.machine
	m.logf("%s is resumed from its snapshot with %+v", p, kind)
	if !p.isRunning() {
		p.node.crash()
		p.disk.process = p
	}
	p.stopConnections()
	s.memory.restoreMemory()
	p.disk.image, p.store.image, p.store.relocationEnd, p.store.journal = s.disk, s.disk, s.relocationEnd, s.journal
	p.store.records, p.store.isSyncing, p.store.hasFailed = slices.Clip(s.disk.records), false, false
	p.resumeCount++
	p.activationEnd, p.hasRecovered, p.isExiting = s.activationEnd, s.activationEnd != 0, false
	p.tickTime, p.isPaused, p.backlog, p.offloadCount, p.failingOffloadCount = 0, false, nil, 0, 0
	p.node.current = nil
	kind.hasSignal = kind.hasSignal || kind.keepsAnchor && kind.keepsPageCache && machine.journal != s.journal
	if !kind.hasSignal && m.toleratesSilentOwner() && p.verifier.Vector[p.verifier.Slot] == p.node.incarnation {
		p.node.current = p.disk
	}
	if kind.hasSignal {
		machine.disruptionMarker++
	}
	if !kind.keepsAnchor {
		machine.journal, machine.keptJournals = s.journal, nil
	}
	if !kind.keepsAnchor && kind.hasSignal {
		machine.incarnation = 0
	}
	p.runEvent(func() {})
}

// reconnectToGroup opens new connections, as a resumed machine must.
func (p *process) reconnectToGroup() {
	for _, owner := range p.mesh.getOwners(p.node.group) {
		if peer := owner.findProcess(0); peer != nil && owner != p.node {
			peer.runEvent(func() { peer.verifier.Recovery.HandleConnection(host.Peer{Node: p.node.id, Link: p.link}) })
			p.runEvent(func() { p.verifier.Recovery.HandleConnection(host.Peer{Node: owner.id}) })
		}
	}
}

// revertToSnapshot saves p now and resumes it later. Only the machine can tell the
// process before it votes, because the other faults may stop every report.
func (g *faultGenerator) revertToSnapshot(p *process) {
	if !p.isIdle() {
		return
	}
	snapshot := p.takeSnapshot()
	p.schedule(g.drawDuration(min(g.maxFaultDuration, g.end-g.now)), func() {
		if n := p.node; len(n.disks) > 1 || !p.isVoter() || !g.canBecomeStale(n) {
			return
		}
		g.mark(resumedSnapshot)
		kind := resumption{hasSignal: true, keepsAnchor: g.hasDeclaredAnchors || g.drawBool(0.3)}
		if kind.keepsAnchor && p.store.journal != snapshot.journal && g.drawBool(0.5) {
			kind.hasSignal, kind.keepsPageCache = false, true
		}
		snapshot.resumeProcess(kind)
	})
}
