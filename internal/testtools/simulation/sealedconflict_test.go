package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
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
				for _, n := range s.nodes {
					for v, isAllowed := n.getProcess().verifier, true; isAllowed; {
						isAllowed = v.Coordinator.Policy.GetAccount("client").ConsumeSealedWrite(v.Now.Add(longWait))
					}
				}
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
