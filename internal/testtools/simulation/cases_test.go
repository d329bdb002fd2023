package simulation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// Each test rules out a kind of fault that another system has shipped. Its
// comment names the public report.

// monad-bft 2086
func TestRepeatedSignatureCountsOnce(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		single := certificateX
		single.valid = selectSigners(1, 1)
		repeated := single.buildCertificate()
		repeated.Signatures = slices.Repeat(repeated.Signatures, 7)
		if result := s.expectVerdict(s.drawProcess(0).submitCertificate(single, repeated), certificate.VerdictRefuse); result.Weight != 1 {
			t.Errorf("weight is %d, expected 1", result.Weight)
		}
	})
}

// prysm 5229
func TestExactlySharedSignersAreQuarantined(t *testing.T) {
	runScenario(t, 5, 2, func(s *scenario) {
		owners := s.getKeyOwners()
		s.expectVerdict(owners[0].getProcess().submit(certificateX), certificate.VerdictAccept)
		if listed := s.expectRefusalOfY(owners[1].getProcess()); len(listed) != 1 {
			t.Errorf("possiblyAcceptedDigests is %v, expected only X", listed)
		}
		if stored := s.checker.stored.accused; stored != selectSigners(5, 7) {
			t.Errorf("signers %012b were quarantined when Y was refused, expected 5 to 7", stored)
		}
		if reason := s.expectVerdict(owners[2].getProcess().submit(certificateX), certificate.VerdictRefuse).Reason; reason != certificate.ReasonQuorumLost {
			t.Errorf("the re-check of X has reason %s, expected quorum_lost", reason)
		}
		s.expectQuarantined(selectSigners(5, 7))
	})
}

// tendermint 4143
func TestOppositeOrdersGiveOneProof(t *testing.T) {
	runScenario(t, 5, 2, func(s *scenario) {
		for slot, order := range [][]submission{{certificateX, certificateY}, {certificateY, certificateX}} {
			owner := s.getKeyOwners()[slot]
			s.isolateNodes(owner)
			for _, next := range order {
				s.expectVerdict(owner.getProcess().submit(next), certificate.VerdictHold)
			}
			s.expectCanonicalProofs(owner.getProcess().verifier.Log.Proofs.ListUnloggedProofs()...)
		}
		s.repairMesh()
		s.expectQuarantined(selectSigners(5, 7))
		for _, n := range s.nodes {
			for _, logged := range n.getProcess().verifier.Registry.Signers.ListEvidence() {
				s.expectCanonicalProofs(logged.Evidence)
			}
		}
	})
}

// expectCanonicalProofs requires that each proof is a function of its signer and
// its two digests, so it depends on no observer.
func (s *scenario) expectCanonicalProofs(proofs ...certificate.Evidence) {
	s.t.Helper()
	if len(proofs) == 0 {
		s.t.Fatal("there is no proof")
	}
	for _, proof := range proofs {
		expected := certificate.NewEvidence(meshName, proof.PublicKey, scenarioKey, proof.Statements[1], proof.Statements[0])
		if proof != expected {
			s.t.Errorf("the proof is %+v, expected %+v", proof, expected)
		}
	}
}

// CVE-2021-21271. Each simulated process has its own clock offset.
func TestQuarantineIsIndependentOfOrderAndClocks(t *testing.T) {
	for _, order := range [][]int{{1, 2, 3}, {1, 3, 2}, {2, 1, 3}, {2, 3, 1}, {3, 1, 2}, {3, 2, 1}} {
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			runScenario(t, 5, 1, func(s *scenario) {
				for slot, number := range order {
					statements := submission{key: scenarioKey, digest: buildDigest(number), valid: selectSigners(number, number) | selectSigners(9, 9)}
					s.expectVerdict(s.nodes[slot].getProcess().submit(statements), certificate.VerdictRefuse)
				}
				s.expectQuarantined(selectSigners(9, 9))
				s.expectCanonicalProofs(s.checker.log.Signers.ListEvidence()[0].Evidence)
			})
		})
	}
}

// tendermint 2561
func TestSprayOfDigestsHasBoundedDiskGrowth(t *testing.T) {
	const digestCount, concurrentCount = 5000, 25
	runScenario(t, 3, 1, func(s *scenario) {
		sprayDigests := func(first, end int) {
			for ; first < end; first += concurrentCount {
				spray := make([]submission, concurrentCount)
				for index := range spray {
					spray[index] = submission{key: scenarioKey, digest: buildDigest(first + index), valid: 2 << (index % 3)}
				}
				s.decideAll(spray...)
			}
			s.runFor(5 * longWait)
		}
		sprayDigests(0, concurrentCount)
		earlyEnd := s.nodes[0].current.end
		sprayDigests(concurrentCount, digestCount)
		if end := s.nodes[0].current.end; end != earlyEnd {
			t.Errorf("the log has %d bytes after %d digests, but had %d after %d", end, digestCount, earlyEnd, concurrentCount)
		}
		s.expectQuarantined(selectSigners(1, 3))
	})
}

// CometBFT ASA-2024-004
func TestQuarantineSurvivesNextEpochCompactionAndRestart(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.expectVerdict(s.drawProcess(0).submit(certificateX), certificate.VerdictAccept)
		// Signer 11 equivocates in a round that is then pruned.
		earlierKey := certificate.Key{Committee: scenarioKey.Committee, Epoch: scenarioKey.Epoch}
		for number := range 2 {
			s.decideAll(submission{key: earlierKey, digest: buildDigest(number), valid: selectSigners(11, 11)})
		}
		s.applyUpdate(buildScenarioEpoch(2))
		s.applyUpdate(buildPruneUpdate(earlierKey.Round))
		s.runFor(longWait)
		for _, n := range s.nodes {
			n.getProcess().store.removeDurablePrefix()
			n.crash()
		}
		s.repairMesh()

		nextEpoch := certificateY
		nextEpoch.key.Epoch = 2
		if last := s.expectVerdict(s.drawProcess(0).submit(nextEpoch), certificate.VerdictRefuse).Signers[6]; last.Status != certificate.SignerStatusQuarantined {
			t.Errorf("%s is %s in the next epoch, expected quarantined", last.ID, last.Status)
		}
		s.expectRefusalOfY(s.drawProcess(0))
	})
}

// bsc 2598
func TestAcceptanceSurvivesImmediatePowerLoss(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		x := s.drawProcess(0).submit(certificateX)
		for x.result == nil {
			s.runFor(s.events[0].time - s.now)
		}
		s.expectVerdict(x, certificate.VerdictAccept)
		for _, n := range s.nodes {
			n.crash()
		}
		s.repairMesh()
		s.expectRefusalOfY(s.drawProcess(0))
	})
}

// A certificate transparency log that was restored from a backup in 2017
func TestOwnerRestoredFromBackupDoesNotForget(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		restored, backup := s.nodes[0], s.nodes[0].current.image
		s.confineRecords(s.nodes[3:]...)
		s.expectVerdict(restored.getProcess().submit(certificateX), certificate.VerdictAccept)
		s.network.removeFilters()
		s.isolateNodes(s.nodes[1:3]...)
		restored.restartFrom(backup)
		for _, n := range []*node{restored, s.nodes[3], restored} {
			s.expectVerdict(n.getProcess().submit(certificateY), certificate.VerdictHold)
		}
		s.repairMesh()
		s.expectRefusalOfY(restored.getProcess())
	})
}

// Lido, the RockLogic incident
func TestTwoCopiesOfNodeAcceptAtMostOnce(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		n := s.nodes[0]
		s.dropPackets(hasType[*wire.Superseded])
		first, second := n.getProcess(), n.duplicate(n.current.image)
		s.waitForRecovery(n)
		// Each copy reaches its own two peers, so the majorities share only the node ID.
		s.confineRecords()
		s.dropPackets(matchSender(n), func(p *packet) bool { return (p.from == first) == (p.to.Node <= 2) })
		x, y := first.submit(certificateX), second.submit(certificateY)
		s.expectVerdict(x, certificate.VerdictHold)
		s.expectVerdict(y, certificate.VerdictAccept)
		s.repairMesh()
		if first.isRunning() || !second.isRunning() {
			t.Errorf("the copies are running: %t and %t, expected only the second", first.isRunning(), second.isRunning())
		}
		// A supervisor that ignores the exit status must not make the copies alternate.
		n.startStray(first.disk.image)
		if s.waitUntilSettled(); !second.isRunning() {
			t.Error("a restart of the superseded disk stopped the second copy")
		}
	})
}

// tendermint 3418
func TestEmptyDiskDoesNotVoteBeforeRecovery(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		a, b, c := s.nodes[0], s.nodes[1], s.nodes[2]
		s.confineRecords(c)
		s.expectVerdict(a.getProcess().submit(certificateX), certificate.VerdictAccept)
		partition := s.isolateNodes(a)
		b.restartFrom(emptyImage)
		s.expectVerdict(c.getProcess().submit(certificateY), certificate.VerdictHold)
		s.network.removeFilter(partition)
		s.waitForRecovery(b)
		s.isolateNodes(a)
		s.expectVerdict(c.getProcess().submit(certificateY), certificate.VerdictRefuse)
	})
}

// etcd 14370
func TestNothingIsAcceptedWhileSyncIsBlocked(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		for _, n := range s.nodes[:3] {
			n.getProcess().store.isSyncBlocked = true
		}
		for range 2 {
			s.expectVerdict(s.nodes[0].getProcess().submit(certificateX), certificate.VerdictHold)
		}
		s.repairMesh()
		s.expectVerdict(s.nodes[0].getProcess().submit(certificateX), certificate.VerdictAccept)
	})
}
