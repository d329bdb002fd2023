package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// registerTrio returns a certificate that signers 0 and 1 of a committee of three have signed.
func (s *scenario) registerTrio() submission {
	s.applyUpdate(buildCommitteeUpdate(registry.Committee{Name: "trio", Epoch: 1, Threshold: 2}, selectSigners(0, 2)))
	submitted := submission{key: certificate.Key{Committee: "trio", Epoch: 1}, valid: selectSigners(0, 1)}
	for s.checker.locateKey(submitted.key) != s.layout.Group(s.nodes[len(s.nodes)-1].id) {
		submitted.key.Round++
	}
	return submitted
}

// expectFirstSigner submits to the last node, which owns the key of registerTrio.
func (s *scenario) expectFirstSigner(submitted submission, reason certificate.Reason, status certificate.SignerStatus) {
	s.t.Helper()
	verdict := map[certificate.Reason]certificate.Verdict{
		certificate.ReasonQuorumMet: certificate.VerdictAccept, certificate.ReasonEvidencePending: certificate.VerdictHold,
		certificate.ReasonBelowThreshold: certificate.VerdictRefuse, certificate.ReasonQuorumLost: certificate.VerdictRefuse,
	}[reason]
	result := s.expectVerdict(s.nodes[len(s.nodes)-1].getProcess().submit(submitted), verdict)
	if result.Reason != reason || result.Signers[0].Status != status {
		reportViolation("signer status", "result for %s is %+v, expected reason %s and a first signer that is %s", submitted, result, reason, status)
	}
}

func TestRevocationHoldsUntilItIsStored(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		minimal := s.registerTrio()
		s.expectFirstSigner(minimal, certificate.ReasonQuorumMet, certificate.SignerStatusCounted)
		complete, update := minimal, buildRevokeUpdate(selectSigners(0, 0))
		complete.valid = selectSigners(0, 2)

		outage := s.dropPackets(hasType[*wire.BarrierReply])
		result := s.nodes[0].getProcess().proposeUpdate(update)
		s.runFor(shortWait)
		s.expectFirstSigner(minimal, certificate.ReasonEvidencePending, certificate.SignerStatusEvidencePending)
		s.expectFirstSigner(complete, certificate.ReasonQuorumMet, certificate.SignerStatusEvidencePending)
		if *result == nil {
			t.Fatal("the revocation is stored, although no owner has confirmed it")
		}

		s.network.removeFilter(outage)
		s.applyUpdate(update)
		s.expectFirstSigner(minimal, certificate.ReasonQuorumLost, certificate.SignerStatusRevoked)
		s.expectFirstSigner(complete, certificate.ReasonQuorumMet, certificate.SignerStatusRevoked)
	})
}

func TestRevocationBindsOwnersThatLackItsMarker(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		submitted := s.registerTrio()
		s.waitUntilSettled()
		confirmations := s.holdPackets(hasType[*wire.BarrierReply], matchSender(s.getOwners(1)...))
		result := s.nodes[0].getProcess().proposeUpdate(buildRevokeUpdate(selectSigners(0, 0)))
		s.runFor(shortWait)
		s.dropPackets(hasType[*wire.LogEntries], matchReceiver(s.getOwners(1)...))
		s.releasePackets(confirmations)
		s.runFor(shortWait)
		s.expectStored(result)
		s.expectFirstSigner(submitted, certificate.ReasonEvidencePending, certificate.SignerStatusEvidencePending)
	})
}

func TestRevokedSignerIsQuarantinedForConflict(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		submitted := s.registerTrio()
		s.applyUpdate(buildRevokeUpdate(selectSigners(0, 0)))
		submitted.valid = selectSigners(0, 0)
		s.expectFirstSigner(submitted, certificate.ReasonBelowThreshold, certificate.SignerStatusRevoked)
		submitted.digest = buildDigest(1)
		s.expectFirstSigner(submitted, certificate.ReasonBelowThreshold, certificate.SignerStatusQuarantined)
	})
}
