package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// The owners that lack the suspension are one short of a majority, on either way to a verdict.
func TestSuspendedEpochHoldsUntilTheSuspensionEnds(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		client := s.addConnectedService(serviceConfig{})
		epochs := []registry.Range{{Committee: scenarioKey.Committee, Epoch: scenarioKey.Epoch, ThroughRound: registry.AllRounds}}
		partition := s.isolateNodes(s.nodes[3:]...)
		result := s.nodes[0].getProcess().proposeUpdate(&registry.Update{Suspension: registry.Suspension{ID: 1, Epochs: epochs}})
		s.runFor(longWait)
		s.expectStored(result)
		s.expectVerdict(client.submitOnce(certificateX), certificate.VerdictHold)
		s.network.removeFilter(partition)
		s.expectVerdict(s.nodes[4].getProcess().submit(certificateX), certificate.VerdictHold)
		s.restartGroup(0)
		s.expectVerdict(s.nodes[0].getProcess().submit(certificateX), certificate.VerdictHold)
		s.applyUpdate(&registry.Update{Suspension: registry.Suspension{ID: 1}})
		s.runFor(longWait)
		s.expectVerdict(client.submit(certificateX), certificate.VerdictAccept)
	})
}

func TestOwnerTellsACopiedMarkFromItsOwnEndorsement(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		hasNoEndorsement := func(n *node) bool {
			verifier := n.getProcess().verifier
			return verifier.Replica.CopyEndorsedEpochs().HasNoEndorsement(verifier.Registry.FindEpoch(scenarioKey.Committee, scenarioKey.Epoch).ID)
		}
		partition := s.isolateNodes(s.nodes[0])
		s.expectVerdict(s.nodes[0].getProcess().submit(certificateX), certificate.VerdictHold)
		s.runFor(longWait)
		s.network.removeFilter(partition)
		s.runFor(longWait)
		s.restartGroup(0)
		for slot, n := range s.nodes {
			if markCount := len(s.checker.loadDurableRecord(n.current, scenarioKey).Marks); markCount != 1 || hasNoEndorsement(n) != (slot > 0) {
				t.Fatalf("%s has %d marks, and no endorsement: %t, expected 1 and %t", n.id, markCount, hasNoEndorsement(n), slot > 0)
			}
		}
		s.nodes[0].restartFrom(emptyImage)
		if s.waitForRecovery(s.nodes[0]); hasNoEndorsement(s.nodes[0]) {
			t.Fatal("an owner with a new disk denies its endorsement, expected no statement about earlier epochs")
		}
	})
}

// The simulated clocks are hours apart. No gossip arrives, so only its recovery has told an owner of the others.
func TestMarkOfAnOwnerWithAWrongClockHasTheGroupsTime(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.dropPackets(hasType[*wire.Gossip])
		s.restartGroup(0)
		for slot, writer := range s.nodes {
			s.isolateNodes(writer)
			s.expectVerdict(writer.getProcess().submit(certificateX), certificate.VerdictHold)
			var peerTimes []time.Time
			for _, peer := range slices.Delete(slices.Clone(s.nodes), slot, slot+1) {
				peerTimes = append(peerTimes, peer.getProcess().getTime())
			}
			marked := time.UnixMilli(int64(s.checker.loadDurableRecord(writer.current, scenarioKey).Marks[0].UnixMilli))
			earliest, latest := slices.MinFunc(peerTimes, time.Time.Compare), slices.MaxFunc(peerTimes, time.Time.Compare)
			if marked.Before(earliest.Add(-time.Minute)) || marked.After(latest.Add(time.Minute)) {
				reportViolation("retention", "%s dated a mark %s, expected %s to %s", writer.id, marked, earliest, latest)
			}
		}
	})
}
