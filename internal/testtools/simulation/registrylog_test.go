package simulation

import (
	"errors"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

func isPhase2(p *packet) bool {
	proposal, isProposal := p.message.(*wire.Proposal)
	return isProposal && len(proposal.Value) > 0
}

// proposeValue makes p propose an entry that differs for each name.
func (s *scenario) proposeValue(p *process, name string) {
	p.proposeUpdate(buildParentUpdate(name, 0))
	s.runFor(shortWait)
}

func TestRecoveryKeepsValueAcceptedBelowHighestPromise(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		a, b, c := s.nodes[0], s.nodes[1], s.nodes[2]
		backup := b.current.image
		s.dropPackets(hasType[*wire.Proposal], matchReceiver(c))
		s.dropPackets(hasType[*wire.Proposal], matchSender(c))
		s.dropPackets(hasType[*wire.LogEntries])
		// A and B accept a value, and C promises a higher ballot to itself.
		finalVote := s.holdPackets(hasType[*wire.ProposalReply], func(p *packet) bool { return p.message.(*wire.ProposalReply).State.HasValue() })
		s.proposeValue(a.getProcess(), "first")
		s.proposeValue(c.getProcess(), "second")

		s.dropPackets(isPhase2)
		b.restartFrom(backup)
		s.waitForRecovery(b)
		s.releasePackets(finalVote)
	})
}

func TestTwoCopiesOfProposerUseDifferentBallots(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		a := s.nodes[0]
		s.dropPackets(hasType[*wire.Superseded])
		first, second := a.getProcess(), a.duplicate(a.current.image)
		s.waitForRecovery(a)
		s.requireOneValuePerBallot()
		phase2 := s.holdPackets(isPhase2)
		s.proposeValue(first, "first")
		s.proposeValue(second, "second")
		votes := s.holdPackets(hasType[*wire.ProposalReply])
		s.releasePackets(phase2)
		s.releasePackets(votes)
	})
}

func TestCopiedVoteDoesNotCountBelowPromise(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		a, b, c := s.nodes[0], s.nodes[1], s.nodes[2]
		s.dropPackets(matchSender(a, c), matchReceiver(a, c))
		s.dropPackets(hasType[*wire.LogEntries])
		// Only A accepts its value. B then promises C's higher ballot, and copies the value.
		phase2OfA := s.holdPackets(isPhase2, matchSender(a))
		s.proposeValue(a.getProcess(), "first")
		promiseToC := s.holdPackets(hasType[*wire.ProposalReply], matchReceiver(c))
		s.proposeValue(c.getProcess(), "second")
		laterPhase1 := s.dropPackets(hasType[*wire.Proposal], matchSender(c))
		b.restartProcess()
		s.waitForRecovery(b)

		s.releasePackets(phase2OfA)
		s.network.removeFilter(laterPhase1)
		s.releasePackets(promiseToC)
	})
}

// moveToGroup returns moved in a later round that group owns.
func (s *scenario) moveToGroup(moved submission, group topology.GroupID) submission {
	for moved.key.Round++; s.checker.locateKey(moved.key) != group; {
		moved.key.Round++
	}
	return moved
}

func TestEvidenceIsPendingWhileAnAffectedGroupIsUnreachable(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		s.isolateNodes(s.getOwners(1)...)
		s.expectVerdict(s.drawProcess(0).submit(s.moveToGroup(certificateX, 0)), certificate.VerdictAccept)
		refusal := s.expectVerdict(s.drawProcess(0).submit(s.moveToGroup(certificateY, 0)), certificate.VerdictRefuse)
		if status := refusal.Signers[0].Status; status != certificate.SignerStatusEvidencePending {
			t.Fatalf("signer 5 is %s, expected evidence_pending", status)
		}
		s.expectVerdict(s.drawProcess(1).submit(s.moveToGroup(certificateX, 1)), certificate.VerdictAccept)
		s.repairMesh()
		s.expectVerdict(s.drawProcess(1).submit(s.moveToGroup(certificateX, 1)), certificate.VerdictRefuse)
	})
}

func TestProofSpreadsWhileRegistryGroupIsDown(t *testing.T) {
	runScenario(t, 3, 4, func(s *scenario) {
		for _, owner := range s.getOwners(topology.RegistryGroup) {
			owner.crash()
		}
		s.expectVerdict(s.drawProcess(3).submit(s.moveToGroup(certificateX, 3)), certificate.VerdictAccept)
		s.drawProcess(3).submit(s.moveToGroup(certificateY, 3))
		s.runFor(shortWait)
		affected := s.moveToGroup(certificateX, 1)
		s.expectVerdict(s.drawProcess(1).submit(affected), certificate.VerdictHold)
		affected.valid = selectSigners(1, 11)
		if weight := s.expectVerdict(s.drawProcess(1).submit(affected), certificate.VerdictAccept).Weight; weight != 8 {
			t.Fatalf("weight is %d, expected 8", weight)
		}
	})
}

func TestStatementsAtMinoritiesBecomeEvidence(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.dropPackets(hasType[*wire.Merge])
		s.expectVerdict(s.nodes[0].getProcess().submit(certificateX), certificate.VerdictHold)
		partition := s.isolateNodes(s.nodes[4])
		s.expectVerdict(s.nodes[4].getProcess().submit(certificateY), certificate.VerdictHold)
		s.nodes[4].restartProcess()
		s.network.removeFilter(partition)
		s.expectQuarantined(selectSigners(5, 7))
	})
}

func TestRefusalFirstSpreadsItsConflicts(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		x, y, owners := s.moveToGroup(certificateX, 1), s.moveToGroup(certificateY, 1), s.getOwners(1)
		s.confineRecords(owners[2])
		s.dropPackets(hasType[*wire.Proofs])
		partition := s.isolateNodes(owners[0])
		s.expectVerdict(owners[0].getProcess().submit(x), certificate.VerdictHold)
		s.network.removeFilter(partition)
		s.expectVerdict(owners[0].getProcess().submit(y), certificate.VerdictRefuse)
		s.isolateNodes(owners[0])
		s.expectVerdict(owners[2].getProcess().submit(y), certificate.VerdictRefuse)
	})
}

// Owners store no conflict for a pruned key, so its refusal must not wait for them to.
func TestKeyPrunedDuringRefusalIsAnswered(t *testing.T) {
	runScenario(t, 1, 2, func(s *scenario) {
		x, y := s.moveToGroup(certificateX, 1), s.moveToGroup(certificateY, 1)
		s.dropPackets(hasType[*wire.Proofs])
		s.expectVerdict(s.drawProcess(1).submit(x), certificate.VerdictAccept)
		waitingForEvidence := s.drawProcess(1).submit(y)
		s.runFor(shortWait)
		s.applyUpdate(buildPruneUpdate(y.key.Round))
		s.expectVerdict(waitingForEvidence, certificate.VerdictRefuse)
	})
}

// sendToAllNodes delivers message as if a faulty node had sent it.
func (s *scenario) sendToAllNodes(message wire.Message) {
	for _, n := range s.nodes {
		s.network.send(s.nodes[0].getProcess(), host.Peer{Node: n.id, Link: n.getProcess().link}, wire.Append(new(codec.Coder), nil, message))
		s.runFor(shortWait)
	}
}

// injectEntry appends entry to every node's log, bypassing the proposer's checks.
func (s *scenario) injectEntry(entry *registry.Entry) {
	s.t.Helper()
	start := s.checker.log.Checkpoint()
	for _, owner := range s.getOwners(0) { // The entry bypasses their votes.
		_ = owner.getProcess().SaveEntry(entry)
	}
	s.sendToAllNodes(&wire.LogEntries{Start: start, Entries: [][]byte{codec.Append(nil, entry)}, Latest: start})
	if size := s.checker.log.Size(); size != start.Size+1 {
		s.t.Fatalf("the log has size %d, expected %d", size, start.Size+1)
	}
}

func TestEveryNodeRejectsDocumentsOfAnotherAuthority(t *testing.T) {
	runScenario(t, 1, 3, func(s *scenario) {
		forger := authority.Signer{Mesh: meshName, PrivateKey: derivePrivateKey("forger")}
		update := forger.Sign(buildScenarioEpoch(2))
		for _, n := range s.nodes {
			v := n.getProcess().verifier
			var updateErr error
			v.Log.ApplyUpdate(update, func(err error) { updateErr = err })
			order := &registry.RestoreOrder{Restore: registry.Restore{ID: 1, Group: n.group}, BootIDs: []uint64{uint64(v.Recovery.GetStatus().Boot)}}
			for _, err := range []error{updateErr, v.Recovery.BeginRestore(forger.Sign(order))} {
				if !errors.Is(err, authority.ErrSignature) {
					t.Errorf("%s returned %v, expected ErrSignature", n.id, err)
				}
			}
		}
		s.sendToAllNodes(&wire.AddressBook{Signed: forger.Sign(&topology.AddressBook{Version: 2})})
		s.injectEntry(&registry.Entry{Updates: []authority.Signed{update}})
		for _, n := range s.nodes {
			if v := n.getProcess().verifier; v.Registry.EpochCount() != 1 || v.Log.Members.GetAddressBook().Version != 1 {
				t.Errorf("%s applied a forged update or address book", n.id)
			}
		}
	})
}

func TestEveryNodeRejectsInvalidEvidence(t *testing.T) {
	signStatement := func(mesh string, digest certificate.Digest) certificate.Statement {
		signed := certificate.Certificate{Key: scenarioKey, HeadDigest: digest}
		signed.Sign(mesh, signers[1].privateKey)
		return certificate.Statement{HeadDigest: digest, Signature: signed.Signatures[0].Signature}
	}
	x, publicKey := signStatement(meshName, certificateX.digest), signers[1].publicKey
	invalid := []certificate.Evidence{
		certificate.NewEvidence(meshName, publicKey, scenarioKey, x, x),
		certificate.NewEvidence(meshName, publicKey, scenarioKey, x, certificate.Statement{HeadDigest: certificateY.digest, Signature: x.Signature}),
		certificate.NewEvidence("other", publicKey, scenarioKey, signStatement("other", certificateX.digest), signStatement("other", certificateY.digest)),
	}
	runScenario(t, 1, 3, func(s *scenario) {
		for index := range invalid {
			proofs := invalid[index : index+1]
			for _, n := range s.nodes {
				var importErr error
				n.getProcess().verifier.Log.ImportEvidence(proofs, func(err error) { importErr = err })
				if s.runFor(shortWait); importErr == nil {
					t.Errorf("%s did not reject the import of proof %d", n.id, index)
				}
			}
			s.sendToAllNodes(&wire.Proofs{Evidence: proofs})
			s.injectEntry(&registry.Entry{Evidence: proofs})
		}
		s.expectQuarantined(0)
		s.expectVerdict(s.getKeyOwners()[0].getProcess().submit(certificateX), certificate.VerdictAccept)
	})
}

func TestKnownProofDoesNotValidateAnotherOfItsSigner(t *testing.T) {
	runScenario(t, 1, 2, func(s *scenario) {
		p := s.nodes[1].getProcess()
		s.dropPackets(hasType[*wire.Proofs])
		s.expectVerdict(p.submit(s.moveToGroup(certificateX, 1)), certificate.VerdictAccept)
		s.expectVerdict(p.submit(s.moveToGroup(certificateY, 1)), certificate.VerdictRefuse)
		invalid := p.verifier.Log.Proofs.ListUnloggedProofs()[:1]
		invalid[0].Statements[0].Signature[0] ^= 1
		s.injectEntry(&registry.Entry{Evidence: invalid})
	})
}

func TestRestoreOrderDoesNotApplyToLaterStart(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		n := s.nodes[0]
		boot := n.getProcess().verifier.Recovery.GetStatus().Boot
		order := meshAuthority.Sign(&registry.RestoreOrder{Restore: registry.Restore{ID: 1}, BootIDs: []uint64{uint64(boot)}})
		n.restartProcess()
		if err := n.getProcess().verifier.Recovery.BeginRestore(order); err == nil {
			t.Error("BeginRestore accepted an order for an earlier boot ID")
		}
	})
}
