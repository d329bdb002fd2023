package simulation

import (
	"math"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// buildScenarioProof proves that signer signed both X and Y for the scenario's key.
func buildScenarioProof(signer int) certificate.Evidence {
	var statements [2]certificate.Statement
	for index, digest := range []certificate.Digest{certificateX.digest, certificateY.digest} {
		signed := certificate.Certificate{Key: scenarioKey, HeadDigest: digest}
		signed.Sign(meshName, signers[signer].privateKey)
		statements[index] = certificate.Statement{HeadDigest: digest, Signature: signed.Signatures[0].Signature}
	}
	return certificate.NewEvidence(meshName, signers[signer].publicKey, scenarioKey, statements[0], statements[1])
}

func corruptProof(proof certificate.Evidence) certificate.Evidence {
	proof.Statements[1].Signature[40] ^= 1
	return proof
}

// declareEquivocation lets the checker accept evidence against signer.
func (s *scenario) declareEquivocation(signer int) certificate.Evidence {
	s.checker.getOrAddHistory(scenarioKey).equivocators |= selectSigners(signer, signer)
	return buildScenarioProof(signer)
}

func (p *process) submitProofs(proofs ...certificate.Evidence) {
	p.runEvent(func() {
		for index := range proofs {
			p.verifier.Log.Proofs.SubmitProof(&proofs[index])
		}
	})
}

// expectNoLostProof requires that the mesh ends up with evidence against the expected signers.
func (s *scenario) expectNoLostProof(expected signerSet) {
	s.waitUntilSettled()
	if actual := s.checker.stored.accused; actual != expected {
		reportViolation("P5", "the signers %012b are quarantined, expected %012b", actual, expected)
	}
}

func TestSubmittedProofAppliesAndIsSavedBeforeItsCheck(t *testing.T) {
	runScenario(t, 1, 1, func(s *scenario) {
		n, offloadDelay := s.nodes[0], s.maxOffloadDelay
		s.maxOffloadDelay = 1000 * longWait
		n.getProcess().submitProofs(s.declareEquivocation(1))
		s.runFor(shortWait)
		v := n.getProcess().verifier
		if len(v.Log.Proofs.ListVerifiedProofs(math.MaxInt)) > 0 || len(v.Registry.Signers.ListEvidence()) > 0 {
			reportViolation("evidence", "a proof took full effect before its check")
		}
		if excluded := v.Log.Proofs.GetUnlogged(v.Registry.FindEpoch(scenarioKey.Committee, scenarioKey.Epoch)); excluded != 1 {
			reportViolation("pending evidence", "the node excludes the members %b, expected the first", excluded)
		}
		s.maxOffloadDelay = offloadDelay
		n.restartProcess()
		s.expectNoLostProof(selectSigners(1, 1))
	})
}

func TestInvalidSubmittedProofHasNoEffect(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		n := s.nodes[0]
		sent := s.holdPackets(hasType[*wire.Proofs])
		n.getProcess().submitProofs(corruptProof(buildScenarioProof(1)))
		s.expectVerdict(n.getProcess().submit(certificateX), certificate.VerdictAccept)
		n.restartProcess()
		s.waitForRecovery(n)
		s.runFor(longWait)
		if proofs := n.getProcess().verifier.Log.Proofs.ListUnloggedProofs(); len(proofs) > 0 || len(sent.held) > 0 {
			reportViolation("evidence", "the node has %d proofs and sent %d messages, expected none", len(proofs), len(sent.held))
		}
	})
}

func TestInvalidProofHidesNoValidOne(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		submitted, gossiped := s.declareEquivocation(1), s.declareEquivocation(2)
		s.nodes[0].getProcess().submitProofs(corruptProof(submitted), submitted)
		s.sendToAllNodes(&wire.Proofs{Evidence: []certificate.Evidence{corruptProof(buildScenarioProof(3)), corruptProof(gossiped), gossiped}})
		s.expectNoLostProof(selectSigners(1, 2))
	})
}
