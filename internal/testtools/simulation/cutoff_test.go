package simulation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// These scenarios assert what is promised while owners cannot know a fact.

func (s *scenario) requireListed(p *process, submitted submission, expected bool) {
	listed := s.expectVerdict(p.submit(submitted), certificate.VerdictRefuse).PossiblyAcceptedDigests
	if actual := slices.Contains(listed, submitted.digest); actual != expected {
		reportViolation("possiblyAcceptedDigests", "%s lists %s: %t, expected %t", p, submitted, actual, expected)
	}
}

func TestProofThatCannotLeaveItsGroupIsNeverReportedAsStored(t *testing.T) {
	runScenario(t, 6, 2, func(s *scenario) {
		later := s.moveToGroup(certificateX, 0)
		partition := s.isolateNodes(s.getOwners(1)...)
		s.expectVerdict(s.drawProcess(1).submit(s.moveToGroup(certificateX, 1)), certificate.VerdictAccept)
		for range 5 {
			refusal := s.expectVerdict(s.drawProcess(1).submit(s.moveToGroup(certificateY, 1)), certificate.VerdictRefuse)
			if status := refusal.Signers[0].Status; status != certificate.SignerStatusEvidencePending {
				t.Fatalf("signer 5 is %s, expected evidence_pending", status)
			}
			s.runFor(longWait)
		}
		s.requireReason(s.drawProcess(0).submit(later), certificate.ReasonQuorumMet)
		s.network.removeFilter(partition)
		s.expectQuarantined(certificateX.valid & certificateY.valid)
		s.requireReason(s.drawProcess(0).submit(later), certificate.ReasonQuorumLost)
	})
}

func TestGroupThatIsCutOffRefusesACompactedEpochAndLaterAgreesOnTheWeight(t *testing.T) {
	runScenario(t, 6, 2, func(s *scenario) {
		s.applyUpdate(buildPruneUpdate(registry.AllRounds))
		s.waitUntilSettled()
		requireWeights := func(expected ...int) {
			for group, owner := range []*node{s.nodes[0], s.nodes[6]} {
				refusal := s.requireReason(owner.getProcess().submit(s.moveToGroup(certificateX, owner.group)), certificate.ReasonSealed)
				if refusal.Weight != expected[group] {
					t.Fatalf("group %d reports the weight %d, expected %d", group, refusal.Weight, expected[group])
				}
			}
		}
		partition := s.isolateNodes(s.getOwners(1)...)
		s.applyAtFirstOwner(buildParentUpdate("image", certificateX.valid))
		requireWeights(1, 7)
		s.network.removeFilter(partition)
		s.waitUntilSettled()
		requireWeights(1, 1)
	})
}

func TestTimeOfAMarkOnlyMovesToAnEarlierEndorsement(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		clockBase := s.nodes[0].getProcess().clockBase.Add(4 * maxClockOffset)
		for _, n := range s.nodes {
			n.getProcess().clockBase = clockBase
		}
		s.runFor(10 * longWait) // The owners learn each other's clocks.
		earliest := s.nodes[5]
		partition := s.isolateNodes(earliest)
		s.expectVerdict(earliest.getProcess().submit(certificateX), certificate.VerdictHold)
		s.expectVerdict(s.nodes[0].getProcess().submit(certificateX), certificate.VerdictAccept)
		first := s.readMarks(s.nodes[0])[0].UnixMilli
		s.network.removeFilter(partition)
		s.runFor(5 * longWait)
		second := s.readMarks(s.nodes[0])[0].UnixMilli
		s.isolateNodes(earliest)
		if third := s.readMarks(s.nodes[1])[0].UnixMilli; second >= first || third != second {
			t.Fatalf("the reads return the times %d, %d and %d, expected the second to be earlier and then to stay", first, second, third)
		}
	})
}

// Two endorsers are unreachable or lose their disks. The remaining owners have the same records whether
// those two have endorsed the certificate or refuse it, so they list it in both cases.
func TestDigestIsListedWhileNoMajorityCanRuleItOut(t *testing.T) {
	for _, isAccepted := range []bool{true, false} {
		for _, isDiskLost := range []bool{true, false} {
			t.Run(fmt.Sprintf("isAccepted=%t,isDiskLost=%t", isAccepted, isDiskLost), func(t *testing.T) {
				runScenario(t, 6, 1, func(s *scenario) {
					refusers, absent, laggards := s.nodes[:2], s.nodes[2:4], s.nodes[4:]
					partition := s.isolateNodes(laggards...)
					lostCopies := s.dropPackets(hasType[*wire.FetchReply])
					if isAccepted {
						s.endorseAt(certificateX, s.nodes[2:]...)
					}
					s.applyAtFirstOwner(buildParentUpdate("image", certificateX.valid))
					if !isAccepted {
						s.endorseAt(certificateX, laggards...)
					}
					for _, n := range absent {
						n.crash()
					}
					s.network.removeFilter(partition)
					s.network.removeFilter(lostCopies)
					s.runFor(2 * longWait)
					s.requireListed(refusers[0].getProcess(), certificateX, true)
					if isDiskLost {
						for _, n := range absent {
							n.restartFrom(emptyImage)
						}
					}
					s.requireMarkEverywhere(certificateX, isAccepted || isDiskLost)
					s.requireListed(refusers[0].getProcess(), certificateX, isAccepted || isDiskLost)
				})
			})
		}
	}
}

// Three owners have each digest, so that neither is accepted, and no majority of four lacks either.
func TestEvenSplitOfSixOwnersAcceptsNeitherDigest(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		partition := s.isolateNodes(s.nodes[:3]...)
		s.expectVerdict(s.nodes[0].getProcess().submit(certificateX), certificate.VerdictHold)
		s.expectVerdict(s.nodes[3].getProcess().submit(certificateY), certificate.VerdictHold)
		s.network.removeFilter(partition)
		s.expectQuarantined(certificateX.valid & certificateY.valid)
		s.runFor(5 * longWait)
		for _, n := range s.nodes {
			s.requireListed(n.getProcess(), certificateX, true)
			s.requireListed(n.getProcess(), certificateY, true)
		}
	})
}

// One of four endorsers forgets the acceptance, and disputes it along with the two owners that first see it after its seal.
func TestSilentOwnerOfSixVoidsNoAcceptance(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		silent := s.nodes[3]
		s.dropPackets(hasType[*wire.Report])
		snapshot := s.takeIdleSnapshots(silent)[0]
		lostCopies := s.dropPackets(hasType[*wire.FetchReply])
		partition := s.isolateNodes(s.nodes[4:]...)
		s.requireReason(s.nodes[0].getProcess().submit(certificateX), certificate.ReasonQuorumMet)
		s.runFor(shortWait)
		snapshot.resumeProcess(resumption{})
		s.network.removeFilter(partition)
		s.applyAtFirstOwner(&registry.Update{Seals: buildPruneUpdate(scenarioKey.Round).Seals})
		// The replies of the other endorsers come last.
		lostReads := s.dropPackets(hasType[*wire.ReadReply], matchSender(s.nodes[1:3]...))
		s.network.removeFilter(lostCopies)
		s.runFor(5 * longWait)
		s.network.removeFilter(lostReads)
		partition = s.isolateNodes(s.nodes[1:3]...)
		s.requireListed(silent.getProcess(), certificateX, true)
		s.network.removeFilter(partition)
		silent.restartProcess() // A process does not count as settled while its revert is unnoticed.
		s.requireMarkEverywhere(certificateX, true)
	})
}
