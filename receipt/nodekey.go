package receipt

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/rpc/identity"
)

// maxNodeKeys bounds a checker's cache to about 4 MB.
const maxNodeKeys = 4096

// nodeKey is what a verified node certificate says.
type nodeKey struct {
	publicKey  *ecdsa.PublicKey
	node       topology.NodeID
	generation topology.KeyGeneration
	// replicas is 0 if the certificate does not state the group size.
	replicas int
	// The certificate and its CA's are both valid from notBefore to notAfter.
	notBefore, notAfter time.Time
	// lastVerified spares the other votes of a batch their signature check.
	lastVerified atomic.Pointer[signedDigest]
}

type signedDigest struct {
	digest    [sha256.Size]byte
	signature []byte
}

func (k *nodeKey) isValidAt(t time.Time) bool { return !t.Before(k.notBefore) && !t.After(k.notAfter) }

// loadNodeKey verifies a certificate as of signedAt, so that a receipt outlives it.
func (c *Checker) loadNodeKey(der []byte, signedAt time.Time) (*nodeKey, error) {
	c.mutex.Lock()
	key := c.nodeKeys[string(der)]
	c.mutex.Unlock()
	if key != nil && key.isValidAt(signedAt) {
		return key, nil
	}
	key, err := verifyNodeCertificate(der, signedAt, c.authorities)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.nodeKeys) >= maxNodeKeys {
		clear(c.nodeKeys)
	}
	c.nodeKeys[string(der)] = key
	return key, nil
}

func verifyNodeCertificate(der []byte, signedAt time.Time, authorities *x509.CertPool) (*nodeKey, error) {
	leaf, err := x509.ParseCertificate(der)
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
	for _, issuer := range chains[0][1:] {
		if issuer.NotBefore.After(key.notBefore) {
			key.notBefore = issuer.NotBefore
		}
		if issuer.NotAfter.Before(key.notAfter) {
			key.notAfter = issuer.NotAfter
		}
	}
	return key, key.readSubject(leaf)
}

func (k *nodeKey) readSubject(leaf *x509.Certificate) error {
	subject, err := identity.FromCertificate(leaf)
	if err != nil {
		return err
	}
	publicKey, isECDSA := leaf.PublicKey.(*ecdsa.PublicKey)
	if !isECDSA {
		return fmt.Errorf("the certificate's key has type %s, expected ECDSA", leaf.PublicKeyAlgorithm)
	}
	k.publicKey, k.generation = publicKey, subject.KeyGeneration
	var nodeErr, replicasErr error
	k.node, nodeErr = topology.ParseNodeID(subject.Name)
	k.replicas, replicasErr = identity.GetReplicas(leaf)
	return errors.Join(nodeErr, replicasErr)
}

func (k *nodeKey) verifySignature(message, signature []byte) error {
	digest := sha256.Sum256(message)
	if last := k.lastVerified.Load(); last != nil && last.digest == digest && bytes.Equal(last.signature, signature) {
		return nil
	}
	if !ecdsa.VerifyASN1(k.publicKey, digest[:], signature) {
		return errors.New("the signature does not match the receipt's content")
	}
	k.lastVerified.Store(&signedDigest{digest, bytes.Clone(signature)})
	return nil
}
