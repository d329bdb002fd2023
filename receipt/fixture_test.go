package receipt_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/attestation"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/ca"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	"github.com/wilhaven/qcmesh/receipt"
)

// newCA returns a CA whose node certificates state no group size, and its ca.pem.
func newCA(t testing.TB) (*ca.CA, string) {
	t.Helper()
	issuer, err := ca.New()
	meshtest.RequireNoError(t, err)
	directory := t.TempDir()
	meshtest.RequireNoError(t, issuer.Save(directory))
	return issuer, filepath.Join(directory, "ca.pem")
}

func readFile(t testing.TB, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	meshtest.RequireNoError(t, err)
	return content
}

// draft is a receipt before its votes are signed. A test changes it to model owners that lie.
type draft struct {
	certificate.Receipt
	// issuers and subjects have the CA and the identity of each vote's certificate.
	issuers  []*ca.CA
	subjects []credentials.Identity
	// bindings are those of the first votes.
	bindings []attestation.Binding
}

func newDraft(issuer *ca.CA, replicas int, nodes ...topology.NodeID) *draft {
	d := new(draft)
	d.Acceptance = certificate.Acceptance{
		Mesh: "local", GenesisHash: sha256.Sum256([]byte("genesis")), Replicas: replicas, Client: "client",
		Key: certificate.Key{Committee: "eur", Epoch: 1, Round: 42}, HeadDigest: sha256.Sum256([]byte("release 42")),
		Threshold: 2,
	}
	signed := certificate.Certificate{Key: d.Key, HeadDigest: d.HeadDigest}
	for index, name := range []string{"signer 1", "signer 2"} {
		signed.Sign(d.Mesh, registrytest.DerivePrivateKey(name))
		d.Signers, d.Signatures = append(d.Signers, signed.Signatures[index].PublicKey), append(d.Signatures, signed.Signatures[index].Signature)
	}
	for index, node := range nodes {
		vote := certificate.ReceiptVote{
			Node: uint32(node), Time: time.Now().UTC().Truncate(time.Microsecond), RegistrySize: 7, RegistryHead: sha256.Sum256([]byte("head")),
			LeafIndex: index, LeafCount: 2*index + 1,
		}
		for slot := range replicas {
			vote.Owners = append(vote.Owners, certificate.OwnerState{Incarnation: 1<<32 + uint64(slot)})
		}
		d.Votes, d.issuers, d.subjects = append(d.Votes, vote), append(d.issuers, issuer), append(d.subjects, credentials.FromName(node.String()))
	}
	return d
}

func (d *draft) signVotes(t testing.TB) *certificate.Receipt {
	t.Helper()
	for index := range d.Votes {
		vote := &d.Votes[index]
		if index < len(d.bindings) {
			vote.LeafIndex, vote.LeafCount = 2*index, 2*index+2
		}
		leaves := make([]attestation.Hash, vote.LeafCount)
		for leafIndex := range leaves {
			leaves[leafIndex] = sha256.Sum256(fmt.Appendf(nil, "another vote %d", leafIndex))
		}
		leaves[vote.LeafIndex] = attestation.HashLeaf(&d.Acceptance, vote)
		if index < len(d.bindings) {
			leaves[vote.LeafIndex+1] = d.bindings[index].EncodeLeaf()
		}
		tree := attestation.BuildTree(leaves)
		tlsCredentials, err := d.issuers[index].NewCredentials(d.subjects[index])
		meshtest.RequireNoError(t, err)
		vote.Path = tree.AppendPath(nil, vote.LeafIndex)
		vote.Signature, vote.Delegation, err = tlsCredentials.SignMessage(attestation.BuildRootMessage(tree.GetRoot(), vote.LeafCount))
		meshtest.RequireNoError(t, err)
	}
	return &d.Receipt
}

func loadChecker(t testing.TB, caPath string) *receipt.Checker {
	t.Helper()
	checker, err := receipt.LoadChecker(caPath)
	meshtest.RequireNoError(t, err)
	return checker
}

func checkContent(checker *receipt.Checker, content []byte) error {
	parsed, err := receipt.Unmarshal(content)
	if err != nil {
		return err
	}
	return checker.Check(parsed)
}

// runIndependentCheck returns the line that testdata/check.mjs prints for each file.
func runIndependentCheck(t *testing.T, caPath string, paths ...string) []string {
	t.Helper()
	require.Program(t, "node")
	output, err := exec.CommandContext(t.Context(), "node", append([]string{"testdata/check.mjs", caPath}, paths...)...).CombinedOutput()
	lines := strings.Split(strings.TrimSpace(string(output)), "\n")
	if err != nil || len(lines) != len(paths) {
		t.Fatalf("check.mjs: error %v, expected %d lines: %s", err, len(paths), output)
	}
	return lines
}
