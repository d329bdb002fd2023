package registry_test

import (
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func newRevocationLog(t *testing.T) *registrytest.Log {
	log := registrytest.NewLog(t, 2)
	update := &registry.Update{
		Lineage:    []registry.Declaration{{ID: "hsm"}},
		Committees: []registry.Committee{{Name: "pair", Epoch: 1, Threshold: 2, Members: []string{"first", "second"}}},
	}
	for _, id := range []string{"first", "second", "spare"} {
		update.Lineage = append(update.Lineage, registry.Declaration{ID: id, PublicKey: registrytest.DeriveFakeKey(id)})
	}
	log.Apply(update)
	return log
}

func TestRevocationIsPendingUntilItsMarker(t *testing.T) {
	for _, usesSnapshots := range []bool{false, true} {
		log, update := newRevocationLog(t), &registry.Update{RevokedSigners: []string{"second", "second"}}
		epoch := log.FindEpoch("pair", 1)
		requireState := func(status registry.UpdateStatus, pending, revoked bitset.Set) {
			t.Helper()
			if usesSnapshots {
				loaded, err := registry.LoadSnapshot(log.Genesis, log.AppendSnapshot(nil))
				require.NoError(t, err)
				log.State, epoch = loaded, loaded.FindEpoch("pair", 1)
			}
			require.Equal(t, "status", log.GetStatus(update), status)
			require.Equal(t, "RevocationPending and Revoked", [2]bitset.Set{epoch.RevocationPending, epoch.Revoked}, [2]bitset.Set{pending, revoked})
		}
		requireState(registry.UpdateNew, 0, 0)
		log.Apply(update)
		requireState(registry.UpdatePending, bitset.Only(1), 0)
		require.Equal(t, "Version", epoch.Version, log.Size())
		require.Equal(t, "barrier group count", len(log.GetPendingBarriers()[0].Groups), 2)
		log.CompleteBarriers()
		requireState(registry.UpdateStored, 0, bitset.Only(1))
		require.Equal(t, "revoked signer count", len(log.ListRevokedSigners()), 1)
	}
}

func TestRevocationCoversLaterEpochs(t *testing.T) {
	log := newRevocationLog(t)
	update := &registry.Update{
		Lineage:        []registry.Declaration{{ID: "new", PublicKey: registrytest.DeriveFakeKey("new")}},
		RevokedSigners: []string{"spare", "new"},
	}
	log.Apply(update)
	require.Equal(t, "status without an affected epoch", log.GetStatus(update), registry.UpdateStored)
	log.Apply(&registry.Update{Committees: []registry.Committee{{Name: "later", Epoch: 1, Threshold: 2, Members: []string{"first", "spare", "new"}}}})
	require.Equal(t, "Revoked", log.FindEpoch("later", 1).Revoked, bitset.Set(0b110))
}

func TestRevocationNeedsSigner(t *testing.T) {
	log := newRevocationLog(t)
	for id, expected := range map[string]string{"hsm": "has no publicKey", "absent": "is not declared", "": "has 0 characters"} {
		_, err := log.CheckUpdate(&registry.Update{RevokedSigners: []string{"first", id}})
		if err == nil || !strings.HasPrefix(err.Error(), "revoke[1].signer") || !strings.Contains(err.Error(), expected) {
			t.Errorf("ID %q: error is %v, expected one about revoke[1].signer that contains %q", id, err, expected)
		}
	}
}

// releasedUpdate is the encoding that earlier releases gave to an update which only raises GroupCount to 3.
type releasedUpdate struct{}

func (releasedUpdate) SigningDomain() string { return "qcmesh/registry-update/v1" }
func (releasedUpdate) Code(c *codec.Coder)   { c.Array([]byte{0, 0, 0, 0, 3, 0, 0, 0}) }

func TestOnlyRevocationsUseNewFormats(t *testing.T) {
	log := newRevocationLog(t)
	require.Equal(t, "signed update", log.Authority.Sign(&registry.Update{GroupCount: 3}), log.Authority.Sign(releasedUpdate{}))
	require.Equal(t, "snapshot version", log.AppendSnapshot(nil)[0], 4)
	log.Apply(&registry.Update{RevokedSigners: []string{"spare"}})
	require.Equal(t, "snapshot version with a revocation", log.AppendSnapshot(nil)[0], 5)

	opened := registry.Update{RevokedSigners: []string{"spare"}}
	require.NoError(t, log.Genesis.Anchor.Open(log.Authority.Sign(releasedUpdate{}), &opened))
	require.Equal(t, "RevokedSigners of a reused update", opened.RevokedSigners, nil)
}
