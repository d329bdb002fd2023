package simulation

import (
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

func (p *process) isCatchingUp() bool {
	return p.verifier.IsActive() && !p.verifier.Replica.IsComplete()
}

// isServingKey is false while the last copied records are syncing, because every reply waits for them.
func (p *process) isServingKey(key certificate.Key) bool {
	if p.verifier.Replica.IsComplete() && !p.isCompletionDurable() {
		return false
	}
	return p.verifier.Replica.IsServingKey(storage.Key{Space: p.mesh.checker.findEpoch(key).ID, Round: key.Round})
}

// isComplete reports whether the node votes on all keys, and no longer counts as stale.
func (n *node) isComplete() bool {
	return !n.isStale() && n.findVoter() != nil && !n.findVoter().isCatchingUp()
}

func (p *process) isCompletionDurable() bool {
	return p.completionEnd != 0 && p.disk.end >= p.completionEnd
}

func (p *process) detectCompletion() {
	if p.node.current == p.disk && p.isCompletionDurable() {
		p.node.isHalfFilled = false
	}
}

func isCopyReply(p *packet) bool {
	return hasType[*wire.SplitReply](p) || hasType[*wire.ScanReply](p) || hasType[*wire.FetchReply](p)
}

func shortenRoundPage(p *packet) {
	if reply, isPage := p.message.(*wire.RoundReply); isPage {
		reply.HighestKeys = reply.HighestKeys[:min(len(reply.HighestKeys), 1)]
	}
}

func shortenSplitReply(p *packet) {
	if reply, isSplit := p.message.(*wire.SplitReply); isSplit {
		reply.Parts = reply.Parts[:min(len(reply.Parts), 1)]
	}
}

// stallCopies stands in for a large store until the faults stop: most or all replies of copies
// are lost, the highest rounds take one page per space, and a split one reply per span. It also
// makes a disk stale early, so that the other faults meet a node that is catching up.
func (g *faultGenerator) stallCopies() {
	lossRate := drawElement(g.random, 0.7, 1)
	g.network.dropPackets(func(p *packet) bool {
		shortenRoundPage(p)
		shortenSplitReply(p)
		return isCopyReply(p) && g.drawBool(lossRate)
	})
	early := *g
	early.mix = []func(*faultGenerator, *process){(*faultGenerator).eraseDisk, (*faultGenerator).corruptDisk, (*faultGenerator).rollBackDisk}
	g.schedule(g.drawDuration((g.end-g.now)/3), func() { early.injectFault(g.drawTarget()) })
	late := *g
	late.mix = []func(*faultGenerator, *process){
		(*faultGenerator).crashProcess, (*faultGenerator).crashGroup, (*faultGenerator).rollBackDisk, (*faultGenerator).revertToSnapshot,
	}
	for range 3 {
		g.schedule(g.drawDuration(g.end-g.now), func() { late.injectFault(g.findCatchingUpProcess()) })
	}
}

func (m *mesh) findCatchingUpProcess() *process {
	for _, n := range m.nodes {
		if p := n.findVoter(); p != nil && p.isCatchingUp() {
			return p
		}
	}
	return nil
}
