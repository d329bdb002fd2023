package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// The proposer alone learns that an entry is chosen, and restarts from a stale disk. Its peers choose
// the entry again while their replies are lost, so the last ones that it has show a shorter log.
func TestOutdatedRepliesSetNoDiskAside(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		n, expectedSize := s.nodes[0], s.checker.log.Size()+1
		entries := s.dropPackets(hasType[*wire.LogEntries])
		proposals := s.dropPackets(hasType[*wire.Proposal], matchSender(s.nodes[1:]...))
		n.getProcess().proposeUpdate(buildScenarioEpoch(scenarioKey.Epoch + 1))
		s.runFor(shortWait)
		stale := n.current.image
		s.expectLogSize(n, expectedSize)
		s.endorseAt(certificateX, n)
		n.replaceData(stale)
		n.start()
		s.runFor(longWait)
		replies := s.dropPackets(hasType[*wire.ReserveReply])
		s.dropPackets(hasType[*wire.Report])
		s.network.removeFilter(entries)
		s.network.removeFilter(proposals)
		s.runFor(5 * longWait)
		s.expectLogSize(s.nodes[1], expectedSize)
		s.network.removeFilter(replies)
		s.waitForRecovery(n)
	})
}

// Two recovering nodes have a reply from the newer copy of their peer, and then a report that overtakes it.
// That peer's address returns to the older copy, so the newer one never replies again.
func TestRecoveryEndsAfterAnAddressReturnsToTheOlderCopy(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		duplicated := s.nodes[0]
		superseded := s.dropPackets(hasType[*wire.Superseded])
		answers := s.dropPackets(hasType[*wire.WitnessReply])
		successor := duplicated.duplicate(duplicated.current.image)
		s.runUntil(func() error {
			if !successor.hasRecovered {
				return errUnanswered
			}
			return nil
		})
		peerReplies := s.dropPackets(hasType[*wire.ReserveReply], matchSender(s.nodes[1:]...))
		for _, n := range s.nodes[1:] {
			n.restartProcess()
		}
		s.runFor(longWait)
		replies := s.dropPackets(hasType[*wire.ReserveReply])
		successor.submit(certificateX)
		s.runFor(2 * longWait)
		duplicated.routes = 0
		for _, f := range []*filter{superseded, answers, peerReplies, replies} {
			s.network.removeFilter(f)
		}
	})
}
