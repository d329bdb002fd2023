// Package receipt checks receipts offline, and reads and writes them as JSON. A
// receipt proves that a majority of a key's owners saved an acceptance. The check
// needs only the mesh's CA certificates and revoked nodes, and no verifier or clock.
//
//	checker, err := receipt.LoadChecker("ca.pem")
//	saved, err := receipt.ReadFile("receipt.json")
//	if checker.Check(saved) == nil {
//		// The mesh accepted saved.HeadDigest for saved.Key.
//	}
package receipt

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"sync"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/attestation"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/signature"
)

// minUncertifiedVotes is the majority of the first release's group of five. Fewer nodes must
// not be able to make themselves a majority by claiming a small group.
const minUncertifiedVotes = 3

// ErrUnknownReplicas is wrapped by the error for a receipt of one or two votes whose
// group size neither the CA nor Checker.Replicas confirms.
var ErrUnknownReplicas = errors.New("no node certificate in the receipt states the group size")

// ErrUnknownMesh is wrapped by the error for a receipt with a certificate from an external
// CA, if Checker.GenesisHash does not say which of that CA's meshes is meant.
var ErrUnknownMesh = errors.New("an external CA may serve several meshes, and the expected mesh's genesis hash is unknown")

// Checker checks the receipts of one mesh. It is safe for concurrent use.
type Checker struct {
	// Mesh, if set, is the required mesh name.
	Mesh string
	// Replicas, if set, is the required group size. Node certificates normally state it.
	Replicas int
	// GenesisHash, if set, is the required genesis hash, which unlike a name identifies
	// one mesh. A mesh with an external CA needs it. LoadChecker normally sets it.
	GenesisHash [32]byte

	authorities *x509.CertPool
	revoked     credentials.RevokedNodes
	// missingRevocations is the result of Check until a file that the CA file requires is loaded.
	missingRevocations error
	mutex              sync.Mutex
	// nodeKeys has the verified delegations, by signing key.
	nodeKeys map[certificate.PublicKey]*nodeKey
}

// NewChecker returns a checker that trusts the nodes of authorities, which must be
// the present and past CAs of one mesh.
func NewChecker(authorities *x509.CertPool) *Checker {
	if authorities == nil {
		authorities = x509.NewCertPool() // a nil pool would trust the system's CAs
	}
	return &Checker{authorities: authorities, nodeKeys: make(map[certificate.PublicKey]*nodeKey)}
}

// LoadChecker is NewChecker for a PEM file with one or more CA certificates. It takes
// GenesisHash from that file or, if it names no mesh, from the cert.pem beside it. It also calls LoadRevokedNodes
// for the revoked-nodes.json beside it and, for a file in a mesh's admin/, in that mesh's client/. If a CA file from
// after a node's removal has none, Check fails with ErrMissingRevocations until LoadRevokedNodes has succeeded.
func LoadChecker(caPath string) (*Checker, error) {
	trust, err := credentials.ReadTrust(caPath)
	if err != nil {
		return nil, err
	}
	checker := NewChecker(trust.Pool)
	checker.GenesisHash = trust.FindGenesisHash(filepath.Dir(caPath))
	if err := checker.loadRevokedNodesOfCA(caPath, trust); err != nil {
		return nil, err
	}
	return checker, nil
}

// Check returns nil if every vote of r is authentic, and the votes are from a majority of one group
// of this mesh, answer one request, do not fence one another, and precede the known removals of their keys.
// It then vouches that those nodes signed all fields of r and, from version 2 on, that r.Signers signed
// the key and digest; see docs/receipts.md for what that proves.
func (c *Checker) Check(r *certificate.Receipt) error {
	switch {
	case r == nil || len(r.Votes) == 0:
		return errors.New("the receipt has no votes")
	case len(r.Votes) > topology.MaxReplicas:
		return fmt.Errorf("votes has %d elements, at most %d are allowed", len(r.Votes), topology.MaxReplicas)
	case c.Mesh != "" && r.Mesh != c.Mesh:
		return fmt.Errorf("mesh is %.128q, expected %q", r.Mesh, c.Mesh)
	case c.Replicas != 0 && r.Replicas != c.Replicas:
		return fmt.Errorf("replicas is %d, expected %d", r.Replicas, c.Replicas)
	}
	isSizeCertified, keys := false, make([]*nodeKey, len(r.Votes))
	for index := range r.Votes {
		key, err := c.verifyVote(&r.Acceptance, &r.Votes[index])
		if err != nil {
			return fmt.Errorf("vote of %s: %w", topology.NodeID(r.Votes[index].Node), err)
		}
		keys[index] = key
		if key.hasExternalCA && !c.hasGenesisHash() {
			return fmt.Errorf("vote of %s: %w", key.node, ErrUnknownMesh)
		}
		isSizeCertified = isSizeCertified || key.replicas != 0
	}
	if err := cmp.Or(checkMajority(r), verifyStatements(&r.Acceptance)); err != nil {
		return err
	}
	if !isSizeCertified && r.AddedOwnerCount > 0 {
		return fmt.Errorf("addedOwnerCount is %d, but no node certificate in the receipt states the group size", r.AddedOwnerCount)
	}
	if !isSizeCertified && c.Replicas == 0 && len(r.Votes) < minUncertifiedVotes {
		return fmt.Errorf("%w, and %d votes cannot prove that it is %d", ErrUnknownReplicas, len(r.Votes), r.Replicas)
	}
	return c.checkRemovals(r.Votes, keys)
}

func (c *Checker) hasGenesisHash() bool { return c.GenesisHash != [32]byte{} }

func verifyStatements(a *certificate.Acceptance) error {
	statement := certificate.AppendSignedBytes(nil, a.Mesh, a.Key, a.HeadDigest)
	var batch signature.Batch
	for index := range a.Signatures {
		batch.Add((*[32]byte)(&a.Signers[index]), statement, &a.Signatures[index])
	}
	if batch.Verify() {
		return nil
	}
	for index := range a.Signatures { // The batch does not say which is invalid, and fails if it is empty.
		if !signature.Verify((*[32]byte)(&a.Signers[index]), statement, &a.Signatures[index]) {
			return fmt.Errorf("signatures[%d] is not the signature of %s on this key and digest", index, a.Signers[index])
		}
	}
	return nil
}

func checkMajority(r *certificate.Receipt) error {
	for index := range r.Votes {
		for otherIndex := range r.Votes {
			vote, other := &r.Votes[index], &r.Votes[otherIndex]
			if index != otherIndex && vote.Node == other.Node {
				return fmt.Errorf("%s has two votes", topology.NodeID(vote.Node))
			}
			if err := attestation.CheckPair(&r.Acceptance, vote, other); err != nil {
				return err
			}
		}
	}
	if majority := (topology.Layout{Replicas: r.Replicas}).Majority(); len(r.Votes) < majority {
		return fmt.Errorf("the receipt has %d votes, expected at least %d of %d owners", len(r.Votes), majority, r.Replicas)
	}
	return nil
}

// CheckVote returns nil if a node of the mesh signed vote for acceptance. One vote
// does not prove an acceptance; Check does. Without GenesisHash, a node of any mesh of an
// external CA passes.
func (c *Checker) CheckVote(acceptance *certificate.Acceptance, vote *certificate.ReceiptVote) error {
	_, err := c.verifyVote(acceptance, vote)
	return err
}

func (c *Checker) verifyVote(acceptance *certificate.Acceptance, vote *certificate.ReceiptVote) (*nodeKey, error) {
	if err := attestation.Validate(acceptance, vote); err != nil {
		return nil, err
	}
	root, err := attestation.ComputeRoot(attestation.HashLeaf(acceptance, vote), vote.LeafIndex, vote.LeafCount, vote.Path)
	if err != nil {
		return nil, err
	}
	key, err := c.loadNodeKey(&vote.Delegation, vote.Time)
	switch {
	case err != nil:
		return nil, err
	case key.node != topology.NodeID(vote.Node):
		return nil, fmt.Errorf("the certificate is that of %s", key.node)
	case key.generation != topology.KeyGeneration(vote.KeyGeneration):
		return nil, fmt.Errorf("keyGeneration is %d, but the certificate states %d", vote.KeyGeneration, key.generation)
	case key.meshURI != "" && key.meshURI != credentials.FormatMeshURI(acceptance.GenesisHash):
		return nil, fmt.Errorf("genesisHash is %x, but the certificate is for %s", acceptance.GenesisHash[:], key.meshURI)
	case c.hasGenesisHash() && acceptance.GenesisHash != c.GenesisHash:
		return nil, fmt.Errorf("the receipt is from another mesh: genesisHash is %x, expected %x", acceptance.GenesisHash[:], c.GenesisHash[:])
	}
	return key, cmp.Or(key.checkGroupSize(acceptance), key.verifyBatch(signedBatch{root, vote.LeafCount, vote.Signature}))
}
