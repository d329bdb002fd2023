package simulation

import (
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

func TestConflictOnAKeyWithoutARecordBecomesEvidence(t *testing.T) {
	for name, prepare := range map[string]func(*scenario){
		"pruned":    func(s *scenario) { s.applyUpdate(buildPruneUpdate(scenarioKey.Round)) },
		"compacted": func(s *scenario) { s.applyUpdate(buildPruneUpdate(registry.AllRounds)) },
		"beyond the quota": func(s *scenario) {
			s.applyUpdate(&registry.Update{Seals: buildPruneUpdate(registry.AllRounds).Seals})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 5, 1, func(s *scenario) {
				client := s.addConnectedService(serviceConfig{})
				prepare(s)
				s.runFor(longWait)
				exhaustSealedWrites(s.nodes...)
				s.requireReason(s.nodes[0].getProcess().submit(certificateX), certificate.ReasonSealed)
				client.addCut(cut{nodes: s.nodes[:1]})
				s.requireReason(client.submit(certificateY), certificate.ReasonSealed)
				client.resetConnections()
				s.expectQuarantined(certificateX.valid & certificateY.valid)
			})
		})
	}
}

func TestConflictOfAFormerMemberBecomesEvidence(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.applyUpdate(buildCommitteeUpdate(registry.Committee{Name: scenarioKey.Committee, Epoch: 2, Threshold: 6}, selectSigners(1, 10)))
		first, second := certificateX, certificateY
		first.key.Epoch, second.key.Epoch = 2, 2
		first.valid, second.valid = selectSigners(5, 11), selectSigners(11, 11)
		s.requireReason(s.nodes[0].getProcess().submit(first), certificate.ReasonQuorumMet)
		s.requireReason(s.nodes[1].getProcess().submit(second), certificate.ReasonBelowThreshold)
		s.expectQuarantined(second.valid)
	})
}

func TestConflictWithoutARecordBecomesEvidenceAfterAColdStart(t *testing.T) {
	for name, lastRound := range map[string]uint64{"pruned": scenarioKey.Round, "compacted": registry.AllRounds} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 5, 1, func(s *scenario) {
				s.applyUpdate(buildPruneUpdate(lastRound))
				s.runFor(longWait)
				s.requireReason(s.nodes[0].getProcess().submit(certificateX), certificate.ReasonSealed)
				s.restartGroup(0)
				s.requireReason(s.nodes[1].getProcess().submit(certificateY), certificate.ReasonSealed)
				s.expectQuarantined(certificateX.valid & certificateY.valid)
			})
		})
	}
}

func TestConflictOnAKeyThatChangesItsGroupBecomesEvidence(t *testing.T) {
	drain := &registry.Update{Drains: []topology.GroupID{1}}
	for name, moveKey := range map[string]func(*scenario){
		"drain": func(s *scenario) { s.applyUpdate(drain) },
		"lost transfer and cold start": func(s *scenario) {
			loss := s.dropPackets(hasType[*wire.Statements])
			s.applyUpdate(drain)
			s.runFor(longWait)
			s.restartGroup(1)
			s.runFor(longWait)
			s.network.removeFilter(loss)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, 2, func(s *scenario) {
				s.applyUpdate(buildPruneUpdate(registry.AllRounds))
				s.runFor(longWait)
				first, second := s.moveToGroup(certificateX, 1), s.moveToGroup(certificateY, 1)
				s.requireReason(s.drawProcess(1).submit(first), certificate.ReasonSealed)
				moveKey(s)
				s.requireReason(s.drawProcess(0).submit(second), certificate.ReasonSealed)
				s.runFor(longWait)
				s.expectQuarantined(first.valid & second.valid)
			})
		})
	}
}

func TestTransferredStatementsOutliveARestartOfTheirNewGroup(t *testing.T) {
	const fillerCount = 1200 // exceeds the burst in which an owner saves clients' statements
	runScenario(t, 3, 2, func(s *scenario) {
		s.applyUpdate(buildPruneUpdate(registry.AllRounds))
		s.runFor(longWait)
		first, second := s.moveToGroup(certificateX, 1), s.moveToGroup(certificateY, 1)
		s.requireReason(s.drawProcess(1).submit(first), certificate.ReasonSealed)
		delay := s.holdPackets(hasType[*wire.Statements])
		s.applyUpdate(&registry.Update{Drains: []topology.GroupID{1}})
		s.runFor(longWait)

		fillers := &wire.Statements{Certificates: slices.Repeat([]wire.SavedCertificate{{Certificate: first.buildCertificate()}}, fillerCount)}
		for index := range fillers.Certificates {
			fillers.Certificates[index].Round += 1 + uint64(index)
		}
		for _, n := range s.getOwners(0) {
			p := n.getProcess()
			p.runEvent(func() { p.verifier.Coordinator.Handle(host.Peer{Node: s.getOwners(1)[0].id}, fillers) })
		}
		s.releasePackets(delay)
		s.runFor(longWait)
		s.restartGroup(0)
		s.requireReason(s.drawProcess(0).submit(second), certificate.ReasonSealed)
		s.runFor(longWait)
		s.expectQuarantined(first.valid & second.valid)
	})
}

func TestConflictBeyondTheQuotaMeetsTheRecordThatItsCoordinatorLacks(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		laggard := s.nodes[4]
		s.confineRecords(laggard)
		s.requireReason(s.nodes[0].getProcess().submit(certificateX), certificate.ReasonQuorumMet)
		s.applyUpdate(&registry.Update{Seals: buildPruneUpdate(registry.AllRounds).Seals})
		s.runFor(longWait)
		exhaustSealedWrites(laggard)
		s.requireReason(laggard.getProcess().submit(certificateY), certificate.ReasonSealed)
		s.network.removeFilters()
		s.expectQuarantined(certificateX.valid & certificateY.valid)
	})
}
