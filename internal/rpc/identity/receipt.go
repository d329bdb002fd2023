package identity

import (
	"crypto"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"net/url"
	"strconv"
	"strings"
)

// replicasPrefix starts the URI in a node's certificate by which the CA states the
// mesh's group size. The check of a receipt cannot take that from the nodes.
const replicasPrefix = "urn:qcmesh:replicas:"

// WithReplicas returns a copy of ca that states the group size in each node's certificate.
func (ca *CA) WithReplicas(replicas int) *CA {
	copied := *ca
	copied.replicas = replicas
	return &copied
}

func (ca *CA) stateReplicas(template *x509.Certificate) {
	if ca.replicas != 0 && FromName(template.Subject.CommonName).Role == RoleNode {
		scheme, opaque, _ := strings.Cut(replicasPrefix+strconv.Itoa(ca.replicas), ":")
		template.URIs = []*url.URL{{Scheme: scheme, Opaque: opaque}}
	}
}

// GetReplicas returns the group size that leaf states, or 0 if it states none.
func GetReplicas(leaf *x509.Certificate) (int, error) {
	for _, uri := range leaf.URIs {
		if text, isReplicas := strings.CutPrefix(uri.String(), replicasPrefix); isReplicas {
			return strconv.Atoi(text)
		}
	}
	return 0, nil
}

// SignMessage implements attestation.Signer with the key that handshakes last used.
// It reads no file. The nonce is derived as in RFC 6979, which is faster than a random one.
func (c *Credentials) SignMessage(message []byte) (signature, nodeCertificate []byte, err error) {
	keyPair, digest := c.keyPair.Load(), sha256.Sum256(message)
	signature, err = keyPair.PrivateKey.(crypto.Signer).Sign(nil, digest[:], crypto.SHA256)
	return signature, keyPair.Leaf.Raw, err
}

// ReadAuthorityPool reads a PEM file with the certificates of one or more CAs.
func ReadAuthorityPool(path string) (*x509.CertPool, error) {
	certificates, err := readAllPEM(path, certificateBlockType, x509.ParseCertificate)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		if !certificate.IsCA {
			return nil, fmt.Errorf("%s: the certificate of %q is not a CA's; expected a copy of the mesh's %s", path, certificate.Subject.CommonName, caFile)
		}
		pool.AddCert(certificate)
	}
	return pool, nil
}
