package simulation

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// resignWith returns a lie that changes an attestation and gives it a true signature.
func resignWith(change func(*clientwire.Attestation)) func(*connection, *clientwire.Vote) {
	return func(c *connection, vote *clientwire.Vote) {
		var attested clientwire.Attestation
		requireDecoded(vote.Attestation, codec.Decode(vote.Attestation, &attested))
		signed := c.service.exchanges[vote.ID].buildCertificate()
		attested.FillFromVote(&signed, c.service.mesh.layout, c.node.id, vote)
		change(&attested)
		attested.Vote.Signature, _ = computeSignature(&attested.Acceptance, &attested.Vote) // an invalid vote gets none
		vote.Attestation = codec.Append(nil, &attested)
	}
}

func omitSignature(_ *connection, vote *clientwire.Vote) { vote.Attestation = nil }

// service.checkReceipt asserts that each receipt is valid.
func TestMinorityOfFalseSignaturesSpoilsNoReceipt(t *testing.T) {
	for name, lie := range map[string]func(*connection, *clientwire.Vote){
		"missing":        omitSignature,
		"truncated":      func(_ *connection, vote *clientwire.Vote) { vote.Attestation = vote.Attestation[:50] },
		"another digest": resignWith(func(a *clientwire.Attestation) { a.Acceptance.HeadDigest[0]++ }),
		"another node":   resignWith(func(a *clientwire.Attestation) { a.Vote.Node = (a.Vote.Node + 1) % 5 }),
		"another mesh":   resignWith(func(a *clientwire.Attestation) { a.Acceptance.GenesisHash[0]++ }),
		"another client": resignWith(func(a *clientwire.Attestation) { a.Acceptance.Client = "other" }),
		"too few owners": resignWith(func(a *clientwire.Attestation) { a.Vote.Owners = a.Vote.Owners[:1] }),
		"revokes the others": resignWith(func(a *clientwire.Attestation) {
			for slot := range a.Vote.Owners {
				if slot != int(a.Vote.Node) {
					a.Vote.Owners[slot].MinKeyGeneration = math.MaxUint64
				}
			}
		}),
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 5, 1, func(s *scenario) {
				client := s.addConnectedService(serviceConfig{asksForReceipts: true})
				s.addLiars(0)
				s.liars.changeSignedVote = lie
				for range 10 {
					s.requireReason(client.submitOnce(s.moveToUnusedRound(certificateX)), certificate.ReasonQuorumMet)
				}
			})
		})
	}
}

func TestReceiptRequestHoldsWithoutAMajorityOfSignatures(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		client := s.addConnectedService(serviceConfig{asksForReceipts: true})
		s.liars = &liars{mesh: s.mesh, nodes: slices.Clone(s.nodes[:3]), changeSignedVote: omitSignature}
		s.requireReason(client.submitOnce(s.moveToUnusedRound(certificateX)), certificate.ReasonNoMajority)
	})
}

// The other owners confirm the endorsement, so only its own disk delays the first owner's vote.
func TestOwnerSendsNoSignedVoteWhileItsSyncIsBlocked(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		client, blocked := s.addConnectedService(serviceConfig{asksForReceipts: true}), s.nodes[0]
		client.signedVotes, blocked.getProcess().store.isSyncBlocked = nil, true
		s.requireReason(client.submitOnce(s.moveToUnusedRound(certificateX)), certificate.ReasonQuorumMet)
		s.runFor(longWait)
		if slices.ContainsFunc(client.signedVotes, func(signed *signedVote) bool { return int(signed.Vote.Node) == int(blocked.id) }) {
			reportViolation("receipts", "%s sent a signed vote for an endorsement that its disk lacks", blocked.id)
		}
	})
}

// The late request repeats the early one's ID, as a dishonest client can. It then lacks only the isolated owner's vote.
func TestVotesFromBothSidesOfAQuarantineFormNoReceipt(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Minute} {
		t.Run(delay.String(), func(t *testing.T) {
			runScenario(t, 5, 1, func(s *scenario) {
				early, late := s.addServiceWithoutLookups(5), s.addServiceWithoutLookups(5)
				early.asksForReceipts, late.asksForReceipts = true, true
				s.isolateNodes(s.nodes[4])
				early.addCut(cut{nodes: s.nodes[2:]})
				late.addCut(cut{nodes: s.nodes[:4]})
				s.expectVerdict(early.submitOnceToFirstGroup(certificateX), certificate.VerdictHold)
				s.expectRefusalOfY(s.nodes[0].getProcess())
				s.runFor(delay)
				s.expectVerdict(late.submitOnceToFirstGroup(certificateX), certificate.VerdictHold)
				if len(early.signedVotes) != 2 || len(late.signedVotes) != 0 {
					reportViolation("receipts", "the services have %d and %d signed votes, expected 2 and 0", len(early.signedVotes), len(late.signedVotes))
				}
			})
		})
	}
}

// The simulated clocks differ by hours.
func TestIdleMajorityWithWrongClocksSignsReceipts(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		client := s.addConnectedService(serviceConfig{asksForReceipts: true})
		s.isolateNodes(s.nodes[3:]...)
		s.runFor(time.Minute)
		s.requireReason(client.submitOnce(certificateX), certificate.ReasonQuorumMet)
	})
}
