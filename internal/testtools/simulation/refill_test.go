package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// manyKeyCount is more than one scan returns.
const manyKeyCount = 1100

func (s *scenario) acceptManyKeys() {
	x := certificateX
	for range manyKeyCount / 50 {
		var last *call
		for range 50 {
			x.key.Round++
			last = s.nodes[0].getProcess().submit(x)
		}
		s.expectVerdict(last, certificate.VerdictAccept)
	}
	s.runFor(3 * longWait)
}

func TestColdStartAfterARefillDoesNotCompareTheRefilledLog(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		s.acceptManyKeys()
		s.dropPackets(hasType[*wire.Report])
		refilled := s.nodes[0]
		refilled.restartFrom(emptyImage)
		s.waitForRecovery(refilled)
		comparedCount := 0
		s.network.onSend = func(p *packet) {
			if reply, isReply := p.message.(*wire.ScanReply); isReply && p.from.node == refilled && p.to.Node == 1 {
				comparedCount += len(reply.Summaries)
			}
		}
		s.restartGroup(0)
		if storedCount := len(refilled.current.records); storedCount < manyKeyCount || comparedCount >= manyKeyCount {
			reportViolation("progress", "a peer compared %d of %d records, expected fewer than the %d refilled ones", comparedCount, storedCount, manyKeyCount)
		}
	})
}

// Only the refilled disk keeps X, and one of its peers has never had it.
func TestPeerThatLacksARefillsSourceCopiesTheRefill(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		backup := s.nodes[1].current.image
		partition := s.isolateNodes(s.nodes[2])
		s.acceptManyKeys()
		s.dropPackets(hasType[*wire.Report])
		s.nodes[0].restartFrom(emptyImage)
		s.network.removeFilter(partition)
		s.waitForRecovery(s.nodes[0])
		s.nodes[1].restartFrom(backup)
		s.waitForRecovery(s.nodes[1])
	})
}

// Only the refilled disk keeps the keys. Its source has since reused their positions, and must not take them for its own.
func TestResumedSourceOfARefillCopiesTheRefill(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		refilled, source, next := s.nodes[0], s.nodes[1], certificateX
		snapshot := s.takeIdleSnapshots(source)[0]
		partition := s.isolateNodes(s.nodes[2])
		s.acceptManyKeys()
		reports := s.dropPackets(hasType[*wire.Report])
		refilled.restartFrom(emptyImage)
		s.network.removeFilter(partition)
		s.waitForRecovery(refilled)
		lostEnd, partition := source.current.end, s.isolateNodes(source)
		snapshot.resumeProcess(resumption{})
		for next.key.Round += manyKeyCount; snapshot.process.disk.end <= lostEnd; s.runFor(longWait) {
			for range 50 {
				next.key.Round++
				snapshot.process.submit(next)
			}
		}
		s.network.removeFilter(reports)
		s.dropPackets(hasType[*wire.Report], matchSender(refilled)) // The third owner must not copy the keys first.
		s.network.removeFilter(partition)
		s.waitForResumeError(snapshot.process)
		s.waitForRecovery(source)
	})
}

// refillWithEarlyVote leaves Y's statements only in node 0's log, after the records that its refill has copied from node 1.
func (s *scenario) refillWithEarlyVote() {
	refilled := s.nodes[0]
	s.acceptManyKeys()
	s.dropPackets(hasType[*wire.Report])
	copies := s.dropPackets(hasType[*wire.Scan], matchSender(refilled), matchReceiver(s.nodes[2]))
	refilled.restartFrom(emptyImage)
	s.waitForEarlyVotes(refilled)
	s.endorseAt(certificateY, refilled)
	s.network.removeFilter(copies)
}

func (s *scenario) requireMarkOfY(n *node) {
	if !hasMark(s.checker.loadDurableRecord(n.current, scenarioKey), certificateY.digest) {
		reportViolation("P5", "%s has recovered without the record of a peer's early vote", n.id)
	}
}

func TestPeerOfARefillCopiesItsEarlyVotesWithoutAComparison(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		s.refillWithEarlyVote()
		s.waitForRecovery(s.nodes[0])
		s.runFor(longWait)
		comparedCount := 0
		s.network.onSend = func(p *packet) {
			if reply, isReply := p.message.(*wire.ScanReply); isReply && p.from.node == s.nodes[0] && p.to.Node == 1 {
				comparedCount += len(reply.Summaries)
			}
		}
		s.nodes[1].restartProcess()
		s.waitForRecovery(s.nodes[1])
		s.requireMarkOfY(s.nodes[1])
		if comparedCount >= manyKeyCount {
			reportViolation("progress", "a peer compared %d records, expected fewer than the %d refilled ones", comparedCount, manyKeyCount)
		}
	})
}

// Node 1 fences the refilled node before that has written its early vote again, and scans its log afterwards.
func TestCopyThatSkipsARefillReachesItsRewrittenRecords(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		s.refillWithEarlyVote()
		s.waitForRecovery(s.nodes[0])
		copies := s.stallCopies(s.nodes[1])
		s.nodes[1].restartProcess()
		s.runFor(longWait)
		s.network.removeFilter(copies)
		s.waitForRecovery(s.nodes[1])
		s.requireMarkOfY(s.nodes[1])
	})
}
