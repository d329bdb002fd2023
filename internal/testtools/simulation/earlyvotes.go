package simulation

import (
	"io"
	"math/rand/v2"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// RunSlowCopySchedule is RunSchedule or RunPrecheckSchedule with copies of logs that last as long as the faults, like those of a large store.
func RunSlowCopySchedule(seed uint64, replicas int, trace io.Writer) Outcome {
	random := rand.New(rand.NewPCG(^seed, seed))
	config := drawMeshConfig(random, replicas)
	m := newMesh(config, random, trace)
	m.hasSlowCopies = true
	m.logf("%+v", config)
	err := catchViolation(drawElement(random, m.runSchedule, m.runSchedule, m.runSchedule, m.runPrecheckSchedule))
	return Outcome{Err: err, Coverage: m.coverage, EventCount: m.eventCount}
}

// slowDownCopies stops the copies of logs until the faults end, and aims further faults at the nodes that vote early.
func (g *faultGenerator) slowDownCopies() {
	g.network.dropPackets(func(p *packet) bool {
		_, isScan := p.message.(*wire.Scan)
		_, isRangeRead := p.message.(*wire.RangeRead)
		return isRangeRead && g.drawBool(0.7) || isScan && (!p.from.verifier.Active || g.drawBool(0.9))
	})
	g.schedule(g.drawDuration((g.end-g.now)/4), func() {
		if p := g.drawProcess(g.targetGroup); p != nil && !p.disk.isStray() && !g.isRetired(p.node.group) {
			drawElement(g.random, (*faultGenerator).eraseDisk, (*faultGenerator).rollBackData, (*faultGenerator).crashGroup)(g, p)
		}
	})
	for range g.random.IntN(4) {
		g.schedule(g.drawDuration(g.end-g.now), func() {
			if p := drawElement(g.random, g.getOwners(g.targetGroup)...).findEarlyVoter(); p != nil {
				g.mark(faultDuringEarlyVotes)
				g.injectFault(p)
			}
		})
	}
}

// minSlowCopyDuration lets a recovery begin early votes before the faults end.
const minSlowCopyDuration = 2500 * time.Millisecond

// findEarlyVoter returns a process that votes during its recovery, or nil.
func (n *node) findEarlyVoter() *process {
	for _, d := range n.disks {
		if p := d.process; p != nil && p.verifier != nil && p.verifier.Replica.IsVotingEarly() && p.verifier.Recovery.GetIncarnation() >= n.incarnation {
			return p
		}
	}
	return nil
}

// isVoter reports whether p is the active process on the current disk, or votes early on its node's only disk.
func (p *process) isVoter() bool {
	return p.node.findVoter() == p || p.node.findEarlyVoter() == p && !p.node.hasCopy()
}

// observeEarlyVotes runs after each event.
func (p *process) observeEarlyVotes() {
	if !p.verifier.Replica.IsVotingEarly() {
		return
	}
	if p.disk.isStray() {
		reportViolation("fencing", "the stray copy %s votes early", p)
	}
	if p.earlyIncarnations == nil {
		p.earlyIncarnations = make(map[quorum.Incarnation]bool)
	}
	incarnation := p.verifier.Recovery.GetIncarnation()
	p.earlyIncarnations[incarnation], p.node.earlyIncarnation = true, max(p.node.earlyIncarnation, incarnation)
	p.mesh.checker.checkDurability(p.node.group)
}

// checkEarlyReply requires that a process which has never been active replies only about records, and only as an incarnation of its own that votes early.
func (p *process) checkEarlyReply(reply any, vector *quorum.Vector) {
	switch reply.(type) {
	case *wire.ProposalReply, *wire.SyncReply, *wire.BarrierReply:
		reportViolation("P5", "%s sent %T before it recovered", p, reply)
	}
	if incarnation := vector[p.verifier.Slot]; !p.earlyIncarnations[incarnation] {
		reportViolation("P5", "%s sent %T as incarnation %d before it recovered", p, reply, incarnation)
	}
	p.mesh.mark(earlyVote)
}

// findRecordVoter returns the process that votes on some or all keys for n, or nil.
func (n *node) findRecordVoter() *process {
	if p := n.findEarlyVoter(); p != nil && p.verifier.Recovery.GetIncarnation() == n.earlyIncarnation {
		return p
	}
	return n.findVoter()
}

// wouldOmitMark reports whether n would count in a majority for key now, without a mark of digest.
func (k *checker) wouldOmitMark(n *node, key certificate.Key, digest certificate.Digest) bool {
	if p := n.findEarlyVoter(); p != nil && p.verifier.Recovery.GetIncarnation() == n.earlyIncarnation {
		storageKey := storage.Key{Space: k.findEpoch(key).ID, Round: key.Round}
		// Its replies wait for the copied record's commit.
		return p.verifier.FindEpoch(storageKey) != nil && p.verifier.Replica.Keys.IsServingKey(storageKey) &&
			!hasMark(k.loadDurableRecord(&disk{image: p.store.image}, key), digest)
	}
	// An early voter's fences supersede the voter on another disk.
	p := n.findVoter()
	return p != nil && n.incarnation >= n.earlyIncarnation && p.verifier.Replica.IsServing() && !hasMark(k.loadDurableRecord(p.disk, key), digest)
}
