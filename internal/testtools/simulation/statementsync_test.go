package simulation

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// prepareUnrecordedConflict returns two certificates whose common signers conflict, for a key whose record gets neither statement.
var prepareUnrecordedConflict = map[string]func(*scenario) (first, second submission){
	"pruned": func(s *scenario) (first, second submission) {
		s.applyUpdate(buildPruneUpdate(scenarioKey.Round + 1000))
		return certificateX, certificateY
	},
	"compacted": func(s *scenario) (first, second submission) {
		s.applyUpdate(buildPruneUpdate(registry.AllRounds))
		return certificateX, certificateY
	},
	"outsider": func(s *scenario) (first, second submission) {
		s.applyUpdate(buildCommitteeUpdate(registry.Committee{Name: scenarioKey.Committee, Epoch: 2, Threshold: 6}, selectSigners(1, 10)))
		first, second = certificateX, certificateY
		first.key.Epoch, second.key.Epoch = 2, 2
		first.valid, second.valid = selectSigners(11, 11), selectSigners(11, 11)
		return first, second
	},
}

func TestUnrecordedConflictAcrossAPartitionBecomesEvidence(t *testing.T) {
	for name, prepare := range prepareUnrecordedConflict {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 6, 1, func(s *scenario) {
				first, second := prepare(s)
				s.runFor(longWait)
				partition := s.isolateNodes(s.nodes[4:]...)
				s.expectVerdict(s.nodes[5].getProcess().submit(first), certificate.VerdictHold)
				s.expectVerdict(s.nodes[0].getProcess().submit(second), certificate.VerdictRefuse)
				s.runFor(longWait)
				s.network.removeFilter(partition)
				s.requireEvidence(first.valid & second.valid)
			})
		})
	}
}

// The peers have read the owner's list beyond the sequence number that the conflicting statement gets after its restart.
func TestPeersReadTheListOfARestartedOwnerFromItsStart(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		first, second := prepareUnrecordedConflict["compacted"](s)
		s.runFor(longWait)
		owner := s.nodes[5]
		p := owner.getProcess()
		removed := []wire.SavedCertificate{{Certificate: first.buildCertificate()}}
		for range 3 {
			p.runEvent(func() {
				p.verifier.Replica.GetStatements().AddDelayed(&removed[0])
				p.verifier.Replica.GetStatements().Remove(removed)
			})
		}
		s.requireReason(p.submit(s.moveToUnusedRound(first)), certificate.ReasonSealed)
		s.runFor(longWait)
		s.dropPackets(hasType[*wire.StatementEnd], matchReceiver(owner))
		owner.restartProcess()
		s.waitForRecovery(owner)
		partition := s.isolateNodes(owner)
		s.expectVerdict(owner.getProcess().submit(first), certificate.VerdictHold)
		s.requireReason(s.nodes[0].getProcess().submit(second), certificate.ReasonSealed)
		s.network.removeFilter(partition)
		s.requireEvidence(first.valid & second.valid)
	})
}

// exhaustSealedWrites makes the nodes keep the next statements for a sealed key only in their lists.
func exhaustSealedWrites(nodes ...*node) {
	for _, n := range nodes {
		for v, isAllowed := n.getProcess().verifier, true; isAllowed; {
			isAllowed = v.Coordinator.Policy.GetAccount("client").ConsumeSealedWrite(v.Now.Add(longWait))
		}
	}
}

// An owner that lacks the seal puts X into its record, and the others put Y only into their lists.
func TestListedStatementMeetsTheRecordOfALaggingOwner(t *testing.T) {
	for name, test := range map[string]struct {
		isLost      func(*packet) bool
		isRestarted bool
	}{
		"only the record is copied": {isLost: hasType[*wire.StatementEnd]},
		"only the list is copied":   {isLost: hasType[*wire.Report]},
		"a recovery copies both":    {isLost: hasType[*wire.StatementEnd], isRestarted: true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 6, 1, func(s *scenario) {
				laggard := s.nodes[5]
				partition := s.isolateNodes(laggard)
				s.expectVerdict(laggard.getProcess().submit(certificateX), certificate.VerdictHold)
				s.applyAtFirstOwner(&registry.Update{Seals: buildPruneUpdate(registry.AllRounds).Seals})
				s.runFor(longWait)
				exhaustSealedWrites(s.nodes[0])
				s.requireReason(s.nodes[0].getProcess().submit(certificateY), certificate.ReasonSealed)
				s.runFor(longWait)
				s.dropPackets(test.isLost)
				if test.isRestarted {
					s.dropPackets(hasType[*wire.Report])
					laggard.restartProcess()
				}
				s.network.removeFilter(partition)
				s.runFor(3 * longWait)
				if missing := certificateX.valid & certificateY.valid &^ s.checker.stored.accused; missing != 0 {
					reportViolation("evidence", "the signers %012b are not quarantined", missing)
				}
				s.network.removeFilters()
			})
		})
	}
}

// The key is in group 1, and group 0 gets the proofs half a second late.
func TestAnswerWaitsForTheEvidenceOfAnUnrecordedConflict(t *testing.T) {
	for name, prepare := range prepareUnrecordedConflict {
		for _, mode := range []string{"direct", "coordinated", "coordinator without the first statement"} {
			t.Run(name+"/"+mode, func(t *testing.T) {
				runScenario(t, 6, 2, func(s *scenario) {
					client, owners := s.addConnectedService(serviceConfig{}), s.getOwners(1)
					first, second := prepare(s)
					s.runFor(longWait)
					first, coordinator := s.moveToGroup(first, 1), owners[5]
					second.key = first.key
					if mode == "coordinator without the first statement" {
						s.dropPackets(hasType[*wire.StatementEnd])
						s.dropPackets(hasType[*wire.Merge], matchSender(owners[0]), matchReceiver(coordinator))
						s.dropPackets(hasType[*wire.Proofs], matchReceiver(coordinator))
					}
					s.expectVerdict(owners[0].getProcess().submit(first), certificate.VerdictRefuse)
					s.runFor(longWait)
					submit := coordinator.getProcess().submit
					if mode == "direct" {
						submit = client.submit
					}
					delay := s.holdPackets(hasType[*wire.Proofs], matchReceiver(s.getOwners(0)...))
					s.schedule(500*time.Millisecond, func() { s.network.removeFilter(delay) })
					s.expectVerdict(submit(second), certificate.VerdictRefuse)
					if missing := first.valid & second.valid &^ s.checker.stored.accused; missing != 0 {
						reportViolation("evidence", "the request was answered before the signers %012b were quarantined", missing)
					}
					s.network.removeFilters()
				})
			})
		}
	}
}

func TestEqualListsExchangeNoStatements(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		first, _ := prepareUnrecordedConflict["compacted"](s)
		s.runFor(longWait)
		s.requireReason(s.nodes[0].getProcess().submit(first), certificate.ReasonSealed)
		s.runFor(longWait)
		pages := s.holdPackets(hasType[*wire.StatementPullReply], func(p *packet) bool { return len(p.message.(*wire.StatementPullReply).Certificates) > 0 })
		s.nodes[0].restartProcess()
		s.waitForRecovery(s.nodes[0])
		s.runFor(longWait)
		pulls := s.holdPackets(hasType[*wire.StatementPull])
		if s.runFor(longWait); len(pages.held)+len(pulls.held) > 0 {
			t.Fatalf("the owners sent %d pages with statements and %d further pulls, expected none", len(pages.held), len(pulls.held))
		}
		s.network.removeFilters()
	})
}
