package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// registerTrio returns a certificate that signers 0 and 1 of a committee of three have signed, for a key of the last group.
func (s *scenario) registerTrio() submission {
	s.applyUpdate(buildCommitteeUpdate(registry.Committee{Name: "trio", Epoch: 1, Threshold: 2}, selectSigners(0, 2)))
	submitted := submission{key: certificate.Key{Committee: "trio", Epoch: 1}, valid: selectSigners(0, 1)}
	for s.checker.locateKey(submitted.key) != s.layout.Group(s.nodes[len(s.nodes)-1].id) {
		submitted.key.Round++
	}
	return submitted
}

// requireFirstSigner submits to the last node, which owns the key of registerTrio.
func (s *scenario) requireFirstSigner(submitted submission, reason certificate.Reason, status certificate.SignerStatus) {
	result := s.waitForResult(s.nodes[len(s.nodes)-1].getProcess().submit(submitted))
	if result.Reason != reason || result.Signers[0].Status != status {
		reportViolation("signer status", "result for %s is %+v, expected reason %s and a first signer that is %s", submitted, result, reason, status)
	}
}

// revocationRoutes has ways to revoke signer 0. The last update of each takes its weight.
var revocationRoutes = map[string]func() []*registry.Update{
	"signer": func() []*registry.Update { return []*registry.Update{buildRevokeUpdate(signers[0].id)} },
	"parent": func() []*registry.Update {
		return []*registry.Update{buildParentUpdate("machine", selectSigners(0, 0)), buildRevokeUpdate("machine")}
	},
	"late parent": func() []*registry.Update {
		return []*registry.Update{buildRevokeUpdate("machine"), buildParentUpdate("machine", selectSigners(0, 0))}
	},
}

// runRevocationRoutes passes script a certificate that needs signer 0, and the update that will revoke that signer.
func runRevocationRoutes(t *testing.T, script func(s *scenario, minimal submission, update *registry.Update)) {
	for name, buildUpdates := range revocationRoutes {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, 2, func(s *scenario) {
				minimal, updates := s.registerTrio(), buildUpdates()
				for _, update := range updates[:len(updates)-1] {
					s.applyUpdate(update)
				}
				s.waitUntilSettled()
				script(s, minimal, updates[len(updates)-1])
			})
		})
	}
}

func TestRevocationIsPendingUntilItsBarrierEnds(t *testing.T) {
	runRevocationRoutes(t, func(s *scenario, minimal submission, update *registry.Update) {
		s.requireFirstSigner(minimal, certificate.ReasonQuorumMet, certificate.SignerStatusCounted)
		complete := minimal
		complete.valid = selectSigners(0, 2)

		outage := s.dropPackets(hasType[*wire.BarrierReply])
		result := s.nodes[0].getProcess().proposeUpdate(update)
		s.runFor(shortWait)
		s.requireFirstSigner(minimal, certificate.ReasonQuorumLost, certificate.SignerStatusEvidencePending)
		s.requireFirstSigner(complete, certificate.ReasonQuorumMet, certificate.SignerStatusEvidencePending)
		if *result == nil {
			s.t.Fatal("the revocation is stored, although no owner has confirmed it")
		}

		s.network.removeFilter(outage)
		s.applyUpdate(update)
		s.waitUntilSettled()
		s.requireFirstSigner(minimal, certificate.ReasonQuorumLost, certificate.SignerStatusRevoked)
		s.requireFirstSigner(complete, certificate.ReasonQuorumMet, certificate.SignerStatusRevoked)
	})
}

func TestRevocationWaitsForAGroupThatCanStillAccept(t *testing.T) {
	runRevocationRoutes(t, func(s *scenario, minimal submission, update *registry.Update) {
		s.isolateNodes(s.getOwners(1)...)
		s.nodes[0].getProcess().proposeUpdate(update)
		s.runFor(longWait)
		s.requireFirstSigner(minimal, certificate.ReasonQuorumMet, certificate.SignerStatusCounted)
	})
}

func TestRevocationBindsOwnersThatLackItsMarker(t *testing.T) {
	runRevocationRoutes(t, func(s *scenario, minimal submission, update *registry.Update) {
		confirmations := s.holdPackets(hasType[*wire.BarrierReply], matchSender(s.getOwners(1)...))
		result := s.nodes[0].getProcess().proposeUpdate(update)
		s.runFor(shortWait)
		s.dropPackets(hasType[*wire.LogEntries], matchReceiver(s.getOwners(1)...))
		s.releasePackets(confirmations)
		s.runFor(shortWait)
		s.expectStored(result)
		s.requireFirstSigner(minimal, certificate.ReasonBelowThreshold, certificate.SignerStatusEvidencePending)
	})
}

func TestRevokedSignerIsQuarantinedForAConflict(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		submitted := s.registerTrio()
		s.applyUpdate(buildRevokeUpdate(signers[0].id))
		s.waitUntilSettled()
		submitted.valid = selectSigners(0, 0)
		s.requireFirstSigner(submitted, certificate.ReasonBelowThreshold, certificate.SignerStatusRevoked)
		submitted.digest = buildDigest(1)
		s.requireFirstSigner(submitted, certificate.ReasonBelowThreshold, certificate.SignerStatusQuarantined)
	})
}
