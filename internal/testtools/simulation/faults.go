package simulation

import (
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// faultGenerator injects the faults of one schedule. Each schedule draws its own
// mix, because a few kinds of fault at a high rate reach deeper states than all
// kinds at a low rate.
type faultGenerator struct {
	*mesh
	// targetGroup gets most of the faults.
	targetGroup topology.GroupID
	mix         []func(*faultGenerator, *process)
	// maxFaultDuration bounds a partition, pause or blocked sync.
	maxFaultDuration, maxDowntime time.Duration
	// end is the simulated time at which the faults stop.
	end time.Duration
	// silentSnapshot is of the bound's silent owner, or nil.
	silentSnapshot *processSnapshot
}

var faultKinds = []func(*faultGenerator, *process){
	(*faultGenerator).crashProcess,
	(*faultGenerator).crashGroup,
	(*faultGenerator).pauseProcess,
	(*faultGenerator).rollBackDisk,
	(*faultGenerator).rollBackData,
	(*faultGenerator).rollBackFiles,
	(*faultGenerator).loseAnchor,
	(*faultGenerator).moveAnchor,
	(*faultGenerator).loseSite,
	(*faultGenerator).disruptProcesses,
	(*faultGenerator).replaceTemporarily,
	(*faultGenerator).revertToSnapshot,
	(*faultGenerator).swapDisks,
	(*faultGenerator).upgradeNode,
	(*faultGenerator).eraseDisk,
	(*faultGenerator).corruptDisk,
	(*faultGenerator).damageDisk,
	(*faultGenerator).duplicateDisk,
	(*faultGenerator).startStrays,
	(*faultGenerator).moveNode,
	(*faultGenerator).revokeMachine,
	(*faultGenerator).blockSync,
	(*faultGenerator).failDisk,
	(*faultGenerator).partitionNetwork,
	(*faultGenerator).filterLinks,
}

// triggerMessages are the messages after which a fault is most dangerous.
var triggerMessages = []wire.Message{
	new(wire.Merge), new(wire.MergeReply), new(wire.Proposal), new(wire.ProposalReply), new(wire.BarrierReply), new(wire.LogEntries),
	new(wire.ReserveReply), new(wire.Fence), new(wire.FenceReply), new(wire.ScanReply), new(wire.ExportReply), new(wire.RangeReply),
}

// startFaults injects faults during the next duration.
func startFaults(m *mesh, duration time.Duration) {
	const ms = time.Millisecond
	g := &faultGenerator{
		mesh:             m,
		end:              m.now + duration,
		targetGroup:      topology.GroupID(m.random.IntN(m.getGroupCount())),
		maxFaultDuration: drawElement(m.random, duration/8, duration/2, 2*duration),
		maxDowntime:      drawElement(m.random, 0, 5*ms, duration/4),
	}
	m.conditions = conditions{
		maxNetworkDelay:   drawElement(m.random, ms/4, ms, 5*ms),
		maxSyncDelay:      drawElement(m.random, ms/4, ms, 10*ms),
		maxOffloadDelay:   drawElement(m.random, ms/10, 2*ms),
		lossRate:          drawElement(m.random, 0, 0, 0.02, 0.2),
		duplicationRate:   drawElement(m.random, 0, 0.1),
		longDelayRate:     drawElement(m.random, 0, 0.02, 0.2),
		batchRate:         drawElement(m.random, 0, 0.3),
		checkpointLagRate: drawElement(m.random, 0, 0.5, 0.95),
	}
	m.bound = m.drawFaultBound(g.targetGroup)
	switch {
	case m.bound.silent != nil:
		g.saveSilentOwner()
		g.mix = append(g.mix, (*faultGenerator).revertSilently, (*faultGenerator).revertSilently)
	case m.bound.unbounded != nil:
		g.mix = append(g.mix, (*faultGenerator).rollBackDisk, (*faultGenerator).eraseDisk)
	}
	for range 2 + m.random.IntN(5) {
		g.mix = append(g.mix, drawElement(m.random, faultKinds...))
	}
	if m.restores.abandonedDisks != nil {
		g.mix = append(g.mix, (*faultGenerator).startAbandonedBackup)
	}
	for range m.random.IntN(3) {
		g.filterLinks(nil)
	}
	for range 1 + m.random.IntN(16) {
		m.schedule(m.drawDuration(duration), func() { g.injectFault(g.drawTarget()) })
	}
	if m.hasSlowCopies {
		g.slowDownCopies()
	}
	g.startTriggers(m.now + duration)
	g.startServiceFaults()
}

// startTriggers aims faults at the sender or receiver of one kind of message.
func (g *faultGenerator) startTriggers(end time.Duration) {
	kind, remainingCount := drawElement(g.random, triggerMessages...).Kind(), g.random.IntN(8)
	g.network.onSend = func(p *packet) {
		if p.message.Kind() != kind || remainingCount == 0 || !g.drawBool(0.15) {
			return
		}
		remainingCount--
		target := drawElement(g.random, p.from, g.getNode(p.to.Node).findProcess(0))
		g.schedule(min(g.drawDuration(g.maxNetworkDelay), end-g.now), func() { g.injectFault(target) })
	}
}

// stopFaults repairs the network and the disks, and starts every node.
func (m *mesh) stopFaults() {
	for _, n := range m.nodes {
		n.isDown = false
	}
	m.repairEnvironment()
}

// repairEnvironment is stopFaults, except for the nodes that must stay down.
func (m *mesh) repairEnvironment() {
	m.logf("the faults stop")
	m.conditions, m.network.onSend = healthyConditions, nil
	m.network.removeFilters()
	for _, s := range m.services {
		s.removeCuts()
	}
	for _, p := range m.processes {
		p.store.isReadFailing = false
		if p.isRunning() {
			p.unblockSync()
		}
	}
	for _, n := range m.nodes {
		n.repairRoutes()
		n.start()
	}
	m.commitAddressBook(m.addressBook.Version)
}

func (p *process) unblockSync() {
	p.store.isSyncBlocked = false
	p.store.Commit()
}

func (g *faultGenerator) drawTarget() *process {
	if g.drawBool(0.25) {
		return g.drawProcess(drawElement(g.random, g.nodes...).group)
	}
	return g.drawProcess(g.targetGroup)
}

func (g *faultGenerator) injectFault(p *process) {
	if p != nil && p.isRunning() && !p.disk.isStray() && !g.isRetired(p.node.group) {
		drawElement(g.random, g.mix...)(g, p)
		staleCount := g.countStale(p.node.group)
		g.markIf(maximumStaleDisks, staleCount > 0 && staleCount == g.layout.Replicas-g.layout.Majority())
	}
}

func (g *faultGenerator) scheduleStart(n *node) { g.schedule(g.drawDuration(g.maxDowntime), n.start) }

func (g *faultGenerator) crashProcess(p *process) {
	p.crash()
	g.scheduleStart(p.node)
}

// crashGroup is a power loss in p's group or in the whole mesh.
func (g *faultGenerator) crashGroup(p *process) {
	owners := g.getOwners(p.node.group)
	for _, n := range drawElement(g.random, owners, owners, g.nodes) {
		n.crash()
		g.scheduleStart(n)
	}
}

func (g *faultGenerator) pauseProcess(p *process) {
	g.logf("%s pauses", p)
	p.pause(g.drawDuration(g.maxFaultDuration))
}

func (g *faultGenerator) replaceDisk(n *node, content image, situation Situation) {
	if g.canBecomeStale(n) {
		g.mark(situation)
		n.replaceDisk(content)
		g.scheduleStart(n)
	}
}

// drawBackup favours recent images, which peers and witnesses cannot recognize as old.
func (n *node) drawBackup() image {
	count, random := len(n.backups), n.mesh.random
	if count == 0 {
		return image{}
	}
	return n.backups[count-1-random.IntN(drawElement(random, count, min(count, 4)))]
}

func (g *faultGenerator) rollBackDisk(p *process) {
	g.replaceDisk(p.node, p.node.drawBackup(), oldDisk)
}

func (g *faultGenerator) eraseDisk(p *process) { g.replaceDisk(p.node, emptyImage, emptyDisk) }

// corruptDisk leaves what salvage would: any subset of the records.
func (g *faultGenerator) corruptDisk(p *process) {
	g.replaceDisk(p.node, g.drawSalvage(p.disk.image), corruptDisk)
}

// damageDisk leaves a salvage that knows which records it has lost.
func (g *faultGenerator) damageDisk(p *process) {
	g.replaceDisk(p.node, g.drawDamage(p.disk.image), corruptDisk)
}

func (m *mesh) drawDamage(content image) image {
	return content.damageRecords(func(next *logRecord) bool {
		return m.drawBool(0.3) && (next.Key.Space < host.FirstMetadataSpace || m.drawBool(0.05))
	})
}

func (m *mesh) drawSalvage(content image) image {
	salvaged, lossRate := content, drawElement(m.random, 0.1, 0.5)
	if m.drawBool(0.5) {
		salvaged.pruned = nil // Only the salvages of earlier releases kept the ranges.
	}
	salvaged.origin, salvaged.damage = storage.OriginSalvaged, nil
	salvaged.records = slices.DeleteFunc(slices.Clone(salvaged.records), func(logRecord) bool { return m.drawBool(lossRate) })
	return salvaged
}

func (g *faultGenerator) duplicateDisk(p *process) {
	n := p.node
	if !n.hasCopy() && g.canBeDuplicated(n) {
		n.duplicate(n.drawBackup())
		// The superseded copy keeps running for as long as nobody tells it.
		g.addFilter(func(p *packet) bool { return p.to.Node == n.id && hasType[*wire.Superseded](p) })
	}
	n.routes = drawElement(g.random, 0, ^uint64(0), ^uint64(0), g.random.Uint64())
}

func (g *faultGenerator) blockSync(p *process) {
	g.logf("%s cannot sync", p)
	p.store.isSyncBlocked = true
	p.schedule(g.drawDuration(g.maxFaultDuration), p.unblockSync)
}

func (g *faultGenerator) failDisk(p *process) {
	if g.drawBool(0.5) {
		p.store.isReadFailing = true
	} else if !p.isPaused {
		p.store.isSyncBlocked = true
		p.runEvent(func() { p.verifier.Fail(errInjected) })
	}
}

// addFilter drops or delays the matching packets for a while.
func (g *faultGenerator) addFilter(matches func(*packet) bool) {
	f := drawElement(g.random, g.network.dropPackets, g.network.holdPackets)(matches)
	g.schedule(g.drawDuration(g.maxFaultDuration), func() { g.network.removeFilter(f) })
}

// partitionNetwork separates a node, a group or a random set from the rest, in
// one direction or in both.
func (g *faultGenerator) partitionNetwork(p *process) {
	group := (uint64(1)<<g.layout.Replicas - 1) << (int(p.node.group) * g.layout.Replicas)
	side := drawElement(g.random, 1<<g.getIndex(p.node.id), group, g.random.Uint64())
	side, isOneWay := drawElement(g.random, side, ^side), g.drawBool(0.5)
	g.addFilter(func(p *packet) bool {
		source, destination := side>>g.getIndex(p.from.node.id)&1, side>>g.getIndex(p.to.Node)&1
		return source != destination && (!isOneWay || source == 1)
	})
}

// filterLinks intercepts some kinds of message on a random half of the links, or
// on all. One protocol then stalls halfway while the others run to completion.
func (g *faultGenerator) filterLinks(*process) {
	kinds := drawElement(g.random,
		g.random.Uint64()&g.random.Uint64()&g.random.Uint64(),
		buildKindMask(new(wire.Merge), new(wire.MergeReply), new(wire.Report)),
		buildKindMask(new(wire.Proposal), new(wire.ProposalReply)),
		buildKindMask(new(wire.Reserve), new(wire.Fence)),
		buildKindMask(new(wire.LogEntries)),
	)
	// Anti-entropy and gossip would repair most damage before a check could see it.
	repairKinds := drawElement(g.random, 0, buildKindMask(new(wire.Report)), buildKindMask(new(wire.Report), new(wire.LogEntries)))
	destinations := make([]uint64, len(g.nodes))
	for index := range destinations {
		destinations[index] = g.random.Uint64()
	}
	g.addFilter(func(p *packet) bool {
		kind := buildKindMask(p.message)
		return repairKinds&kind != 0 || kinds&kind != 0 && destinations[g.getIndex(p.from.node.id)%len(destinations)]>>g.getIndex(p.to.Node)&1 == 1
	})
}

func buildKindMask(messages ...wire.Message) (mask uint64) {
	for _, message := range messages {
		mask |= 1 << message.Kind()
	}
	return mask
}

func hasType[T wire.Message](p *packet) bool {
	_, matches := p.message.(T)
	return matches
}
