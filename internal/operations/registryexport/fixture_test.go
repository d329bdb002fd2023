package registryexport_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/operations/registryexport"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

var replayer = registryexport.Replayer{ReportProgress: func(string, ...any) {}}

// newLog declares the signers a to e, and registers epoch 1 of eur as 2 of a, b and c.
func newLog(t testing.TB) *registrytest.Log {
	log, update := registrytest.NewLog(t, 1), newEpoch(1, 2, "a", "b", "c")
	for _, id := range []string{"a", "b", "c", "d", "e"} {
		update.Lineage = append(update.Lineage, registry.Declaration{ID: id, PublicKey: registrytest.DerivePublicKey(id)})
	}
	log.Apply(update)
	return log
}

func newEpoch(number uint64, threshold int, members ...string) *registry.Update {
	return &registry.Update{Committees: []registry.Committee{{Name: "eur", Epoch: number, Threshold: threshold, Members: members}}}
}

func newRestore(id uint64) *registry.Update {
	return &registry.Update{Restores: []registry.Restore{{ID: id}}}
}

func newParent(child, parent string) *registry.Update {
	return &registry.Update{Lineage: []registry.Declaration{{ID: child, Parents: []string{parent}}}}
}

func newSeal(number uint64) *registry.Update {
	return &registry.Update{Seals: []registry.Range{{Committee: "eur", Epoch: number, ThroughRound: registry.AllRounds}}}
}

func appendEvidence(log *registrytest.Log, id string) {
	proof := certificate.Evidence{Mesh: registrytest.Mesh, PublicKey: registrytest.DerivePublicKey(id), Key: certificate.Key{Committee: "eur", Epoch: 1, Round: 9}}
	for index := range proof.Statements {
		signed := certificate.Certificate{Key: proof.Key, HeadDigest: certificate.Digest{byte(index)}}
		signed.Sign(registrytest.Mesh, registrytest.DerivePrivateKey(id))
		proof.Statements[index].HeadDigest, proof.Statements[index].Signature = signed.HeadDigest, signed.Signatures[0].Signature
	}
	log.AppendEntry(registry.Entry{Evidence: []certificate.Evidence{proof}})
}

func rotateAuthority(t *testing.T, log *registrytest.Log) {
	key := registrytest.DerivePrivateKey("second authority")
	chain, err := log.Genesis.Anchor.Extend(nil, log.Authority.PrivateKey, registrytest.DerivePublicKey("second authority"), registrytest.DerivePublicKey("recovery"))
	require.NoError(t, err)
	log.Authority.PrivateKey, log.Authority.Chain = key, chain
	log.Apply(new(registry.Update))
}

func encodeLog(t testing.TB, genesis registry.Genesis, entries [][]byte) []byte {
	var content bytes.Buffer
	writer, err := registryexport.NewWriter(&content, &qcmeshv1.Genesis{
		Mesh: genesis.Anchor.Mesh, AuthorityPublicKey: genesis.Anchor.PublicKey[:], RecoveryPublicKey: genesis.Anchor.RecoveryKey[:],
		Replicas: uint32(genesis.Replicas), GroupCount: uint32(genesis.GroupCount),
	})
	require.NoError(t, err)
	for _, entry := range entries {
		require.NoError(t, writer.WriteEntry(entry))
	}
	require.NoError(t, writer.WriteCheckpoint())
	return content.Bytes()
}

func writeFile(t testing.TB, content []byte) string {
	path := filepath.Join(t.TempDir(), "registry.jsonl")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

func exportLog(t testing.TB, log *registrytest.Log) string {
	return writeFile(t, encodeLog(t, log.Genesis, log.Entries))
}

func replayLog(t testing.TB, log *registrytest.Log) *registryexport.History {
	t.Helper()
	h, err := replayer.ReplayFile(t.Context(), exportLog(t, log))
	require.NoError(t, err)
	require.Equal(t, "checkpoint", h.State.Checkpoint(), log.Checkpoint())
	return h
}

// newReceipt has what CheckReceipts reads, with one vote on all of log. The receipt's own checker verifies the signatures.
func newReceipt(log *registrytest.Log, epoch uint64, threshold int, signers ...string) *certificate.Receipt {
	r := &certificate.Receipt{Acceptance: certificate.Acceptance{
		Mesh: registrytest.Mesh, GenesisHash: log.CheckpointAt(0).Head, Replicas: log.Genesis.Replicas, Key: certificate.Key{Committee: "eur", Epoch: epoch, Round: 1},
		HeadDigest: sha256.Sum256([]byte("release")), Threshold: threshold, Signatures: make([]certificate.SignatureBytes, len(signers)),
	}}
	for _, id := range signers {
		r.Signers = append(r.Signers, registrytest.DerivePublicKey(id))
	}
	return addVote(r, log)
}

func addVote(r *certificate.Receipt, log *registrytest.Log) *certificate.Receipt {
	r.Votes = append(r.Votes, certificate.ReceiptVote{Node: uint32(len(r.Votes)), Time: voteTime, RegistrySize: log.Size(), RegistryHead: log.Checkpoint().Head})
	return r
}

func formatEach[T any](values []T) []string {
	texts := []string{}
	for _, value := range values {
		texts = append(texts, fmt.Sprint(value))
	}
	return texts
}
