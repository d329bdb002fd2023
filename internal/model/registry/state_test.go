package registry_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func declareSigner(id string) registry.Declaration {
	return registry.Declaration{ID: id, PublicKey: registrytest.DerivePublicKey(id)}
}

// defineCommittee declares the members, and epoch 1 with a majority threshold.
func defineCommittee(name string, stripeCount int, members ...string) *registry.Update {
	update := &registry.Update{Committees: []registry.Committee{
		{Name: name, Epoch: 1, Threshold: len(members)/2 + 1, Members: members, StripeCount: stripeCount},
	}}
	for _, id := range members {
		update.Lineage = append(update.Lineage, declareSigner(id))
	}
	return update
}

func declareParent(child, parent string) *registry.Update {
	return &registry.Update{Lineage: []registry.Declaration{{ID: child, Parents: []string{parent}}, {ID: parent}}}
}

func buildRanges(committee string, throughRound uint64) []registry.Range {
	return []registry.Range{{Committee: committee, Epoch: 1, ThroughRound: throughRound}}
}

func buildEvidence(mesh, signer string, round uint64) certificate.Evidence {
	key := certificate.Key{Committee: "any", Round: round}
	var statements [2]certificate.Statement
	for index := range statements {
		signed := certificate.Certificate{Key: key, HeadDigest: certificate.Digest{byte(index)}}
		signed.Sign(mesh, registrytest.DerivePrivateKey(signer))
		statements[index] = certificate.Statement{HeadDigest: signed.HeadDigest, Signature: signed.Signatures[0].Signature}
	}
	return certificate.NewEvidence(mesh, registrytest.DerivePublicKey(signer), key, statements[0], statements[1])
}

func replayLog(t testing.TB, log *registrytest.Log, size uint64) *registry.State {
	state := registry.NewState(log.Genesis)
	for index := range size {
		if err := state.Append(log.Entries[index]); err != nil {
			t.Fatal(err)
		}
	}
	return state
}

// buildFullUpdate sets every field of an update.
func buildFullUpdate() *registry.Update {
	update := defineCommittee("usd", 2, "x", "y", "z")
	update.Lineage = append(update.Lineage, declareParent("x", "host").Lineage...)
	update.Seals, update.Prunes = buildRanges("usd", 9), buildRanges("usd", 4)
	update.GroupCount, update.Drains = 4, []topology.GroupID{3}
	update.Revocations = []string{"client-1"}
	update.Restores = []registry.Restore{{ID: 7, Group: 3}}
	return update
}

func TestUpdateAppliesOnce(t *testing.T) {
	log, update := registrytest.NewLog(t, 2), buildFullUpdate()
	require.Equal(t, "status", log.GetStatus(update), registry.UpdateNew)
	log.Apply(update, update)
	require.Equal(t, "status", log.GetStatus(update), registry.UpdatePending)
	require.Equal(t, "barrier count", len(log.Barriers.List()), 1)
	log.CompleteBarriers()
	log.Apply(update)
	require.Equal(t, "status", log.GetStatus(update), registry.UpdateStored)

	epoch := log.FindEpoch("usd", 1)
	require.Equal(t, "Epochs", log.ListEpochs(), []*registry.Epoch{epoch})
	require.Equal(t, "unregistered epoch", log.FindEpoch("usd", 0), nil)
	require.Equal(t, "Version", epoch.Version, 1)
	require.Equal(t, "GroupCount", log.GroupCount(), 4)
	require.Equal(t, "Revocations", log.Identities.ListRevoked(), update.Revocations)
	require.Equal(t, "restore ID", log.Groups.GetRestoreID(3), 7)
	require.Equal(t, "pruned ranges", log.Epochs.ListStoredPrunes(), []registry.PrunedRange{{ThroughRound: 4}})
	require.Equal(t, "IsSealed(9, 10)", []bool{epoch.IsSealed(9), epoch.IsSealed(10)}, []bool{true, false})
	require.Equal(t, "IsPruned(4, 5)", []bool{epoch.IsPruned(4), epoch.IsPruned(5)}, []bool{true, false})

	publicKey := registrytest.DerivePublicKey("z")
	id, _ := log.Signers.FindSignerID(publicKey)
	require.Equal(t, "FindSignerID", id, "z")
	require.Equal(t, "FindMember", epoch.FindMember(&publicKey), 2)
	publicKey[31]++
	require.Equal(t, "FindMember of a key with the same prefix", epoch.FindMember(&publicKey), -1)
	require.Equal(t, "allocations of a cached Resolve", testing.AllocsPerRun(10, func() { log.Signers.Resolve(epoch) }), 0)
}

func TestDeclaredNodeCanBecomeASigner(t *testing.T) {
	log := registrytest.NewLog(t, 1)
	log.Apply(declareParent("a", "b"), defineCommittee("eur", 0, "a", "b", "c"))
	require.Equal(t, "selection", log.Signers.Resolve(log.FindEpoch("eur", 1)).SelectIndependent(0b111), 0b101)
}

func TestInvalidUpdateChangesNothing(t *testing.T) {
	keyOfA := registrytest.DerivePublicKey("a")
	redefine := func(modify func(*registry.Committee)) func(*registry.Update) {
		return func(u *registry.Update) {
			u.Committees = append(u.Committees, defineCommittee("eur", 0, "a", "b", "c").Committees...)
			modify(&u.Committees[1])
		}
	}
	for expected, corrupt := range map[string]func(*registry.Update){
		`lineage[4].id "a b" contains`:                    func(u *registry.Update) { u.Lineage[4].ID = "a b" },
		`lineage[1].parents[0] "absent" is not declared`:  func(u *registry.Update) { u.Lineage[1].Parents = []string{"absent"} },
		`of "x" is already declared for "a"`:              func(u *registry.Update) { u.Lineage[0].PublicKey = keyOfA },
		`of "y" is already declared for "x"`:              func(u *registry.Update) { u.Lineage[1].PublicKey = u.Lineage[0].PublicKey },
		`of "x" is already declared for "image"`:          func(u *registry.Update) { u.Lineage[0].ID, u.Lineage[3].PublicKey = "image", u.Lineage[0].PublicKey },
		`but "a" is already declared with`:                func(u *registry.Update) { u.Lineage[0].ID = "a" },
		`but "x" is already declared with`:                func(u *registry.Update) { u.Lineage[1].ID = "x" },
		`committee[0].name has 0 characters`:              func(u *registry.Update) { u.Committees[0].Name = "" },
		`members has 0 elements`:                          func(u *registry.Update) { u.Committees[0].Members = nil },
		`members has 33 elements`:                         func(u *registry.Update) { u.Committees[0].Members = make([]string, 33) },
		`members[1] "absent" is not declared`:             func(u *registry.Update) { u.Committees[0].Members[1] = "absent" },
		`members[1] "host" is not a signer`:               func(u *registry.Update) { u.Committees[0].Members[1] = "host" },
		`members[2] "x" repeats members[0]`:               func(u *registry.Update) { u.Committees[0].Members[2] = "x" },
		`threshold is 2, expected 3 to 4`:                 func(u *registry.Update) { u.Committees[0].Members = []string{"x", "y", "z", "a"} },
		`threshold is 4, expected 2 to 3`:                 func(u *registry.Update) { u.Committees[0].Threshold = 4 },
		`stripeCount is 16385`:                            func(u *registry.Update) { u.Committees[0].StripeCount = registry.MaxGroupCount + 1 },
		`threshold is 3, but committee "eur" epoch 1`:     redefine(func(c *registry.Committee) { c.Threshold = 3 }),
		`stripeCount is 1, but committee "eur" epoch 1`:   redefine(func(c *registry.Committee) { c.StripeCount = 1 }),
		`members count is 2, but committee "eur" epoch 1`: redefine(func(c *registry.Committee) { c.Members = c.Members[:2] }),
		`members[2] is "x", but committee "eur" epoch 1`:  redefine(func(c *registry.Committee) { c.Members[2] = "x" }),
		`members[0] is "a", but committee "usd" epoch 1`:  redefine(func(c *registry.Committee) { c.Name, c.StripeCount = "usd", 2 }),
		`seal[0].committee "usd" epoch 2 is not`:          func(u *registry.Update) { u.Seals[0].Epoch = 2 },
		`prune[0].committee "eur" epoch 1 has no seal`:    func(u *registry.Update) { u.Prunes = buildRanges("eur", 0) },
		`prune[0].throughRound is 10`:                     func(u *registry.Update) { u.Prunes[0].ThroughRound = 10 },
		`prune[0].throughRound covers all rounds`:         func(u *registry.Update) { u.Prunes[0].ThroughRound = registry.AllRounds },
		`groupCount is 16385`:                             func(u *registry.Update) { u.GroupCount = registry.MaxGroupCount + 1 },
		`drain[0].group is 4`:                             func(u *registry.Update) { u.Drains[0] = 4 },
		`all 4 groups would be drained`:                   func(u *registry.Update) { u.Drains = []topology.GroupID{0, 1, 2, 3} },
		`revocation[0].name has 0 characters`:             func(u *registry.Update) { u.Revocations[0] = "" },
		`restore[0].group is 4`:                           func(u *registry.Update) { u.Restores[0].Group = 4 },
	} {
		t.Run(expected, func(t *testing.T) {
			log, update := registrytest.NewLog(t, 2), buildFullUpdate()
			log.Apply(declareParent("a", "image"), defineCommittee("eur", 0, "a", "b", "c"))
			before, _ := log.PreviewUpdate(buildFullUpdate())
			corrupt(update)
			if _, err := log.CheckUpdate(update); err == nil || !strings.Contains(err.Error(), expected) {
				t.Fatalf("error is %v, expected %s", err, expected)
			}
			log.AppendEntry(registry.Entry{Updates: []authority.Signed{log.Authority.Sign(update)}})
			after, _ := log.PreviewUpdate(buildFullUpdate())
			require.Equal(t, "remainder of the valid update", after.Remainder, before.Remainder)
		})
	}
}

func TestForgedItemsDoNotAffectTheRestOfAnEntry(t *testing.T) {
	log := registrytest.NewLog(t, 1)
	otherKey := authority.Signer{Mesh: registrytest.Mesh, PrivateKey: registrytest.DerivePrivateKey("other")}
	otherMesh := authority.Signer{Mesh: "other", PrivateKey: log.Authority.PrivateKey}
	forged, valid := buildEvidence(registrytest.Mesh, "a", 1), buildEvidence(registrytest.Mesh, "c", 1)
	forged.Round++
	log.AppendEntry(registry.Entry{
		Updates: []authority.Signed{
			nil, otherKey.Sign(buildFullUpdate()), otherMesh.Sign(buildFullUpdate()),
			log.Authority.Sign(&registry.RestoreOrder{BootIDs: []uint64{1}}), log.Authority.Sign(defineCommittee("eur", 0, "a", "b", "c")),
		},
		Evidence: []certificate.Evidence{forged, buildEvidence("other", "b", 1), valid, buildEvidence(registrytest.Mesh, "c", 2)},
		Markers:  []uint64{0, 1, 2},
	})
	require.Equal(t, "epoch count", len(log.ListEpochs()), 1)
	require.Equal(t, "Accused", log.FindEpoch("eur", 1).Accused, bitset.Only(2))
	require.Equal(t, "evidence", log.Signers.ListEvidence(), []*registry.LoggedEvidence{{Evidence: valid}})
}

func TestHeadChainsGenesisAndEntries(t *testing.T) {
	log := registrytest.NewLog(t, 2)
	empty := log.Checkpoint()
	if empty == registrytest.NewLog(t, 3).Checkpoint() {
		t.Fatal("different genesis values have the same head")
	}
	log.Apply(buildFullUpdate())
	entry := log.Entries[0]
	for _, malformed := range [][]byte{nil, {4, 0, 0, 0}, entry[:len(entry)-1], append(slices.Clone(entry), 0)} {
		if err := log.Append(malformed); !errors.Is(err, codec.ErrMalformed) {
			t.Fatalf("Append(%x) = %v, expected ErrMalformed", malformed, err)
		}
	}
	require.Equal(t, "CheckpointAt(0)", log.CheckpointAt(0), empty)
	require.Equal(t, "Checkpoint", log.Checkpoint(), registry.Checkpoint{Size: 1, Head: sha256.Sum256(append(empty.Head[:], entry...))})
	// Logs on disk depend on the encoding: a change needs a new format version.
	require.Equal(t, "head", fmt.Sprintf("%x", log.Checkpoint().Head), "b57d70ed0dcf3b04074884564ea616b1dfb9e4a57ec2bf107b1f1ce735cdceec")
}

// rawUpdate lets the authority sign arbitrary bytes as an update.
type rawUpdate []byte

func (rawUpdate) SigningDomain() string { return new(registry.Update).SigningDomain() }

func (r rawUpdate) Code(c *codec.Coder) { c.Array(r) }

func FuzzAppend(f *testing.F) {
	log := registrytest.NewLog(f, 2)
	log.Apply(defineCommittee("eur", 1, "x", "y", "a"))
	f.Add(codec.Append(nil, buildFullUpdate()))
	f.Add(log.Entries[0])
	f.Add(codec.Append(nil, &registry.Entry{Evidence: []certificate.Evidence{buildEvidence(registrytest.Mesh, "x", 0)}, Markers: []uint64{1}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		state := replayLog(t, log, 1)
		if err := state.Append(data); err != nil {
			require.Equal(t, "checkpoint after an error", state.Checkpoint(), log.Checkpoint())
		} else {
			require.Equal(t, "checkpoint", state.Checkpoint(), log.Checkpoint().Extend(data))
		}

		// As the body of a signed update, the bytes also reach validation.
		entry := registry.Entry{Updates: []authority.Signed{log.Authority.Sign(rawUpdate(data))}}
		var update registry.Update
		err := codec.Decode(data, &update)
		if err == nil {
			_, err = state.CheckUpdate(&update)
		}
		require.Equal(t, "Append error", state.Append(codec.Append(nil, &entry)), nil)
		if status, laterErr := state.CheckUpdate(&update); err == nil && (laterErr != nil || status == registry.UpdateNew) {
			t.Fatalf("a valid update has status %d and error %v after Append", status, laterErr)
		}
	})
}
