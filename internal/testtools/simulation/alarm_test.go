package simulation

import (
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

func TestRecheckAfterRestartsNeedsOnlyAMajority(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		client := s.addConnectedService(serviceConfig{})
		s.requireReason(client.submit(certificateX), certificate.ReasonQuorumMet)
		s.restartSequentially(s.nodes...)
		client.addCut(cut{nodes: s.nodes[3:]})
		s.requireReason(client.submit(certificateX), certificate.ReasonQuorumMet)
	})
}
