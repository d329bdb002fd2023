package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// requireAlarm also requires that the alarm lasts.
func (s *scenario) requireAlarm(client *service, submitted submission) {
	for range 3 {
		if result := s.waitForResult(client.submit(submitted)); result.Reason != certificate.ReasonRollbackDetected {
			reportViolation("the rollback audit", "%s answered %s with %+v, expected an alarm", client, submitted, result)
		}
	}
}

// requireAuditedAcceptance restarts all of the key's owners, which makes client audit them.
func (s *scenario) requireAuditedAcceptance(client *service, submitted submission) {
	s.restartSequentially(s.getKeyOwners()...)
	s.coverage[auditedGroup] = false
	s.requireReason(client.submit(s.moveToUnusedRound(submitted)), certificate.ReasonQuorumMet)
	if !s.coverage[auditedGroup] {
		reportViolation("the rollback audit", "%s did not audit a group whose owners had all restarted", client)
	}
}

func TestClientThatSawAnAcceptanceHoldsAfterEveryMachineIsRolledBack(t *testing.T) {
	runScenario(t, 5, 2, func(s *scenario) {
		witness := s.addConnectedService(serviceConfig{})
		backup := s.backUpMesh()
		lost := s.moveToUnusedRound(certificateX)
		s.requireReason(witness.submit(lost), certificate.ReasonQuorumMet)
		s.rollBackMesh(backup, s.nodes...)
		s.waitUntilSettled()

		lost.digest = certificateY.digest
		s.requireAlarm(witness, lost)
		// The group goes on serving others, because the witness might be lying.
		s.addConnectedService(serviceConfig{})

		for _, n := range s.nodes {
			n.restartProcess()
		}
		s.applyUpdate(s.orderRestores(s.getGroupCount()))
		s.waitUntilSettled()
		s.restores.isRolledBack = false
		s.requireReason(witness.submit(lost), certificate.ReasonSealed)
		s.applyUpdate(buildScenarioEpoch(2))
		lost.key.Epoch = 2
		s.requireAuditedAcceptance(witness, s.moveToGroup(lost, s.getKeyOwners()[0].group))
	})
}

func TestClientHoldsAfterARollbackThatLosesOnlyRegistryEntries(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		witness := s.addConnectedService(serviceConfig{})
		backup := s.backUpMesh()
		s.applyUpdate(buildPruneUpdate(scenarioKey.Round))
		s.requireReason(witness.submit(certificateX), certificate.ReasonSealed)
		s.rollBackMesh(backup, s.nodes...)
		s.waitUntilSettled()
		s.requireAlarm(witness, certificateX)
	})
}

// The checker reports any alarm, since these scenarios roll nothing back.
func TestAuditRaisesNoFalseAlarm(t *testing.T) {
	for name, disturb := range map[string]func(*scenario){
		"power loss": func(s *scenario) {
			for _, n := range s.nodes {
				n.crash()
			}
		},
		"refills": func(s *scenario) {
			for _, n := range s.getKeyOwners() {
				n.restartFrom(emptyImage)
				s.waitForRecovery(n)
			}
		},
		"prune": func(s *scenario) {
			s.applyUpdate(buildPruneUpdate(100))
			s.runFor(longWait)
			for _, n := range s.nodes {
				n.getProcess().store.removePrefix(len(n.current.records))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 5, 1, func(s *scenario) {
				client, later := s.addConnectedService(serviceConfig{}), certificateX
				later.key.Round = 200
				disturb(s)
				s.repairMesh()
				s.requireAuditedAcceptance(client, later)
			})
		})
	}
}

func TestAlarmHoldsAtAnotherGroupThatLostARegistryEntry(t *testing.T) {
	runScenario(t, 5, 2, func(s *scenario) {
		witness := s.addConnectedService(serviceConfig{})
		backup := s.backUpMesh()
		s.applyUpdate(buildPruneUpdate(1000))
		s.runFor(longWait)
		s.requireReason(witness.submit(certificateX), certificate.ReasonSealed)
		s.rollBackMesh(backup, s.nodes...)
		s.waitUntilSettled()
		s.requireAlarm(witness, certificateX)
		s.requireAlarm(witness, s.moveToGroup(certificateX, 1-s.getKeyOwners()[0].group))
	})
}

func TestClientHoldsAtTheNewGroupOfAnEpochThatARollbackErased(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		witness, lost := s.addConnectedService(serviceConfig{}), certificateX
		lost.key.Epoch = 2
		registerEpochs := func(names ...string) {
			for _, name := range names {
				s.applyUpdate(buildCommitteeUpdate(registry.Committee{Name: name, Epoch: 2, Threshold: 7, StripeCount: 1}, selectSigners(1, 10)))
			}
			s.runFor(longWait)
		}
		backup := s.backUpMesh()
		registerEpochs(lost.key.Committee, "other")
		firstGroup := s.checker.locateKey(lost.key)
		s.requireReason(witness.submit(lost), certificate.ReasonQuorumMet)
		s.rollBackMesh(backup, s.nodes...)
		s.waitUntilSettled()
		registerEpochs("other", lost.key.Committee)
		if s.checker.locateKey(lost.key) == firstGroup {
			s.t.Fatalf("the key is in group %d again, so the scenario did not reach its situation", firstGroup)
		}
		lost.digest = certificateY.digest
		s.requireAlarm(witness, lost)
	})
}
