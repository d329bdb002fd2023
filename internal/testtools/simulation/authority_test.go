package simulation

import (
	"errors"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// enrolledAuthority has the first key and a recovery key, which has authorized rotatedAuthority.
var (
	enrolledAuthority = extendAuthority(meshAuthority, "authority", "authority", "recovery")
	rotatedAuthority  = extendAuthority(enrolledAuthority, "recovery", "second authority", "recovery")
)

func extendAuthority(previous authority.Signer, signingKey, authorityKey, recoveryKey string) authority.Signer {
	key := derivePrivateKey(authorityKey)
	chain, err := meshAuthority.Anchor().Extend(previous.Chain, derivePrivateKey(signingKey), authority.GetPublicKey(key), authority.GetPublicKey(derivePrivateKey(recoveryKey)))
	if err != nil {
		panic(err)
	}
	return authority.Signer{Mesh: previous.Mesh, PrivateKey: key, Chain: chain}
}

func (s *scenario) signBookAs(signer authority.Signer, version uint64) authority.Signed {
	return signer.Sign(&topology.AddressBook{Version: version, Nodes: s.addressBook.Nodes})
}

func (p *process) proposeAs(signer authority.Signer, update *registry.Update) *error {
	result := errUnanswered
	p.runEvent(func() { p.verifier.Log.ApplyUpdate(signer.Sign(update), func(err error) { result = err }) })
	return &result
}

// logGeneration returns once the log has the chain of signer.
func (s *scenario) logGeneration(signer authority.Signer) {
	result := s.nodes[0].getProcess().proposeAs(signer, new(registry.Update))
	s.runUntil(func() error { return *result })
	s.runFor(longWait)
}

// expectOldKeysRejected offers p each kind of document under each earlier generation.
func (s *scenario) expectOldKeysRejected(p *process) {
	for _, signer := range []authority.Signer{meshAuthority, enrolledAuthority} {
		results := map[string]error{"update": *p.proposeAs(signer, buildScenarioEpoch(2))}
		p.runEvent(func() {
			results["address book"] = p.verifier.Log.Members.InstallAddressBook(s.signBookAs(signer, topology.GetFirstVersion(len(signer.Chain))+9))
			results["log approval"] = p.verifier.Log.Approve(signer.Sign(&registry.LogApproval{Checkpoint: p.verifier.Registry.Checkpoint()}))
			order := registry.RestoreOrder{Restore: registry.Restore{ID: 1, Group: p.verifier.Group}, BootIDs: []uint64{uint64(p.verifier.Recovery.GetStatus().Boot)}}
			results["restore order"] = p.verifier.Recovery.BeginRestore(signer.Sign(&order))
		})
		for kind, err := range results {
			if !errors.Is(err, authority.ErrSuperseded) {
				reportViolation("rotation", "%s answered the %s of generation %d with %v, expected a rejection", p, kind, len(signer.Chain), err)
			}
		}
	}
}

func TestRotationInTheLogDisablesTheOldKeyEverywhere(t *testing.T) {
	runScenario(t, 5, 2, func(s *scenario) {
		s.logGeneration(rotatedAuthority)
		s.nodes[1].restartProcess()
		s.waitForRecovery(s.nodes[1])
		for _, n := range s.nodes {
			s.expectOldKeysRejected(n.getProcess())
		}
		s.expectVerdict(s.getKeyOwners()[0].getProcess().submit(certificateX), certificate.VerdictAccept)
	})
}

func TestRotationInTheAddressBookReachesOldAndEmptyDisks(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		backup := s.nodes[0].current.image
		s.installAddressBook(s.signBookAs(rotatedAuthority, topology.GetFirstVersion(2)), s.nodes[4])
		s.dropPackets(hasType[*wire.AddressBook])
		s.nodes[0].restartFrom(backup)
		s.nodes[1].restartFrom(emptyImage)
		s.waitForRecovery(s.nodes[:2]...)
		for _, n := range s.nodes {
			s.expectOldKeysRejected(n.getProcess())
		}
	})
}

func TestUpdateThatWaitsDuringARotationIsRejected(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		isolation := s.isolateNodes(s.nodes[4])
		result := s.nodes[4].getProcess().proposeAs(meshAuthority, buildScenarioEpoch(2))
		s.logGeneration(rotatedAuthority)
		s.network.removeFilter(isolation)
		s.runFor(3 * longWait)
		if !errors.Is(*result, authority.ErrSuperseded) {
			reportViolation("rotation", "the old key's update ended with %v, expected a rejection", *result)
		}
	})
}

func TestOldKeyCannotOutrankTheNewAddressBook(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		p, expected := s.nodes[0].getProcess(), topology.GetFirstVersion(2)
		for _, version := range []uint64{expected - 1, expected + 1} {
			p.runEvent(func() { _ = p.verifier.Log.Members.InstallAddressBook(s.signBookAs(enrolledAuthority, version)) })
		}
		s.installAddressBook(s.signBookAs(rotatedAuthority, expected), s.nodes[4])
		if actual := p.verifier.Log.Members.GetAddressBook().Version; actual != expected {
			reportViolation("rotation", "%s has address book version %d, expected %d", p, actual, expected)
		}
	})
}

func TestStolenFirstKeyCannotEnrollAgain(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.logGeneration(enrolledAuthority)
		second := extendAuthority(extendAuthority(meshAuthority, "authority", "authority", "other recovery"), "other recovery", "other", "other recovery")
		if err := *s.nodes[1].getProcess().proposeAs(second, new(registry.Update)); !errors.Is(err, authority.ErrConflict) {
			reportViolation("rotation", "a second enrollment ended with %v, expected a rejection", err)
		}
	})
}

func TestNodeWithTheLosingEnrollmentStops(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		p := s.nodes[4].getProcess()
		s.dropPackets(hasType[*wire.AddressBook])
		losing := extendAuthority(meshAuthority, "authority", "authority", "other recovery")
		p.installAddressBook(s.signBookAs(losing, topology.GetFirstVersion(1)))
		err := catchViolation(func() { s.logGeneration(enrolledAuthority) })
		if !errors.Is(p.verifier.Err(), authority.ErrConflict) {
			s.t.Fatalf("%s has error %v, expected a conflict; the simulation reported %v", p, p.verifier.Err(), err)
		}
		s.nodes[4].crash()
		s.nodes[4].restartFrom(emptyImage)
	})
}
