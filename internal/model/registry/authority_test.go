package registry_test

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
)

// A verifier that skips its admission check can put any bytes in the log.
func TestLogIgnoresSupersededKeys(t *testing.T) {
	first := authority.Signer{Mesh: registrytest.Mesh, PrivateKey: registrytest.DerivePrivateKey("first")}
	recoveryKey, secondKey := registrytest.DerivePrivateKey("recovery"), registrytest.DerivePrivateKey("second")
	anchor, recoveryPublicKey := first.Anchor(), authority.GetPublicKey(recoveryKey)
	enrolled, _ := anchor.Extend(nil, first.PrivateKey, anchor.PublicKey, recoveryPublicKey)
	rotated, _ := anchor.Extend(enrolled, recoveryKey, authority.GetPublicKey(secondKey), recoveryPublicKey)
	conflicting, _ := anchor.Extend(nil, first.PrivateKey, anchor.PublicKey, authority.GetPublicKey(secondKey))
	// The first key signs a second link, as if it were the recovery key.
	forged, _ := anchor.Extend(authority.Chain{{RecoveryKey: anchor.PublicKey}}, first.PrivateKey, anchor.PublicKey, recoveryPublicKey)

	genesis := registry.Genesis{Anchor: anchor, Replicas: 5, GroupCount: 1}
	state := registry.NewState(genesis)
	for index, step := range []struct {
		signer    authority.Signer
		isApplied bool
	}{
		{first, true},
		{authority.Signer{PrivateKey: first.PrivateKey, Chain: enrolled}, true},
		{first, false},
		{authority.Signer{PrivateKey: first.PrivateKey, Chain: conflicting}, false},
		{authority.Signer{PrivateKey: first.PrivateKey, Chain: authority.Chain{enrolled[0], forged[1]}}, false},
		{authority.Signer{PrivateKey: secondKey, Chain: rotated}, true},
		{authority.Signer{PrivateKey: first.PrivateKey, Chain: enrolled}, false},
		{authority.Signer{PrivateKey: first.PrivateKey, Chain: rotated}, false},
	} {
		step.signer.Mesh = first.Mesh
		previousCount := len(state.Identities.ListRevoked())
		signed := step.signer.Sign(&registry.Update{Revocations: []string{string(rune('a' + index))}})
		if err := state.Append(codec.Append(nil, &registry.Entry{Updates: []authority.Signed{signed}})); err != nil {
			t.Fatal(err)
		}
		if actual := len(state.Identities.ListRevoked()) > previousCount; actual != step.isApplied {
			t.Fatalf("step %d: isApplied is %t, expected %t", index, actual, step.isApplied)
		}
		for _, logged := range state.ListUpdates() {
			if !step.isApplied && logged.Hash == registry.HashUpdate(signed) && anchor.Open(signed, new(registry.Update)) == nil {
				t.Fatalf("step %d: the rejected update is listed, so it would reach the journal", index)
			}
		}
		var err error
		if state, err = registry.LoadSnapshot(genesis, state.AppendSnapshot(nil)); err != nil {
			t.Fatal(err)
		}
	}
}
