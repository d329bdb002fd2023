package simulation

import (
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/antientropy"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

var comparisonLimits = antientropy.Limits{MinComparedDistance: 4 << 10, PartCount: 4, MaxLeafKeyCount: 4, MaxSpanCount: 64, MinLeasedKeyCount: 16}

// acceptRounds has n accept X in count rounds from that of scenarioKey on.
func (s *scenario) acceptRounds(n *node, count uint64) {
	for x := certificateX; x.key.Round < scenarioKey.Round+count; x.key.Round++ {
		s.expectVerdict(n.getProcess().submit(x), certificate.VerdictAccept)
	}
}

// copyTraffic counts what the copies of one node have received.
type copyTraffic struct {
	summaryCount, recordCount int
	senders                   map[*node]bool
}

// runComparisonScenario runs script on a filled group of five, whose restarted nodes compare ranges.
func runComparisonScenario(t *testing.T, script func(s *scenario, receiver *node, traffic *copyTraffic)) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.acceptRounds(s.nodes[0], refillRecordCount)
		s.runFor(2 * longWait)
		s.copies.limits = comparisonLimits
		receiver, traffic := s.nodes[4], &copyTraffic{senders: map[*node]bool{}}
		s.dropPackets(matchReceiver(receiver), func(p *packet) bool {
			switch m := p.message.(type) {
			case *wire.ScanReply:
				traffic.summaryCount += len(m.Summaries)
			case *wire.FetchReply:
				traffic.recordCount += len(m.Records)
				traffic.senders[p.from.node] = true
			}
			return false
		})
		script(s, receiver, traffic)
	})
}

func requireAtMost(subject string, actual, limit int) {
	if actual > limit {
		reportViolation("progress", "the copies took %d %s, expected at most %d", actual, subject, limit)
	}
}

func TestRefillComesFromOnePeer(t *testing.T) {
	runComparisonScenario(t, func(s *scenario, receiver *node, traffic *copyTraffic) {
		receiver.restartFrom(emptyImage)
		s.waitUntilSettled()
		requireAtMost("peers", len(traffic.senders), 1)
		requireAtMost("records", traffic.recordCount, refillRecordCount)
	})
}

// buildImageWithTombstones returns the disk of n after a repair that lost damagedCount evenly spaced records.
func (n *node) buildImageWithTombstones(damagedCount uint64) image {
	salvaged := n.current.image
	salvaged.origin, salvaged.records = storage.OriginSalvaged, nil
	for _, stored := range n.current.records {
		if stored.Key.Space < host.FirstMetadataSpace && stored.Key.Round%(refillRecordCount/damagedCount) == 0 {
			stored.value, stored.Fingerprint = nil, 0
		}
		salvaged.records = append(salvaged.records, stored)
	}
	return salvaged
}

func TestRepairCostsInProportionToTheDamage(t *testing.T) {
	runComparisonScenario(t, func(s *scenario, receiver *node, traffic *copyTraffic) {
		const damagedCount = 3
		receiver.restartFrom(receiver.buildImageWithTombstones(damagedCount))
		s.waitUntilSettled()
		requireAtMost("records", traffic.recordCount, damagedCount)
		requireAtMost("summaries", traffic.summaryCount, (len(s.nodes)-1)*damagedCount*int(comparisonLimits.MaxLeafKeyCount))
	})
}

// Each peer answers a split for only its first span, as it does when that takes long.
func TestComparisonContinuesAfterPartialSplits(t *testing.T) {
	runComparisonScenario(t, func(s *scenario, receiver *node, traffic *copyTraffic) {
		const damagedCount = 3
		s.network.onSend = shortenSplitReply
		receiver.restartFrom(receiver.buildImageWithTombstones(damagedCount))
		s.waitUntilSettled()
		requireAtMost("records", traffic.recordCount, damagedCount)
	})
}

func TestRefillResumesAfterRestart(t *testing.T) {
	runComparisonScenario(t, func(s *scenario, receiver *node, traffic *copyTraffic) {
		laterFetches := s.dropPackets(hasType[*wire.Fetch], func(*packet) bool { return traffic.recordCount > 0 })
		receiver.restartFrom(emptyImage)
		s.runFor(longWait)
		requireAtMost("records before the restart", traffic.recordCount, refillRecordCount-1)
		s.network.removeFilter(laterFetches)
		receiver.getProcess().crash()
		receiver.start()
		s.waitUntilSettled()
		requireAtMost("records", traffic.recordCount, refillRecordCount)
	})
}

// The first peer that serves the refill either stops, or answers each scan late and with one summary.
func TestRefillLeavesSlowOrDeadPeer(t *testing.T) {
	runComparisonScenario(t, func(s *scenario, receiver *node, _ *copyTraffic) {
		for _, isDead := range []bool{false, true} {
			var first *process
			slowReplies := s.dropPackets(matchReceiver(receiver), hasType[*wire.ScanReply], func(p *packet) bool {
				if first != nil && p.from != first {
					return false
				}
				first = p.from
				if reply := p.message.(*wire.ScanReply); len(reply.Summaries) > 1 {
					reply.Summaries, reply.Next = reply.Summaries[:1], reply.Summaries[1].Position
				}
				if !isDead {
					s.schedule(longWait/5, func() { s.network.transmit(p) })
				}
				return true
			})
			receiver.restartFrom(emptyImage)
			s.waitUntilSettled()
			s.network.removeFilter(slowReplies)
		}
	})
}

// Each peer relocates records during every round trip of a copy.
func TestRefillEndsUnderContinuousRelocation(t *testing.T) {
	runComparisonScenario(t, func(s *scenario, receiver *node, _ *copyTraffic) {
		s.dropPackets(matchReceiver(receiver), isCopyReply, func(p *packet) bool {
			p.from.schedule(0, func() { p.from.store.removePrefix(8) })
			return false
		})
		receiver.restartFrom(emptyImage)
		s.waitUntilSettled()
	})
}

// The peers move every record between its scan and its fetch.
func TestRefillFollowsRecordsRelocatedBeforeTheirFetch(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		s.acceptRounds(s.nodes[0], 1)
		fetches := s.holdPackets(hasType[*wire.Fetch])
		s.nodes[2].restartFrom(emptyImage)
		s.runFor(longWait)
		for _, peer := range s.nodes[:2] {
			peer.getProcess().store.removePrefix(len(peer.current.records))
		}
		s.releasePackets(fetches)
	})
}

// The peer writes a record after the first comparison, outside its selection, and relocates its log.
// The scan passes that record, the copy times out, and a second comparison runs.
func TestCursorStaysAtTheFirstComparedEnd(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		peer, receiver := s.nodes[0], s.nodes[2]
		s.acceptRounds(peer, refillRecordCount)
		s.copies.limits = comparisonLimits
		s.dropPackets(matchSender(s.nodes[1]), isCopyReply)
		s.dropPackets(matchReceiver(receiver), hasType[*wire.Merge])
		scans := s.holdPackets(matchSender(receiver), hasType[*wire.Scan])
		receiver.restartFrom(emptyImage)
		s.runFor(longWait)
		later := certificateX
		later.key.Round += refillRecordCount
		s.expectVerdict(peer.getProcess().submit(later), certificate.VerdictAccept)
		s.runFor(shortWait)
		store := peer.getProcess().store
		store.removePrefix(slices.IndexFunc(store.records, func(stored logRecord) bool { return stored.Key.Round == later.key.Round }))
		fetches := s.dropPackets(matchSender(receiver), hasType[*wire.Fetch])
		s.releasePackets(scans)
		s.runFor(copyTimeoutWait)
		s.network.removeFilter(fetches)
		s.runFor(longWait)
	})
}

// Each record changes between the read of its stored version and the join of the copied one.
func TestCopyKeepsWhatIsMergedDuringItsRead(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		const roundCount = 20
		peer, receiver := s.nodes[0], s.nodes[2].getProcess()
		merges := s.holdPackets(matchReceiver(receiver.node), hasType[*wire.Merge])
		replies := s.holdPackets(matchReceiver(receiver.node), hasType[*wire.FetchReply])
		s.acceptRounds(peer, roundCount)
		s.runFor(2 * longWait)
		s.dropPackets(matchReceiver(receiver.node), isCopyReply)
		s.dropPackets(matchSender(receiver.node), hasType[*wire.Fetch])
		merges.held = nil
		wider := certificateX
		for wider.valid = selectSigners(1, 8); wider.key.Round < scenarioKey.Round+roundCount; wider.key.Round++ {
			s.expectVerdict(peer.getProcess().submit(wider), certificate.VerdictAccept)
		}
		// A paused process runs its offloads, and later its events in the order of their arrival.
		receiver.pause(shortWait)
		s.releasePackets(replies)
		receiver.pause(shortWait)
		s.runFor(shortWait / 3)
		reads := receiver.backlog
		receiver.backlog = nil
		s.network.removeFilter(merges)
		s.runFor(shortWait)
		merged := receiver.store.image
		for _, finishRead := range reads {
			receiver.runEvent(finishRead)
		}
		for _, before := range merged.records {
			if before.Key.Space < host.FirstMetadataSpace && receiver.store.findRecord(before.Key).decodeValue().Join(before.decodeValue()) {
				reportViolation("a join", "a copy has removed statements from the record at %+v", before.Key)
			}
		}
	})
}
