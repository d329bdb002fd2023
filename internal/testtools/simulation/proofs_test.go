package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// spreadUnloggedProofs makes signers 5 to 7 equivocate in group 2 while the registry
// group is down. It returns a certificate of group 1 that needs those signers.
func (s *scenario) spreadUnloggedProofs() submission {
	for _, owner := range s.getOwners(topology.RegistryGroup) {
		owner.crash()
	}
	s.expectVerdict(s.drawProcess(2).submit(s.moveToGroup(certificateX, 2)), certificate.VerdictAccept)
	s.drawProcess(2).submit(s.moveToGroup(certificateY, 2))
	s.runFor(longWait)
	return s.moveToGroup(certificateX, 1)
}

func (s *scenario) expectProofsAt(owner *node) {
	if count := len(owner.getProcess().verifier.Log.Proofs.ListUnloggedProofs()); count != 3 {
		reportViolation("P5", "%s has %d unlogged proofs, expected the 3 that it had before", owner.id, count)
	}
}

func TestGossipedProofSurvivesRestartOfItsGroup(t *testing.T) {
	runScenario(t, 3, 3, func(s *scenario) {
		affected, owners := s.spreadUnloggedProofs(), s.getOwners(1)
		s.dropPackets(hasType[*wire.Proofs])
		for _, owner := range owners {
			owner.restartProcess()
		}
		s.waitForRecovery(owners...)
		s.expectProofsAt(owners[0])
		s.expectVerdict(owners[0].getProcess().submit(affected), certificate.VerdictHold)
	})
}

func TestRefillCopiesUnloggedProofs(t *testing.T) {
	runScenario(t, 3, 3, func(s *scenario) {
		s.spreadUnloggedProofs()
		s.dropPackets(hasType[*wire.Proofs])
		owner := s.getOwners(1)[0]
		owner.restartFrom(emptyImage)
		s.waitForRecovery(owner)
		s.expectProofsAt(owner)
	})
}

func TestOwnersApplyProofsThatTheCoordinatorLacks(t *testing.T) {
	runScenario(t, 3, 3, func(s *scenario) {
		uninformed := s.getOwners(1)[0]
		s.dropPackets(hasType[*wire.Proofs], matchReceiver(uninformed))
		result := s.waitForResult(uninformed.getProcess().submit(s.spreadUnloggedProofs()))
		if result.Reason != certificate.ReasonEvidencePending {
			reportViolation("pending evidence", "the result is %+v, expected a hold for the other owners' proofs", result)
		}
	})
}

func TestQuotaNeverHoldsAConflictOnAKnownKey(t *testing.T) {
	runScenario(t, 1, 1, func(s *scenario) {
		p := s.nodes[0].getProcess()
		s.expectVerdict(p.submit(certificateX), certificate.VerdictAccept)
		lone := submission{key: scenarioKey, digest: certificateY.digest, valid: selectSigners(7, 7)}
		for isHeld := false; !isHeld; {
			var last *call
			for range 100 {
				lone.key.Round++
				last = p.submit(lone)
			}
			isHeld = s.waitForResult(last).Reason == certificate.ReasonOverloaded
		}
		lone.key = scenarioKey
		s.expectVerdict(p.submit(lone), certificate.VerdictRefuse)
		s.expectQuarantined(lone.valid)
	})
}

func TestRestoreMarksOnlyItsGroupsHistoryAsIncomplete(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		s.restoreGroup(1)
		for group, expected := range []bool{false, true} {
			sealed := s.moveToGroup(certificateX, topology.GroupID(group))
			if result := s.decideAll(sealed)[0].result; result.Reason != certificate.ReasonSealed || result.HistoryIncomplete != expected {
				s.t.Fatalf("group %d answered %+v, expected a sealed key with HistoryIncomplete %t", group, result, expected)
			}
		}
	})
}
