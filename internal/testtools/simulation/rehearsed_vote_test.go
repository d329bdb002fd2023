package simulation

import (
	"fmt"
	"testing"

	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// rehearseVote returns disks that have voted for an entry in a rehearsal, with a high ballot, and have not learned it.
func (s *scenario) rehearseVote() []image {
	var votes *filter
	rehearsed := s.rehearseOnBackup(func() {
		votes = s.dropPackets(hasType[*wire.ProposalReply], func(p *packet) bool {
			register := p.from.verifier.Log.Acceptor.GetState()
			return register.HasValue()
		})
		s.proposeValue(s.nodes[4].getProcess(), "rehearsed")
		s.runFor(5 * longWait)
		for _, n := range s.nodes {
			if register := n.getProcess().verifier.Log.Acceptor.GetState(); !register.HasValue() {
				s.t.Fatalf("%s has no accepted value, so the scenario did not reach its situation", n.id)
			}
		}
	})
	s.network.removeFilter(votes)
	return rehearsed
}

func TestRehearsedVoteBecomesNoEntry(t *testing.T) {
	for _, test := range []struct{ staleCount, restartedCount int }{{1, 1}, {2, 2}, {1, 5}, {2, 5}, {5, 5}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runScenario(t, 5, 1, func(s *scenario) {
				rehearsed := s.rehearseVote()
				expectedSize := s.checker.log.Size()
				for _, n := range s.nodes[:test.restartedCount] {
					n.crash()
				}
				for _, n := range s.nodes[:test.staleCount] {
					n.replaceData(rehearsed[n.id])
				}
				for _, n := range s.nodes[:test.restartedCount] {
					n.start()
				}
				if s.runFor(longWait); test.staleCount >= s.layout.Majority() {
					s.applyUpdate(s.orderRestores(1))
					expectedSize += 2 // The seal and its marker.
				}
				s.runFor(5 * longWait)
				for _, n := range s.nodes {
					if register := n.getProcess().verifier.Log.Acceptor.GetState(); register.HasValue() || register.Index != expectedSize {
						reportViolation("restore", "%s has the register %+v, expected index %d and no value", n.id, register, expectedSize)
					}
				}
			})
		})
	}
}

// Of the three disks that chose the entry, two are replaced. Its proposer's log is the only one with it.
func TestRehearsedVoteDisplacesNoChosenValue(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		rehearsed := s.rehearseVote()
		expectedSize := s.checker.log.Size() + 1
		proposals := s.dropPackets(hasType[*wire.Proposal], matchReceiver(s.nodes[3:]...))
		entries := s.dropPackets(hasType[*wire.LogEntries])
		s.prepareBallot(s.nodes[0])
		s.crashAllNodes()
		s.network.removeFilter(proposals)
		s.network.removeFilter(entries)
		for _, n := range s.nodes[:2] {
			n.replaceData(rehearsed[n.id])
		}
		for _, n := range s.nodes {
			n.start()
		}
		s.waitUntilSettled()
		s.expectLogSize(s.nodes[0], expectedSize)
	})
}
