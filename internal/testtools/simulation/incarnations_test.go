package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// requireIncarnationAt requires that peer reports the current incarnation of n in the next cold start.
func (s *scenario) requireIncarnationAt(peer, n *node) {
	incarnation, slot := n.incarnation, s.layout.Slot(n.id)
	s.network.onSend = func(p *packet) {
		if reply, isReply := p.message.(*wire.ReserveReply); isReply && p.from.node == peer && reply.State.Fenced[slot] < incarnation {
			reportViolation("fencing", "%s has the fence %d for %s, expected at least %d", peer.id, reply.State.Fenced[slot], n.id, incarnation)
		}
	}
	s.restartGroup(n.group)
}

// node-1 learns node-0's new incarnation from node-2's reply, so node-0's own fence does not change its vector.
func TestFenceThatAPeerHasRelayedIsDurable(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		n, peer := s.nodes[0], s.nodes[1]
		direct := s.dropPackets(hasType[*wire.Fence], matchSender(n), matchReceiver(peer))
		copies := s.dropPackets(hasType[*wire.FenceReply], matchSender(n), matchReceiver(peer))
		for _, owner := range s.nodes {
			owner.restartProcess()
		}
		s.runFor(longWait)
		peer.restartProcess()
		s.runFor(longWait)
		s.network.onSend = func(p *packet) {
			if hasType[*wire.FenceReply](p) && p.from.node == peer && p.to.Node == n.id {
				p.from.store.isSyncBlocked = true
			}
		}
		s.network.removeFilter(direct)
		s.waitForRecovery(n)
		peer.crash()
		s.network.removeFilter(copies)
		s.requireIncarnationAt(peer, n)
	})
}

// The booted backup joins replies that are older than node-0's fence.
func TestBootedBackupThatRecoversLastNeedsNoRestore(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		n, peer := s.nodes[0], s.nodes[1]
		booted := s.rehearseOnBackup(func() {})
		s.crashAllNodes()
		peer.replaceData(booted[peer.id])
		fences := s.dropPackets(hasType[*wire.Fence], matchSender(n))
		scans := s.dropPackets(hasType[*wire.ScanReply], matchReceiver(peer))
		s.startAllNodes()
		s.runFor(longWait / 2)
		s.network.removeFilter(fences)
		s.waitForRecovery(n)
		s.network.removeFilter(scans)
		s.waitForRecovery(s.nodes...)
		if s.restartGroup(0); s.hasAskedForRestore {
			reportViolation("restore", "a node asked for a restore, although only one disk was stale")
		}
	})
}

// Each superseded copy takes the other's answer for a sign that the group has forgotten its successor.
func TestSupersededCopiesThatSawTheirFencesMarkNoStart(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) { s.runSupersededMajority() })
}

// runSupersededMajority supersedes node-0 and node-1, returns their addresses to the older copies, and empties node-2.
func (s *scenario) runSupersededMajority() {
	superseded := s.nodes[0].getProcess()
	s.dropPackets(hasType[*wire.Superseded])
	answers := s.dropPackets(func(p *packet) bool {
		reply, isReply := p.message.(*wire.WitnessReply)
		return isReply && reply.ID != 0
	})
	for _, n := range s.nodes[:2] {
		successor := n.duplicate(n.current.image)
		s.runUntil(func() error {
			if !successor.hasRecovered {
				return errUnanswered
			}
			return nil
		})
	}
	s.runFor(longWait)
	s.nodes[0].routes, s.nodes[1].routes = 0, 0
	s.runFor(5 * longWait)
	s.dropPackets(hasType[*wire.ReserveReply], func(p *packet) bool { return p.from != superseded })
	s.nodes[2].restartFrom(emptyImage)
	s.runFor(5 * longWait)
	s.network.removeFilter(answers)
	s.runFor(10 * longWait)
	for _, n := range s.nodes {
		if status := n.getProcess().verifier.Recovery.GetStatus(); status.NeedsRestore {
			reportViolation("restore", "%s waits for %s, although only one disk was lost", n.id, status.WaitingFor)
		}
	}
}

// Only witnesses tell the two superseded copies of their successors, as after a rollback of the whole group.
func TestSupersededCopiesAndAnEmptyDiskNeedNoRestore(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		incarnations := []quorum.Incarnation{s.nodes[0].incarnation, s.nodes[1].incarnation}
		s.dropPackets(matchReceiver(s.nodes[:2]...), func(p *packet) bool {
			reply, isReply := p.message.(*wire.WitnessReply)
			return isReply && reply.Fenced > incarnations[p.to.Node]
		})
		s.runSupersededMajority()
	})
}
