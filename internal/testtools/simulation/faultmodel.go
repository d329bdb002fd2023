package simulation

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// faultBound is the case of the fault model in docs/guarantees.md that one period of faults uses. By default
// no owner is silent, and each group keeps a majority of intact disks, so it must never need a restore.
type faultBound struct {
	// silent may lose writes and still count. In its group, only stale may then become stale, because a
	// fault counts until everything that overlaps it has ended.
	silent, stale *node
	// unbounded are the owners of a group in which any number of disks may be stale. It may then need a restore.
	unbounded []*node
	// isExceeded means that the faults may have forced a restore.
	isExceeded bool
}

// toleratesSilentOwner reports whether a group has the size that the fault model requires for that.
func (m *mesh) toleratesSilentOwner() bool {
	return m.layout.Replicas == 6 && !m.growth.mayDecideWithThree
}

func (m *mesh) drawFaultBound(group topology.GroupID) (bound faultBound) {
	owners := m.getOwners(group)
	switch {
	case m.restores.isRolledBack, m.isRetired(group), !m.hasStarted():
	case m.toleratesSilentOwner() && m.drawBool(0.35):
		bound.silent, bound.stale = drawElement(m.random, owners...), drawElement(m.random, owners...)
	case group != topology.RegistryGroup && int(group) < m.genesis.GroupCount && m.drawBool(0.35):
		// The simulator has no administrator's journal, from which a restore would replay a lost registry log.
		bound.unbounded = owners
	}
	return bound
}

// hasStarted reports whether every node has ended its first start.
func (m *mesh) hasStarted() bool {
	return !slices.ContainsFunc(m.nodes, func(n *node) bool { return n.incarnation == 0 })
}

// canBecomeStale reports whether the bound lets n lose writes, in a way that it notices.
func (m *mesh) canBecomeStale(n *node) bool {
	if b := &m.bound; slices.Contains(b.unbounded, n) && !slices.ContainsFunc(m.getOwners(n.group), (*node).hasCopy) {
		b.isExceeded = b.isExceeded || !m.canBeDuplicated(n)
		return true
	}
	return m.canBeDuplicated(n)
}

// canBeDuplicated reports whether n's group keeps a majority of intact disks without n's.
func (m *mesh) canBeDuplicated(n *node) bool {
	if silent := m.bound.silent; silent != nil && silent.group == n.group {
		return n == m.bound.stale || n == silent
	}
	// Once the group has started, a disk that was never active equals the oldest backup.
	hasStarted := m.countOwners(n.group, func(owner *node) bool { return owner.incarnation != 0 }) >= m.layout.Majority()
	isIntact := func(owner *node) bool {
		return owner != n && !owner.isStale() && !owner.awaitsLateReport && (owner.incarnation != 0 || !hasStarted)
	}
	return m.countOwners(n.group, isIntact) >= m.layout.Majority()
}

func (n *node) hasCopy() bool { return len(n.disks) > 1 || n.original != nil }

// observeFence notes a fence from another disk than the current one. That disk then counts as replaced, even if the sender stops.
func (p *process) observeFence(message wire.Message) {
	if fence, isFence := message.(*wire.Fence); isFence && p.disk != p.node.current && !p.disk.isStray() {
		p.node.foreignFence = max(p.node.foreignFence, fence.Incarnation)
	}
}

// revertSilently returns the silent owner to an image that has its anchor, under a false declaration or
// statement, or to a snapshot of its memory without any signal. It may instead take that snapshot.
func (g *faultGenerator) revertSilently(*process) {
	n, snapshot := g.bound.silent, g.silentSnapshot
	switch {
	case n.hasCopy() || n.isDown:
	case g.drawBool(0.2) && g.saveSilentOwner():
	case snapshot != nil && snapshot.process.disk == n.disks[0] && g.drawBool(0.7):
		g.mark(silentSnapshot)
		snapshot.resumeProcess(resumption{})
	default:
		g.mark(falseDeclaration)
		n.revertMachine(n.drawBackup())
		g.scheduleStart(n)
	}
}

// saveSilentOwner reports whether it could take a snapshot.
func (g *faultGenerator) saveSilentOwner() bool {
	p := g.bound.silent.findVoter()
	if p == nil || !p.isIdle() {
		return false
	}
	g.silentSnapshot = p.takeSnapshot()
	return true
}

// revertMachine returns the machine and its anchor to content, although the declaration or the operator says otherwise.
func (n *node) revertMachine(content image) {
	n.replaceMachine(content, buildImagedMachine(content, host.AnchorMatched))
	n.disks[0].machine.incarnation = n.incarnation
}

// replaceTemporarily has a new machine take over the address of p's. The original returns later, with its true anchor.
func (g *faultGenerator) replaceTemporarily(p *process) {
	n := p.node
	if n.hasCopy() || p.disk != n.current || !g.canBeDuplicated(n) {
		return
	}
	n.startSubstitute(drawElement(g.random, emptyImage, n.drawBackup()))
	g.schedule(g.drawDuration(g.end-g.now), func() {
		if len(n.disks) > 1 || n.hasReplaced(n.original) || !g.canBeDuplicated(n) {
			n.original = nil
			return
		}
		g.mark(returnedOriginal)
		n.returnOriginal()
		if g.drawBool(0.5) {
			g.crashGroup(p)
		}
		g.scheduleStart(n)
	})
}

// startSubstitute switches the node's machine off, and starts another from content at its address.
func (n *node) startSubstitute(content image) {
	n.crash()
	n.original, n.disks, n.current = n.current, nil, nil
	n.addCopy(content)
	n.start()
}

// returnOriginal discards the substitute. The caller starts the node.
func (n *node) returnOriginal() {
	n.replaceMachine(n.original.image, n.original.machine)
	n.original = nil
}
