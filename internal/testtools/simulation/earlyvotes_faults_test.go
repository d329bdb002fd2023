package simulation

import (
	"math"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// Owner 0 accepts X with an early vote during its refill, and later loses the last version of that record to damage. After
// the repair it is the only reachable owner with X, so the recovery of owner 1 must copy X from it.
func TestRepairedEarlyVoteOfARefillReachesARecovery(t *testing.T) {
	runScenarioVariants(t, meshConfig{replicas: 5, groupCount: 1, hasImports: true}, 1, func(s *scenario) {
		refilled, rolledBack := s.nodes[0], s.nodes[1]
		s.acceptManyKeys()
		s.runFor(10 * longWait)
		s.dropPackets(hasType[*wire.Report])
		backup := rolledBack.current.image
		// The copy from owner 4 ends before the vote, so the vote's record is not in the first page of a scan.
		copies := s.dropPackets(hasType[*wire.Scan], matchSender(refilled), matchReceiver(s.nodes[1:4]...))
		refilled.restartFrom(emptyImage)
		s.waitForEarlyVotes(refilled)
		s.runFor(longWait)
		s.requireReason(s.submitTo(certificateX, s.nodes[:3]...), certificate.ReasonQuorumMet)
		s.network.removeFilter(copies)
		s.waitForRecovery(refilled)
		s.runFor(longWait)

		refilled.crash()
		last := refilled.disks[0].findRecord(storage.Key{Space: s.checker.findEpoch(scenarioKey).ID, Round: scenarioKey.Round})
		refilled.restartFrom(refilled.disks[0].damageRecords(func(next *logRecord) bool { return next.Position == last.Position }))
		s.waitForRecovery(refilled)

		s.isolateNodes(s.nodes[2])
		rolledBack.restartFrom(backup)
		s.waitForRecovery(rolledBack)
		s.submitTo(certificateY, s.selectNodes(1, 3, 4)...)
	})
}

func TestEarlyVoteOnAnEnormousRoundCopiesTheKey(t *testing.T) {
	runInGroupsOfFiveAndSix(t, func(s *scenario) {
		refilling, x := s.nodes[0], buildXAt(math.MaxUint64)
		s.requireReason(s.submitTo(x, s.nodes[:s.layout.Majority()]...), certificate.ReasonQuorumMet)
		s.stallCopies(refilling)
		refilling.restartFrom(emptyImage)
		s.waitForEarlyVotes(refilling)
		s.runFor(longWait)
		s.submitTo(buildConflict(x), slices.Concat(s.nodes[:1], s.nodes[s.layout.Majority():])...)
	})
}

func TestEnormousRoundHoldsNoNewKeyAfterTheSourcesFail(t *testing.T) {
	runInGroupsOfFiveAndSix(t, func(s *scenario) {
		refilling := s.nodes[0]
		s.decideAll(certificateX, buildXAt(math.MaxUint64))
		s.stallCopies(refilling)
		refilling.restartFrom(emptyImage)
		s.waitForEarlyVotes(refilling)
		s.runFor(shortWait)
		for _, n := range s.nodes[s.layout.Majority():] {
			n.crash()
		}
		s.runFor(5 * longWait)
		s.requireReason(s.submitTo(buildXAt(scenarioKey.Round+1), s.nodes...), certificate.ReasonQuorumMet)
	})
}
