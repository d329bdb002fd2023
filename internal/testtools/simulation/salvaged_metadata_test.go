package simulation

import (
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// salvageWithout returns the image with a tombstone in place of each record that matches.
func (i image) salvageWithout(matches func(storage.Key) bool) image {
	i.origin, i.records = storage.OriginSalvaged, slices.Clone(i.records)
	for index, stored := range i.records {
		if matches(stored.Key) {
			i.records[index] = logRecord{Summary: storage.Summary{Key: stored.Key, Position: stored.Position}}
		}
	}
	return i
}

func TestLostProofHidesNoLaterOne(t *testing.T) {
	runScenario(t, 3, 3, func(s *scenario) {
		s.spreadUnloggedProofs()
		owner := s.getOwners(1)[0]
		s.dropPackets(matchReceiver(owner))
		expectSurvivors := func() {
			if count := len(owner.getProcess().verifier.Log.ListUnloggedProofs()); count != 2 {
				reportViolation("P5", "%s has %d unlogged proofs, expected the 2 that its disk has", owner.id, count)
			}
		}
		owner.restartFrom(owner.current.salvageWithout(func(key storage.Key) bool { return key == storage.Key{Space: host.SpaceProofs} }))
		expectSurvivors()
		s.runFor(shortWait)
		owner.restartProcess()
		expectSurvivors()
	})
}

func TestOwnerRecoversFromTheLossOfEachMetadataSpace(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		s.appendUntilSnapshot()
		n := s.nodes[0]
		s.expectVerdict(n.getProcess().submit(certificateX), certificate.VerdictAccept)
		for space := host.SpaceFormat; space >= host.SpacePlacements; space-- {
			n.restartFrom(n.current.salvageWithout(func(key storage.Key) bool { return key.Space == space }))
			if status := n.getProcess().verifier.Replica.GetStatus(); !status.KnownStale {
				reportViolation("P5", "%s has status %+v without space %d, expected a stale disk", n.id, status, space)
			}
			s.waitForRecovery(n)
			s.waitUntilSettled()
		}
		s.expectVerdict(n.getProcess().submit(certificateY), certificate.VerdictRefuse)
	})
}

func TestSalvageKeepsTheSnapshotUnlessItLosesACoveredKey(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		s.appendUntilSnapshot()
		n := s.nodes[0]
		for _, isSnapshotExpected := range []bool{true, false} {
			lostIndex := n.getProcess().verifier.GetRegistry().FindRegistration(1)
			n.restartFrom(n.current.salvageWithout(func(key storage.Key) bool {
				return !isSnapshotExpected && key == storage.Key{Space: host.SpacePlacements, Round: lostIndex}
			}))
			s.expectStartFromSnapshot(n, isSnapshotExpected)
			s.waitForRecovery(n)
			s.waitUntilSettled()
		}
	})
}
