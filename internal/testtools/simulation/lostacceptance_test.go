package simulation

import (
	"fmt"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// rollBackMesh makes the checker forget the lost period, so these scenarios assert the holds themselves.

// requireNoVerdict requires that client, a coordinated client and a new one each get only holds for submissions.
func (s *scenario) requireNoVerdict(client *service, submissions ...submission) {
	s.runFor(maxOutageDuration)
	for _, caller := range []*service{client, s.addService(serviceConfig{isCoordinated: true}), s.addService(serviceConfig{}), client} {
		for _, submitted := range submissions {
			if result := s.waitForResult(caller.submitOnce(submitted)); result.Verdict != certificate.VerdictHold {
				reportViolation("P1", "%s answered %s with %+v after a rollback, expected a hold", caller, submitted, result)
			}
		}
	}
}

func (s *scenario) restoreMesh() {
	s.stopFaults()
	s.applyUpdate(s.orderRestores(s.getGroupCount()))
	s.waitUntilSettled()
}

func buildConflict(accepted submission) submission {
	accepted.digest = certificateY.digest
	return accepted
}

func TestRollbackOfEveryMachineHoldsUntilARestore(t *testing.T) {
	restartGroups := func(count int) func(*scenario) {
		return func(s *scenario) {
			for range count {
				s.restartGroup(0)
				s.restartGroup(1)
			}
		}
	}
	for name, test := range map[string]struct{ before, after func(*scenario) }{
		"no restart":                  {restartGroups(0), restartGroups(0)},
		"restarts in the lost period": {restartGroups(2), restartGroups(0)},
		"cold starts afterwards": {restartGroups(0), func(s *scenario) {
			for range 20 {
				s.crashAllNodes()
				s.startAllNodes()
				s.runFor(shortWait)
			}
		}},
		"rolling restarts and an empty disk afterwards": {restartGroups(0), func(s *scenario) {
			for index := range 40 {
				s.nodes[index%len(s.nodes)].restartProcess()
				s.runFor(shortWait)
			}
			s.getKeyOwners()[0].restartFrom(emptyImage)
		}},
	} {
		for _, replicas := range []int{5, 6} {
			t.Run(fmt.Sprint(name, ", ", replicas, " owners"), func(t *testing.T) {
				runScenarioSeeds(t, replicas, 2, 1, func(s *scenario) {
					client := s.addConnectedService(serviceConfig{})
					backup := s.backUpMesh()
					test.before(s)
					lost := s.moveToUnusedRound(certificateX)
					s.requireReason(client.submit(lost), certificate.ReasonQuorumMet)
					s.rollBackMesh(backup, s.nodes...)
					test.after(s)
					s.requireNoVerdict(client, lost, buildConflict(lost))
					s.restoreMesh()
					s.requireReason(client.submit(buildConflict(lost)), certificate.ReasonSealed)
					s.requireReason(client.submit(s.acceptInNewEpoch(0)), certificate.ReasonQuorumMet)
				})
			})
		}
	}
}

func TestRollbackThatLosesOnlyRegistryEntriesHoldsEveryGroup(t *testing.T) {
	runScenario(t, 5, 2, func(s *scenario) {
		client := s.addConnectedService(serviceConfig{})
		backup := s.backUpMesh()
		s.applyUpdate(buildPruneUpdate(1000))
		s.requireReason(client.submit(certificateX), certificate.ReasonSealed)
		s.rollBackMesh(backup, s.nodes...)
		s.requireNoVerdict(client, s.moveToGroup(certificateX, 0), s.moveToGroup(certificateX, 1))
		s.restoreMesh()
	})
}

// A second registration could place the epoch on another group, which has no record of its keys.
func TestEpochThatARollbackErasedIsNotRegisteredAgain(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		client, lost := s.addConnectedService(serviceConfig{}), certificateX
		lost.key.Epoch = 2
		update := buildCommitteeUpdate(registry.Committee{Name: lost.key.Committee, Epoch: 2, Threshold: 7, StripeCount: 1}, selectSigners(1, 10))
		backup := s.backUpMesh()
		s.applyUpdate(update)
		s.requireReason(client.submit(lost), certificate.ReasonQuorumMet)
		s.rollBackMesh(backup, s.nodes...)
		result := s.nodes[0].getProcess().proposeUpdate(update)
		if s.requireNoVerdict(client, buildConflict(lost)); *result == nil {
			reportViolation("log durability", "the epoch was registered again after a rollback")
		}
		s.restoreMesh()
	})
}

func TestClientDecidesAfterDisturbancesThatLoseNothing(t *testing.T) {
	refill := func(s *scenario, nodes ...*node) {
		for _, n := range nodes {
			n.restartFrom(emptyImage)
			s.waitForRecovery(n)
		}
	}
	for name, disturb := range map[string]func(*scenario){
		"rolling restart": func(s *scenario) { s.restartSequentially(s.nodes...) },
		"power loss":      (*scenario).crashAllNodes,
		"300 cold starts": func(s *scenario) {
			for range 300 {
				s.nodes[s.random.IntN(len(s.nodes))].getProcess().store.removeDurablePrefix()
				s.restartGroup(0)
			}
		},
		"refills": func(s *scenario) { refill(s, s.nodes...) },
		"prune": func(s *scenario) {
			s.applyUpdate(buildPruneUpdate(100))
			s.runFor(longWait)
			for _, n := range s.nodes {
				n.getProcess().store.removeDurablePrefix()
			}
		},
		"cold start with a stale minority": func(s *scenario) {
			backups := collectImages(s.nodes[:2])
			s.decideAll(certificateX)
			rollBackMachines(s.nodes[:2], backups)
			s.restartGroup(0)
		},
		"restore, refills and cold starts": func(s *scenario) {
			s.restoreGroup(0)
			refill(s, s.nodes...)
			for range 10 {
				s.restartGroup(0)
			}
			refill(s, s.nodes[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenarioSeeds(t, 5, 1, 1, func(s *scenario) {
				client := s.addConnectedService(serviceConfig{})
				disturb(s)
				s.repairMesh()
				accepted := s.acceptInNewEpoch(0)
				s.restartSequentially(s.nodes...)
				client.addCut(cut{nodes: s.nodes[3:]})
				s.requireReason(client.submit(accepted), certificate.ReasonQuorumMet)
				s.requireReason(client.submit(s.moveToUnusedRound(accepted)), certificate.ReasonQuorumMet)
			})
		})
	}
}

// acceptWithoutLastOwners has the first three of five owners accept a certificate. The partition and the client's cut remain.
func (s *scenario) acceptWithoutLastOwners() (client *service, accepted submission, backup meshBackup, partition *filter) {
	client = s.addConnectedService(serviceConfig{})
	accepted = s.moveToUnusedRound(certificateX)
	s.runFor(longWait)
	partition = s.isolateNodes(s.nodes[3:]...)
	client.addCut(cut{nodes: s.nodes[3:]})
	backup = s.backUpMesh()
	s.requireReason(client.submit(accepted), certificate.ReasonQuorumMet)
	return client, accepted, backup, partition
}

func TestOwnersThatStayedActiveStartNoRolledBackMajority(t *testing.T) {
	for name, reachableCount := range map[string]int{"all reach them": 3, "one reaches them": 1} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 5, 1, func(s *scenario) {
				client, lost, backup, partition := s.acceptWithoutLastOwners()
				s.rollBackMesh(backup, s.nodes[:3]...)
				s.dropPackets(matchSender(s.nodes[reachableCount:3]...), matchReceiver(s.nodes[3:]...))
				s.network.removeFilter(partition)
				client.resetConnections() // discards the requests that the cut has delayed
				client.removeCuts()
				s.requireNoVerdict(client, buildConflict(lost))
				s.restoreMesh()
			})
		})
	}
}

func TestRecoveryAcrossARollbackOfItsPeersHolds(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.dropPackets(hasType[*wire.Report])
		client, lost, backup, partition := s.acceptWithoutLastOwners()
		// node-0 loses its disk and sends its fences, but copies nothing from the owners with the acceptance.
		s.dropPackets(matchSender(s.nodes[1:3]...), matchReceiver(s.nodes[3:]...))
		replies := s.dropPackets(hasType[*wire.FenceReply], matchSender(s.nodes[1:3]...))
		s.nodes[0].restartFrom(backup.disks[0])
		s.network.removeFilter(partition)
		client.resetConnections()
		client.removeCuts()
		s.runFor(longWait)
		s.requireReason(client.submit(s.moveToUnusedRound(lost)), certificate.ReasonQuorumMet)
		rollBackMachines(s.nodes[1:3], backup.disks[1:3])
		s.network.removeFilter(replies)
		s.requireNoVerdict(client, buildConflict(lost))
		s.restoreMesh()
	})
}
