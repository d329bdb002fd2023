package simulation

import (
	"math/rand/v2"
	"slices"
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
	book := s.nodes[0].getProcess().verifier.Log.Members.GetAddressBook()
	client.directory.SetNodes(book.Version, voter.ListKnownNodes(s.nodes[0].getProcess().verifier.Log, book.ListMembers()))
	return client
}

func (s *service) submitOnceToFirstGroup(submitted submission) *call {
	return s.startCall(submitted, &collector.Call{Stripes: topology.Stripes{0}, Deadline: s.getTime().Add(serviceTimeout)})
}

func TestMinorityGivesAClientWithATooSmallGroupSizeNoVerdict(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		for _, minority := range [][]*node{s.nodes[:2], s.nodes[1:3], {s.nodes[0], s.nodes[2]}} {
			partition := s.isolateNodes(minority...)
			for assumed := 1; assumed <= 3; assumed++ {
				client := s.addServiceWithoutLookups(assumed)
				client.addCut(cut{nodes: slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(minority, n) })})
				if result := s.waitForResult(client.submitOnceToFirstGroup(s.moveToUnusedRound(certificateX))); result.Verdict != certificate.VerdictHold {
					reportViolation("P2", "%s got %+v from a minority", client, result)
				}
			}
			s.network.removeFilter(partition)
		}
	})
}

func TestEveryMajorityServesAClient(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		for index, first := range s.nodes {
			for _, second := range s.nodes[:index] {
				client, partition := s.addConnectedService(serviceConfig{}), s.isolateNodes(first, second)
				client.addCut(cut{nodes: []*node{first, second}})
				s.requireReason(client.submitOnce(s.moveToUnusedRound(certificateX)), certificate.ReasonQuorumMet)
				short := s.moveToUnusedRound(certificateX)
				short.valid = selectSigners(1, 6)
				s.requireReason(client.submitOnce(short), certificate.ReasonBelowThreshold)
				s.network.removeFilter(partition)
			}
		}
	})
}
