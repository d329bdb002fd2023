package receipt

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/x509"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/attestation"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// maxNodeKeys bounds a checker's cache to about 10 MB.
const maxNodeKeys = 4096

// signatureRules admit only signatures that every Ed25519 library accepts. Under the wider
// rules of statements, an owner could make one that the client counts and an auditor rejects.
var signatureRules = &ed25519.Options{Verify: &ed25519.VerifyOptions{CofactorlessVerify: true}}

// nodeKey is what a verified delegation says.
type nodeKey struct {
	delegation certificate.Delegation
	signingKey *ed25519.ExpandedPublicKey
	node       topology.NodeID
	generation topology.KeyGeneration
	// replicas is 0 if the certificate does not state the group size.
	replicas, addedOwnerCount int
	// meshURI may be empty unless hasExternalCA is set. Such a CA may serve several meshes.
	meshURI       string
	hasExternalCA bool
	// The certificate and its CA's are both valid from notBefore to notAfter.
	notBefore, notAfter time.Time
	// lastVerified spares the other votes of a batch their signature check.
	lastVerified atomic.Pointer[signedBatch]
}

type signedBatch struct {
	root      attestation.Hash
	leafCount int
	signature certificate.SignatureBytes
}

func (k *nodeKey) isValidAt(t time.Time) bool { return !t.Before(k.notBefore) && !t.After(k.notAfter) }

// loadNodeKey verifies a delegation as of signedAt, so that a receipt outlives its certificate.
func (c *Checker) loadNodeKey(d *certificate.Delegation, signedAt time.Time) (*nodeKey, error) {
	c.mutex.Lock()
	key := c.nodeKeys[d.SigningKey]
	c.mutex.Unlock()
	if key != nil && key.isValidAt(signedAt) &&
		bytes.Equal(key.delegation.KeySignature, d.KeySignature) && bytes.Equal(key.delegation.NodeCertificate, d.NodeCertificate) {
		return key, nil
	}
	key, err := verifyDelegation(d, signedAt, c.authorities)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.nodeKeys) >= maxNodeKeys {
		clear(c.nodeKeys)
	}
	c.nodeKeys[d.SigningKey] = key
	return key, nil
}

func verifyDelegation(d *certificate.Delegation, signedAt time.Time, authorities *x509.CertPool) (*nodeKey, error) {
	leaf, err := x509.ParseCertificate(d.NodeCertificate)
	if err != nil {
		return nil, fmt.Errorf("nodeCertificate: %w", err)
	}
	key := &nodeKey{notBefore: leaf.NotBefore, notAfter: leaf.NotAfter}
	if !key.isValidAt(signedAt) {
		return nil, fmt.Errorf("its time is %s, but the certificate is valid from %s to %s",
			signedAt.UTC().Format(time.RFC3339), leaf.NotBefore.Format(time.RFC3339), leaf.NotAfter.Format(time.RFC3339))
	}
	chains, err := leaf.Verify(x509.VerifyOptions{Roots: authorities, CurrentTime: signedAt})
	if err != nil {
		return nil, fmt.Errorf("the certificate's issuer %.100q is not a trusted CA, so the receipt may be from another mesh: %w", leaf.Issuer.CommonName, err)
	}
	if err := credentials.CheckChains(chains, ""); err != nil {
		return nil, err
	}
	for _, issuer := range chains[0][1:] {
		key.hasExternalCA = key.hasExternalCA || !credentials.IsOwnCA(issuer)
		if issuer.NotBefore.After(key.notBefore) {
			key.notBefore = issuer.NotBefore
		}
		if issuer.NotAfter.Before(key.notAfter) {
			key.notAfter = issuer.NotAfter
		}
	}
	publicKey, isECDSA := leaf.PublicKey.(*ecdsa.PublicKey)
	if !isECDSA || !ecdsa.VerifyASN1(publicKey, attestation.HashKeyMessage(d.SigningKey), d.KeySignature) {
		return nil, errors.New("keySignature is not the certificate's signature of signingKey")
	}
	key.delegation = certificate.Delegation{SigningKey: d.SigningKey, KeySignature: bytes.Clone(d.KeySignature), NodeCertificate: bytes.Clone(d.NodeCertificate)}
	key.signingKey, err = ed25519.NewExpandedPublicKey(d.SigningKey[:])
	if err != nil {
		return nil, fmt.Errorf("signingKey: %w", err)
	}
	return key, key.readSubject(leaf)
}

func (k *nodeKey) readSubject(leaf *x509.Certificate) error {
	subject, err := credentials.FromCertificate(leaf)
	if err != nil {
		return err
	}
	var nodeErr, replicasErr, addedErr error
	k.generation, k.meshURI = subject.KeyGeneration, credentials.GetMeshURI(leaf)
	k.node, nodeErr = topology.ParseNodeID(subject.Name)
	k.replicas, replicasErr = credentials.GetReplicas(leaf)
	k.addedOwnerCount, addedErr = credentials.GetAddedOwnerCount(leaf)
	return errors.Join(nodeErr, replicasErr, addedErr)
}

// checkGroupSize allows a certificate from before the last owners were added, because a larger group only needs more votes.
func (k *nodeKey) checkGroupSize(a *certificate.Acceptance) error {
	if k.replicas == 0 || k.replicas <= a.Replicas && k.replicas-k.addedOwnerCount == a.Replicas-a.AddedOwnerCount {
		return nil
	}
	return fmt.Errorf("replicas is %d, but the certificate states %d; of those, %d and %d are added owners", a.Replicas, k.replicas, a.AddedOwnerCount, k.addedOwnerCount)
}

func (k *nodeKey) verifyBatch(batch signedBatch) error {
	if last := k.lastVerified.Load(); last != nil && *last == batch {
		return nil
	}
	if !ed25519.VerifyExpandedWithOptions(k.signingKey, attestation.BuildRootMessage(batch.root, batch.leafCount), batch.signature[:], signatureRules) {
		return errors.New("the signature does not match the receipt's content")
	}
	k.lastVerified.Store(&batch)
	return nil
}
