package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
)

// Its groups have witnesses, so an owner reports to only one peer at a time.
var threeSiteMesh = meshConfig{replicas: 6, groupCount: 2, hasSites: true}

// collectSilentPeers has client submit to the scenario's group for duration, and returns the distinct SilentPeers of the votes.
func (s *scenario) collectSilentPeers(client *service, gap, duration time.Duration) []quorum.Slots {
	client.reportedSilent = nil
	for range duration / gap {
		submitted := client.submitOnce(s.moveToUnusedRound(certificateX))
		s.runFor(gap)
		s.requireReason(submitted, certificate.ReasonQuorumMet)
	}
	return client.reportedSilent
}

func TestVotesNameExactlyThePeersThatAreLost(t *testing.T) {
	runConfiguredScenario(t, threeSiteMesh, func(s *scenario) {
		client, owners := s.addConnectedService(serviceConfig{}), s.getKeyOwners()
		for _, gap := range []time.Duration{shortWait, longWait} {
			if silent := s.collectSilentPeers(client, gap, 3*time.Second); !slices.Equal(silent, []quorum.Slots{0}) {
				reportViolation("progress", "votes %v apart in a healthy mesh name the slots %06b as silent, expected none", gap, silent)
			}
		}
		owners[4].crash()
		owners[5].crash()
		s.collectSilentPeers(client, shortWait, 500*time.Millisecond)
		if silent := s.collectSilentPeers(client, shortWait, 3*time.Second); !slices.Equal(silent, []quorum.Slots{0b110000}) {
			reportViolation("progress", "votes name the slots %06b as silent, expected 110000", silent)
		}
		owners[4].start()
		owners[5].start()
	})
}

func TestClientSkipsASilentSiteAndUsesItAgainAfterItsRestart(t *testing.T) {
	runConfiguredScenario(t, threeSiteMesh, func(s *scenario) {
		client, owners := s.addConnectedService(serviceConfig{}), s.getKeyOwners()
		owners[4].crash()
		owners[5].crash()
		s.collectSilentPeers(client, shortWait, longWait)
		dialCount := client.dialCount
		if s.collectSilentPeers(client, shortWait, 3*time.Second); client.dialCount != dialCount {
			reportViolation("progress", "the client dialed a site that is down %d times, expected 0", client.dialCount-dialCount)
		}
		owners[4].start()
		owners[5].start()
		s.waitUntilSettled()
		s.collectSilentPeers(client, 10*shortWait, 6*time.Second)
		client.addCut(cut{nodes: owners[:2]})
		s.collectSilentPeers(client, shortWait, longWait)
		client.removeCuts()
	})
}
