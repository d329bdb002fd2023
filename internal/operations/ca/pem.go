package ca

import (
	"crypto"
	"crypto/x509"
	"encoding/pem"
	"path/filepath"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// WritePrivateKey writes key as PKCS #8 PEM, readable only by the current user.
// It fails if path exists. The caller must sync the directory.
func WritePrivateKey(path string, key crypto.PrivateKey) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return atomicfile.Create(path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), 0o600)
}

// WriteCertificates atomically replaces a PEM file. The caller must sync the directory.
func WriteCertificates(path string, certificates ...*x509.Certificate) error {
	return writeWithPreamble(path, nil, certificates)
}

func writeWithPreamble(path string, content []byte, certificates []*x509.Certificate) error {
	for _, certificate := range certificates {
		content = append(content, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw})...)
	}
	return atomicfile.Write(path, content, 0o644)
}

// WriteTrust is WriteCertificates for the ca.pem of directory.
func WriteTrust(directory string, trust *credentials.Trust) error {
	return writeTrustFile(filepath.Join(directory, credentials.CAFile), trust)
}

// writeTrustFile names the mesh if a CA is external, because that CA may also serve other meshes.
func writeTrustFile(path string, trust *credentials.Trust) error {
	var preamble []byte
	if trust.MeshURI != "" && slices.ContainsFunc(trust.Certificates, func(issuer *x509.Certificate) bool { return !credentials.IsOwnCA(issuer) }) {
		preamble = []byte("# " + trust.MeshURI + "\n")
	}
	return writeWithPreamble(path, preamble, trust.Certificates)
}
