package simulation

import (
	"math/rand/v2"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/collector"
	"github.com/wilhaven/qcmesh/internal/protocol/voter"
)

func TestWrongGroupSizeGivesNoVerdict(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		for _, learnsReplicas := range []bool{false, true} {
			for _, configured := range []int{1, 2, 3, 4, 7} {
				client := s.addService(serviceConfig{learnsReplicas: learnsReplicas, configuredReplicas: configured})
				s.expectVerdict(client.submit(certificateX), certificate.VerdictHold)
			}
		}
	})
}

// liars.checkResult asserts P9 in the following tests.
func TestLiarsCannotConfirmAWrongGroupSize(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		for range 10 {
			s.addLiars(falseVotes | falseGroupSize)
			client := s.addService(serviceConfig{learnsReplicas: s.drawBool(0.5), configuredReplicas: 1})
			s.expectVerdict(client.submit(submission{key: scenarioKey, digest: certificateX.digest, forged: certificateX.valid}), certificate.VerdictHold)
		}
	})
}

func TestCertifiedGroupSizeOutranksLyingSeeds(t *testing.T) {
	runScenario(t, 7, 1, func(s *scenario) {
		s.addLiars(falseVotes | falseGroupSize)
		client := s.addService(serviceConfig{seeds: s.liars.nodes})
		s.expectVerdict(client.submit(submission{key: scenarioKey, digest: certificateX.digest, forged: certificateX.valid}), certificate.VerdictHold)
	})
}

// addServiceWithoutLookups returns a service that assumes groups of replicas. All such services
// use the same request IDs.
func (s *scenario) addServiceWithoutLookups(replicas int) *service {
	client := s.startService("a service without lookups", collector.NewDirectory(nil, replicas), false)
	client.collector = collector.New(collector.Config{Directory: client.directory, Environment: client, Random: rand.New(rand.NewPCG(1, 2))})
	book := s.nodes[0].getProcess().verifier.Log.GetAddressBook()
	client.directory.SetNodes(book.Version, voter.ListNodes(book, 0, len(book.Nodes)))
	return client
}

func (s *service) submitOnceToFirstGroup(submitted submission) *call {
	return s.startCall(submitted, &collector.Call{Stripes: topology.Stripes{0}, Deadline: s.getTime().Add(serviceTimeout)})
}
