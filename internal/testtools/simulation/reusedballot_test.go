package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// reuseBallot has node-0 get an entry chosen by nodes 0 to 3, which only group 1 learns. node-0 is then reverted
// without a signal, and proposes another entry with the same ballot. The returned filter holds that proposal.
// Group 1 stays cut off until the scenario ends, when the checker compares its log with that of group 0.
func (s *scenario) reuseBallot() (secondProposal *filter) {
	proposer := s.nodes[0]
	s.prepareBallot(proposer)
	s.runFor(longWait)
	snapshot, size := s.takeIdleSnapshots(proposer)[0], s.checker.log.Size()
	lostPackets := s.dropPackets(matchReceiver(s.nodes[1:6]...), func(p *packet) bool { return !isPhase2(p) || matchReceiver(s.nodes[4:6]...)(p) })
	s.proposeValue(proposer.getProcess(), "first")
	s.expectLogSize(proposer, size+1)
	s.isolateNodes(s.nodes[6:]...)
	s.runFor(shortWait)
	snapshot.resumeProcess(resumption{})
	s.network.removeFilter(lostPackets)
	s.dropPackets(hasType[*wire.Report])
	secondProposal = s.holdPackets(hasType[*wire.Proposal])
	s.proposeValue(proposer.getProcess(), "second")
	return secondProposal
}

// deliverSecondValue lets nodes 4 and 5 accept the proposal of reuseBallot. The returned filter drops all other proposals.
func (s *scenario) deliverSecondValue(secondProposal *filter) *filter {
	otherProposals := s.dropPackets(hasType[*wire.Proposal], func(p *packet) bool { return !isPhase2(p) || !matchReceiver(s.nodes[4:6]...)(p) })
	s.releasePackets(secondProposal)
	return otherProposals
}

// expectFirstValue requires that group 0 has appended the chosen entry again. The checker compares its content.
func (s *scenario) expectFirstValue(size uint64) {
	s.runFor(10 * longWait)
	for _, n := range s.nodes[1:6] {
		if actual := n.getProcess().verifier.Registry.Size(); actual <= size {
			reportViolation("progress", "%s has %d registry log entries, expected more than %d", n.id, actual, size)
		}
	}
	s.nodes[0].restartProcess() // A process does not count as settled while its revert is unnoticed.
}

func TestAcceptorsRejectASecondValueForOneBallot(t *testing.T) {
	runScenario(t, 6, 2, func(s *scenario) {
		secondProposal := s.reuseBallot()
		s.releasePackets(secondProposal)
		s.expectFirstValue(s.nodes[6].getProcess().verifier.Registry.Size() - 1)
	})
}

func TestProposerWithTwoValuesForOneBallotWaitsForTheOtherAcceptors(t *testing.T) {
	runScenario(t, 6, 2, func(s *scenario) {
		otherProposals := s.deliverSecondValue(s.reuseBallot())
		size := s.nodes[1].getProcess().verifier.Registry.Size()
		// Each proposer first hears from the three acceptors with the second value, and then from node-3.
		partition := s.isolateNodes(s.nodes[1:3]...)
		lostPhase1 := s.dropPackets(hasType[*wire.Proposal], matchSender(s.nodes[3]))
		s.network.removeFilter(otherProposals)
		s.runFor(5 * longWait)
		s.expectLogSize(s.nodes[4], size)
		s.network.removeFilter(partition)
		s.network.removeFilter(lostPhase1)
		s.expectFirstValue(size)
	})
}

// Either value may have been chosen, as far as group 0 can tell, so it waits for the entry from group 1.
func TestAcceptorThatLostItsVoteCopiesNeitherValueOfOneBallot(t *testing.T) {
	runScenario(t, 6, 2, func(s *scenario) {
		voter := s.nodes[3]
		backup := voter.current.image
		otherProposals := s.deliverSecondValue(s.reuseBallot())
		size := voter.getProcess().verifier.Registry.Size()
		firstValue := s.holdPackets(hasType[*wire.FenceReply], matchSender(s.nodes[1:3]...))
		voter.restartFrom(backup)
		s.runUntil(func() error {
			if len(firstValue.held) == 0 {
				return errors.New("no peer with the first value has answered the fence")
			}
			return nil
		})
		s.runFor(shortWait)
		s.releasePackets(firstValue)
		if s.hasDeclaredAnchors { // An unvouched voter waits for the entry instead.
			s.waitForRecovery(voter)
		}
		s.network.removeFilter(otherProposals)
		s.runFor(5 * longWait)
		s.expectLogSize(voter, size)
		s.network.removeFilters()
		s.expectFirstValue(size)
	})
}

func TestRestartedAcceptorKeepsItsOwnValueOfOneBallot(t *testing.T) {
	runScenario(t, 6, 2, func(s *scenario) {
		otherProposals := s.deliverSecondValue(s.reuseBallot())
		size := s.nodes[3].getProcess().verifier.Registry.Size()
		s.nodes[3].restartProcess()
		s.waitForRecovery(s.nodes[3])
		s.network.removeFilter(otherProposals)
		s.expectFirstValue(size)
	})
}

// splitBallot has node-0 propose one value to the nodes before firstEnd, and after a silent revert
// another to itself and the nodes from 4 to before secondEnd. No node learns an entry. Only phase 2 of those two proposals is delivered.
func (s *scenario) splitBallot(firstEnd, secondEnd int) {
	proposer := s.nodes[0]
	s.prepareBallot(proposer)
	s.runFor(longWait)
	snapshot := s.takeIdleSnapshots(proposer)[0]
	s.dropPackets(hasType[*wire.Report])
	s.dropPackets(hasType[*wire.ProposalReply])
	s.dropPackets(hasType[*wire.Proposal], func(p *packet) bool { return !isPhase2(p) })
	for index, excluded := range [][]*node{s.nodes[firstEnd:], slices.Concat(s.nodes[1:4], s.nodes[secondEnd:])} {
		snapshot.resumeProcess(resumption{})
		lostProposals := s.dropPackets(isPhase2, matchReceiver(excluded...))
		s.proposeValue(proposer.getProcess(), fmt.Sprint("value-", index))
		s.network.removeFilter(lostProposals)
	}
	s.dropPackets(isPhase2)
}

// growsAfterRecovery reports whether the registry log grows once node-3, which has just restarted, is active.
func (s *scenario) growsAfterRecovery() bool {
	size := s.checker.log.Size()
	s.waitForRecovery(s.nodes[3])
	s.nodes[0].restartProcess()
	s.network.removeFilters()
	s.runFor(10 * longWait)
	return s.checker.log.Size() > size
}

func TestRestoreEndsTheWaitBetweenTwoValuesOfOneBallot(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		backup := s.nodes[3].current.image
		s.splitBallot(4, 6)
		s.nodes[3].replaceData(backup)
		if s.nodes[3].start(); s.growsAfterRecovery() {
			s.t.Fatal("the registry log has grown, although either value may have been chosen")
		}
		if count := s.countRestoreRequests(); count < s.layout.BlockingCount() {
			s.t.Fatalf("%d owners ask for a restore, expected at least %d", count, s.layout.BlockingCount())
		}
		s.restoreGroup(0)
		if count := s.countRestoreRequests(); count != 0 {
			s.t.Fatalf("%d owners ask for a restore after it, expected none", count)
		}
	})
}

func (s *scenario) countRestoreRequests() int {
	return s.countOwners(0, func(n *node) bool { return n.getProcess().verifier.Recovery.GetStatus().NeedsRestore })
}

func TestTrustedAcceptorWithNeitherValueOfOneBallotCausesNoWait(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		s.splitBallot(3, 6)
		if s.nodes[3].restartProcess(); !s.growsAfterRecovery() {
			s.t.Fatal("the registry log has not grown, although node-3 has lost no vote")
		}
	})
}

// Only a statement shows that an acceptor has lost no vote.
func TestUnvouchedAcceptorsWaitForAStatementBetweenTwoValuesOfOneBallot(t *testing.T) {
	for name, test := range map[string]struct{ secondEnd, restartedEnd int }{"beside an active majority": {6, 4}, "in a cold start": {4, 6}} {
		t.Run(name, func(t *testing.T) {
			runConfiguredScenario(t, meshConfig{replicas: 6, groupCount: 1, hasUndeclaredAnchors: true}, func(s *scenario) {
				s.splitBallot(3, test.secondEnd)
				s.isOperatorAbsent, s.isOperatorEager = true, false
				for _, n := range s.nodes[3:test.restartedEnd] {
					n.restartProcess()
				}
				s.runFor(maxOutageDuration)
				if status := s.nodes[3].getProcess().verifier.Recovery.GetStatus(); !status.NeedsResume {
					s.t.Fatalf("node-3 waits for %q, expected it to ask for a statement", status.WaitingFor)
				}
				if s.isOperatorAbsent = false; !s.growsAfterRecovery() {
					s.t.Fatal("the registry log has not grown after the statement")
				}
			})
		})
	}
}

func TestUnvouchedAcceptorNeedsNoStatementOnceItsPeersHaveChosenAValue(t *testing.T) {
	runConfiguredScenario(t, meshConfig{replicas: 6, groupCount: 1, hasUndeclaredAnchors: true}, func(s *scenario) {
		s.splitBallot(4, 5)
		s.isOperatorAbsent = true
		s.nodes[5].restartProcess()
		if s.runFor(maxOutageDuration); !s.nodes[5].getProcess().isWaitingBetweenValues() {
			s.t.Fatal("node-5 does not wait for a statement, so the scenario did not reach its situation")
		}
		s.network.removeFilters()
		s.waitForRecovery(s.nodes[5])
		s.nodes[0].restartProcess() // A process does not count as settled while its revert is unnoticed.
	})
}

func TestRestoreReplacesTheStatementBetweenTwoValuesOfOneBallot(t *testing.T) {
	runConfiguredScenario(t, meshConfig{replicas: 6, groupCount: 1, hasUndeclaredAnchors: true}, func(s *scenario) {
		s.splitBallot(3, 6)
		s.isOperatorAbsent = true
		s.nodes[3].restartProcess()
		if s.runFor(maxOutageDuration); !s.nodes[3].getProcess().isWaitingBetweenValues() {
			s.t.Fatal("node-3 does not wait for a statement, so the scenario did not reach its situation")
		}
		s.restoreGroup(0)
	})
}
