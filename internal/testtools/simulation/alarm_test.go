package simulation

import (
	"fmt"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
)

// loseAcceptances rolls the mesh back by two acceptances of client. It returns a
// conflict with the first, and the second, which is the one that client remembers.
func (s *scenario) loseAcceptances(client *service) (conflict, remembered submission) {
	backup := s.backUpMesh()
	conflict = s.moveToUnusedRound(certificateX)
	s.requireReason(client.submit(conflict), certificate.ReasonQuorumMet)
	remembered = s.moveToUnusedRound(certificateX)
	s.requireReason(client.submit(remembered), certificate.ReasonQuorumMet)
	s.rollBackMesh(backup, s.nodes...)
	s.waitUntilSettled()
	conflict.digest = certificateY.digest
	return conflict, remembered
}

func TestAlarmOutlastsARecheckOfTheLostAcceptance(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		client := s.addConnectedService(serviceConfig{})
		conflict, remembered := s.loseAcceptances(client)
		s.requireAlarm(client, conflict)
		s.requireReason(s.addService(serviceConfig{}).submit(remembered), certificate.ReasonQuorumMet)
		s.requireAlarm(client, remembered)
		s.requireAlarm(client, conflict)
		client.collector.IsCoordinated = true
		s.requireAlarm(client, conflict)
	})
}

func TestRecheckAsFirstCallDoesNotHideARollback(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		client := s.addConnectedService(serviceConfig{})
		conflict, remembered := s.loseAcceptances(client)
		s.requireAlarm(client, remembered)
		s.requireAlarm(client, conflict)
	})
}

// Without the owners' positions, only the remembered acceptances reveal the rollback.
func TestRememberedAcceptanceRevealsRollbackWithoutVoteEnds(t *testing.T) {
	for name, isRecheckFirst := range map[string]bool{"conflict first": false, "re-check first": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 5, 1, func(s *scenario) {
				for _, n := range s.nodes {
					n.omitsVoteEnd = true
				}
				client := s.addConnectedService(serviceConfig{})
				conflict, remembered := s.loseAcceptances(client)
				if isRecheckFirst {
					s.requireAlarm(client, remembered)
				}
				s.requireAlarm(client, conflict)
			})
		})
	}
}

func TestRecheckAfterRestartsNeedsOnlyAMajority(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		client := s.addConnectedService(serviceConfig{})
		s.requireReason(client.submit(certificateX), certificate.ReasonQuorumMet)
		s.restartSequentially(s.nodes...)
		client.addCut(cut{nodes: s.nodes[3:]})
		s.requireReason(client.submit(certificateX), certificate.ReasonQuorumMet)
	})
}

func TestAnotherClientsRecheckDoesNotHideARollback(t *testing.T) {
	// The restarts put the lost incarnations above those of the rolled-back group.
	for _, restartCount := range []int{0, 2} {
		t.Run(fmt.Sprint(restartCount, " restarts"), func(t *testing.T) {
			runScenario(t, 5, 1, func(s *scenario) {
				client := s.addConnectedService(serviceConfig{})
				backup := s.backUpMesh()
				for range restartCount {
					s.restartGroup(0)
					s.runFor(2 * longWait)
				}
				s.requireReason(client.submit(certificateX), certificate.ReasonQuorumMet)
				s.rollBackMesh(backup, s.nodes...)
				s.waitUntilSettled()
				s.requireReason(s.addService(serviceConfig{}).submit(certificateX), certificate.ReasonQuorumMet)
				s.requireAlarm(client, certificateX)
			})
		})
	}
}

func TestStartFromAStaleMinorityRaisesNoAlarm(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		client, backups := s.addConnectedService(serviceConfig{}), collectImages(s.nodes[:2])
		others := client.addCut(cut{nodes: s.nodes[3:]})
		s.requireReason(client.submit(certificateX), certificate.ReasonQuorumMet)
		client.removeCut(others)
		rollBackMachines(s.nodes[:2], backups)
		s.restartGroup(0)
		s.runFor(2 * longWait)
		s.requireReason(client.submit(certificateX), certificate.ReasonQuorumMet)
	})
}

// Without the owners' positions, a later audit finds every mark again.
func TestAlarmOutlastsARecheckWithoutVoteEnds(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		for _, n := range s.nodes {
			n.omitsVoteEnd = true
		}
		client := s.addConnectedService(serviceConfig{})
		conflict, remembered := s.loseAcceptances(client)
		s.requireAlarm(client, conflict)
		s.requireReason(s.addService(serviceConfig{}).submit(remembered), certificate.ReasonQuorumMet)
		s.requireAlarm(client, conflict)
	})
}
