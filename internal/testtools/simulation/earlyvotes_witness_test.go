package simulation

import (
	"fmt"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
)

// startWithEarlyVotes starts owners, and returns the filter that keeps them recovering.
func (s *scenario) startWithEarlyVotes(owners []*node) *filter {
	copies := s.stallCopies(owners...)
	startNodes(owners...)
	s.runFor(4 * longWait)
	return copies
}

// The declarations are false. The witnesses run throughout.
func TestWitnessesCatchARollbackOfAGroupThatVotesEarly(t *testing.T) {
	for name, isImageOfTheRecovery := range map[string]bool{"to the stop before the recovery": false, "to the same recovery": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 5, 2, func(s *scenario) {
				owners, accepted := s.getOwners(0), s.moveToGroup(certificateX, 0)
				for _, n := range owners {
					n.crash()
				}
				backups, earlierChecker := collectImages(owners), s.checker.clone()
				copies := s.startWithEarlyVotes(owners)
				if isImageOfTheRecovery {
					backups = collectImages(owners)
				}
				s.requireReason(s.submitTo(accepted, owners...), certificate.ReasonQuorumMet)
				s.runFor(5 * witnessDelay)
				*s.checker = *earlierChecker
				for index, n := range owners {
					n.revertMachine(backups[index])
				}
				s.network.removeFilter(copies)
				startNodes(owners...)
				s.requireNoVerdict(s.addService(serviceConfig{}), buildConflict(accepted))
				s.restoreMesh()
			})
		})
	}
}

func TestReportsOfEarlyVotesMarkNoIntactDisk(t *testing.T) {
	for _, groupCount := range []int{1, 2} {
		t.Run(fmt.Sprint(groupCount, " groups"), func(t *testing.T) {
			runScenario(t, 5, groupCount, func(s *scenario) {
				owners, accepted := s.getOwners(0), s.moveToGroup(certificateX, 0)
				for restartCount := range 3 {
					for _, n := range owners {
						if restartCount == 1 {
							n.getProcess().pause(host.MaxPauseDuration + shortWait)
						} else {
							n.crash()
						}
					}
					copies := s.startWithEarlyVotes(owners)
					accepted = s.moveToUnusedRound(accepted)
					s.requireReason(s.submitTo(accepted, owners...), certificate.ReasonQuorumMet)
					s.runFor(witnessDelay)
					s.requireTrust(quorum.Trusted, owners...)
					s.network.removeFilter(copies)
				}
				s.waitUntilSettled()
				s.runFor(witnessDelay)
				for _, p := range listProcesses(owners) {
					if p.hasBeenActive {
						reportViolation("progress", "%s has recovered twice, expected its early reports to mark nothing", p)
					}
				}
			})
		})
	}
}
