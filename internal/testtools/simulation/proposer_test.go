package simulation

import (
	"bytes"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

func (s *scenario) expectLogSize(n *node, expected uint64) {
	s.t.Helper()
	if size := n.getProcess().verifier.Registry.Size(); size != expected {
		s.t.Fatalf("the registry log of %s has size %d, expected %d", n.id, size, expected)
	}
}

// prepareBallot makes n choose an entry, after which it proposes without phase 1.
func (s *scenario) prepareBallot(n *node) {
	s.t.Helper()
	size := s.checker.log.Size()
	s.proposeValue(n.getProcess(), "prepare-"+n.id.String())
	s.expectLogSize(n, size+1)
}

func TestStableProposerSkipsPhase1(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		a := s.nodes[0]
		s.prepareBallot(a)
		size := s.checker.log.Size()
		s.dropPackets(hasType[*wire.Proposal], func(p *packet) bool { return !isPhase2(p) })
		s.proposeValue(a.getProcess(), "first")
		s.proposeValue(a.getProcess(), "second")
		s.expectLogSize(a, size+2)
	})
}

func TestPromiseCoversLaterEntries(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		a, c := s.nodes[0], s.nodes[2]
		s.prepareBallot(a)
		// A learns C's entry from B, but not C's ballot.
		s.dropPackets(matchSender(a, c), matchReceiver(a, c))
		s.prepareBallot(c)
		s.expectLogSize(a, s.checker.log.Size())

		s.dropPackets(hasType[*wire.LogEntries])
		s.proposeValue(a.getProcess(), "first")
		s.proposeValue(c.getProcess(), "second")
	})
}

func TestRecoveryCopiesPromiseFromShorterLog(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		a, b, c, d, e := s.nodes[0], s.nodes[1], s.nodes[2], s.nodes[3], s.nodes[4]
		s.prepareBallot(a)
		backup := b.current.image
		// B, C and D promise C's ballot. Only D does not learn C's entry.
		hiddenBallot := s.dropPackets(hasType[*wire.Proposal], matchReceiver(a, e))
		s.dropPackets(hasType[*wire.LogEntries], matchReceiver(d))
		s.prepareBallot(c)

		partition := s.isolateNodes(c)
		promiseOfD := s.holdPackets(hasType[*wire.FenceReply], matchSender(d))
		b.restartFrom(backup)
		s.waitUntilHeld(promiseOfD)
		s.expectLogSize(b, s.checker.log.Size())
		s.releasePackets(promiseOfD)
		s.waitForRecovery(b)

		s.isolateNodes(d)
		s.network.removeFilter(hiddenBallot)
		s.dropPackets(hasType[*wire.LogEntries])
		s.proposeValue(a.getProcess(), "first")
		s.network.removeFilter(partition)
		s.proposeValue(c.getProcess(), "second")
	})
}

func TestPreemptedBallotProposesNoSecondValue(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		a, b, c := s.nodes[0], s.nodes[1], s.nodes[2]
		s.requireOneValuePerBallot()
		s.expectVerdict(a.getProcess().submit(certificateX), certificate.VerdictAccept)
		s.prepareBallot(a)
		// A and B accept A's value. C, which has promised its own ballot, rejects it.
		s.dropPackets(hasType[*wire.Proposal], matchSender(b, c))
		s.proposeValue(c.getProcess(), "second")
		voteOfB := s.dropPackets(hasType[*wire.ProposalReply], matchSender(b))
		rejection := s.holdPackets(hasType[*wire.ProposalReply], matchSender(c))
		// Duplicates of A's proposal keep B from taking over.
		s.network.onSend = func(p *packet) {
			if hasType[*wire.Proposal](p) && matchSender(a)(p) && matchReceiver(b)(p) {
				s.network.onSend = nil
				for delay := 3 * shortWait; delay < longWait; delay += shortWait {
					s.schedule(delay, func() { s.network.transmit(p) })
				}
			}
		}
		s.proposeValue(a.getProcess(), "first")
		// These proofs change the entry that A would build.
		a.getProcess().submit(certificateY)
		s.network.removeFilter(voteOfB)
		s.isolateNodes(c)
		s.releasePackets(rejection)
		s.runFor(longWait)
	})
}

// requireOneValuePerBallot observes all later proposals. Acceptors reject a second value, but that covers only one silent proposer.
func (s *scenario) requireOneValuePerBallot() {
	var proposals []*wire.Proposal
	s.dropPackets(isPhase2, func(p *packet) bool {
		sent := p.message.(*wire.Proposal)
		for _, earlier := range proposals {
			if earlier.Checkpoint == sent.Checkpoint && earlier.Ballot == sent.Ballot && !bytes.Equal(earlier.Value, sent.Value) {
				reportViolation("log agreement", "%s proposed a second value with the ballot %+v", p.from, sent.Ballot)
			}
		}
		proposals = append(proposals, sent)
		return false
	})
}
