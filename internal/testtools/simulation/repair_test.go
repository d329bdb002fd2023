package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// damageRound gives a crashed node a salvaged disk that has lost, and names, the record of round.
func (n *node) damageRound(round uint64) {
	key := storage.Key{Space: 0, Round: round}
	n.replaceDisk(n.disks[0].damageRecords(func(next *logRecord) bool { return next.Key == key }))
}

func (s *scenario) crashAllNodes() {
	for _, n := range s.nodes {
		n.crash()
	}
}

func (s *scenario) startAllNodes() {
	for _, n := range s.nodes {
		n.start()
	}
}

func TestDifferentDamagedRecordsOnAllDisksNeedNoRestoreAndNoFullComparison(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.acceptManyKeys()
		s.runFor(longWait)
		s.crashAllNodes()
		for slot, n := range s.nodes {
			n.damageRound(scenarioKey.Round + 1 + uint64(slot))
		}
		comparedCount := 0
		s.network.onSend = func(p *packet) {
			if reply, isReply := p.message.(*wire.ScanReply); isReply {
				comparedCount += len(reply.Summaries)
			}
		}
		s.startAllNodes()
		s.waitForRecovery(s.nodes...)
		s.runFor(longWait)
		s.restartGroup(0)
		if comparedCount >= manyKeyCount {
			t.Fatalf("the starts compared %d records, expected fewer than one log has", comparedCount)
		}
		s.expectVerdict(s.nodes[0].getProcess().submit(certificateX), certificate.VerdictAccept)
	})
}

// The other two owners have a record for the key, but without the mark.
func TestRecordThatAMajorityHasLostStillNeedsARestore(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		partial := certificateX
		partial.valid = selectSigners(1, 1)
		s.expectVerdict(s.nodes[0].getProcess().submit(partial), certificate.VerdictRefuse)
		s.runFor(longWait)
		partition := s.isolateNodes(s.nodes[3:]...)
		s.expectVerdict(s.nodes[0].getProcess().submit(certificateX), certificate.VerdictAccept)
		s.crashAllNodes()
		s.network.removeFilter(partition)
		for _, n := range s.nodes[:3] {
			n.damageRound(scenarioKey.Round)
		}
		for range 2 { // The second start knows of the loss only from the store.
			s.crashAllNodes()
			s.startAllNodes()
			s.runFor(10 * longWait)
			for _, n := range s.nodes {
				if !n.getProcess().verifier.Recovery.GetStatus().NeedsRestore {
					reportViolation("durability", "%s needs no restore, although an acknowledged mark is lost", n.id)
				}
			}
		}
		s.restoreGroup(0)
	})
}

func TestRecoveryCopiesARecordThatNoRepairBrings(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.decideAll(certificateX)
		s.runFor(longWait)
		s.dropPackets(hasType[*wire.RepairReply])
		n := s.nodes[0]
		n.crash()
		n.damageRound(scenarioKey.Round)
		n.start()
		s.waitForRecovery(n)
		s.runFor(shortWait)
		if len(s.checker.loadDurableRecord(n.current, scenarioKey).Marks) == 0 {
			reportViolation("durability", "the node is active without the record that it lost")
		}
	})
}

// Node-4 has a mark that is void at the others when a restore ends its dispute.
func TestRepairFromARecordWithAVoidMarkLeavesEqualRecords(t *testing.T) {
	// Only disks without a first-start ID stay active through a restore that has given them no order.
	runUpgradeScenario(t, 5, 1, func(s *scenario) {
		late := s.lagBehindQuarantine(s.nodes[4])
		s.endorseAt(late, s.nodes[4])
		s.dropPackets(hasType[*wire.ReadReply], matchReceiver(s.nodes[4]))
		s.network.removeFilter(s.network.filters[0])
		s.runFor(4 * longWait)
		s.applyAtFirstOwner(&registry.Update{Restores: []registry.Restore{{ID: 1}}})
		s.nodes[4].crash()
		s.nodes[0].crash()
		s.nodes[0].damageRound(late.key.Round)
		s.nodes[0].start()
		s.waitForRecovery(s.nodes[0])
	})
}
