package ca

import (
	"crypto"
	"crypto/x509"
	"encoding/pem"
	"path/filepath"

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
	var content []byte
	for _, certificate := range certificates {
		content = append(content, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw})...)
	}
	return atomicfile.Write(path, content, 0o644)
}

// WriteTrust is WriteCertificates for the ca.pem of directory.
func WriteTrust(directory string, trust *credentials.Trust) error {
	return WriteCertificates(filepath.Join(directory, credentials.CAFile), trust.Certificates...)
}
