package credentials

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/attestation"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// replicasPrefix starts the URI in a node's certificate by which the CA states the
// mesh's group size. Neither a client nor the check of a receipt can take that from the nodes.
const replicasPrefix = urnPrefix + "replicas:"

// addedOwnersPrefix starts the URI that a grown mesh needs as well, because its initial group size decides a node's group.
const addedOwnersPrefix = urnPrefix + "added-owners:"

// FormatReplicasURI returns the URI that GetReplicas reads.
func FormatReplicasURI(replicas int) string { return replicasPrefix + strconv.Itoa(replicas) }

// GetReplicas returns the group size that leaf states, or 0 if it states none.
func GetReplicas(leaf *x509.Certificate) (int, error) {
	return parseOwnerCount(leaf, replicasPrefix, "group size")
}

// FormatAddedOwnersURI returns the URI that GetAddedOwnerCount reads.
func FormatAddedOwnersURI(count int) string { return addedOwnersPrefix + strconv.Itoa(count) }

// GetAddedOwnerCount returns how many of the owners in GetReplicas were added after the mesh's creation.
func GetAddedOwnerCount(leaf *x509.Certificate) (int, error) {
	return parseOwnerCount(leaf, addedOwnersPrefix, "added owner count")
}

// GetLayout returns the layout that leaf states, whose Replicas is 0 if it states none.
func GetLayout(leaf *x509.Certificate) (topology.Layout, error) {
	replicas, replicasErr := GetReplicas(leaf)
	addedCount, addedErr := GetAddedOwnerCount(leaf)
	switch grown := topology.GrownLayout; {
	case replicasErr != nil || addedErr != nil || addedCount == 0:
		return topology.Layout{Replicas: replicas}, errors.Join(replicasErr, addedErr)
	case replicas == grown.Replicas && addedCount == grown.CountAddedOwners():
		return grown, nil
	}
	return topology.Layout{}, fmt.Errorf("the certificate of %q states %d added owners of %d, expected 1 of 6", leaf.Subject.CommonName, addedCount, replicas)
}

func parseOwnerCount(leaf *x509.Certificate, prefix, description string) (int, error) {
	text, isStated := strings.CutPrefix(findURN(leaf, prefix), prefix)
	if !isStated {
		return 0, nil
	}
	count, err := strconv.Atoi(text)
	if err != nil || count < 1 || count > topology.MaxReplicas {
		return 0, fmt.Errorf("the certificate of %q states the %s %q, expected 1 to %d", leaf.Subject.CommonName, description, text, topology.MaxReplicas)
	}
	return count, nil
}

// delegatedKey signs receipts in place of one TLS key pair, at less than half of its
// cost; see journal/decisions/receipts.md. It exists only in memory.
type delegatedKey struct {
	keyPair    *tls.Certificate
	privateKey ed25519.PrivateKey
	delegation certificate.Delegation
}

func newDelegatedKey(keyPair *tls.Certificate) (*delegatedKey, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	delegation := certificate.Delegation{SigningKey: certificate.PublicKey(publicKey), NodeCertificate: keyPair.Leaf.Raw}
	delegation.KeySignature, err = keyPair.PrivateKey.(crypto.Signer).Sign(rand.Reader, attestation.HashKeyMessage(delegation.SigningKey), crypto.SHA256)
	return &delegatedKey{keyPair, privateKey, delegation}, err
}

// SignMessage implements attestation.Signer for the certificate that was last adopted.
// It reads no file.
func (c *Credentials) SignMessage(message []byte) (certificate.SignatureBytes, certificate.Delegation, error) {
	key, keyPair := c.delegatedKey.Load(), c.keyPair.Load()
	if key == nil || !key.keyPair.Leaf.Equal(keyPair.Leaf) {
		var err error
		key, err = newDelegatedKey(keyPair)
		if err != nil {
			return certificate.SignatureBytes{}, certificate.Delegation{}, err
		}
		c.delegatedKey.Store(key)
	}
	return certificate.SignatureBytes(ed25519.Sign(key.privateKey, message)), key.delegation, nil
}
