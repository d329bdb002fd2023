package ca

import (
	"crypto"
	"crypto/x509"
	"encoding/pem"
	"errors"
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
// It writes the revocation notice if the previous file had it, or if the directory has revocations.
func writeTrustFile(path string, trust *credentials.Trust) error {
	previous, err := credentials.ReadTrust(path)
	hasNotice := err == nil && previous.HasRevocationNotice || atomicfile.IsPresent(filepath.Join(filepath.Dir(path), credentials.RevokedNodesFile))
	return writeTrustWithNotice(path, trust, hasNotice)
}

// AddRevocationNotice makes a receipt checker reject the CA files of directory, and their later copies, unless it has
// the revoked nodes too. It skips a file that no checker can read. The caller must sync the directory.
func AddRevocationNotice(directory string) (err error) {
	for _, name := range []string{credentials.CAFile, HistoryFile} {
		path := filepath.Join(directory, name)
		if trust, readErr := credentials.ReadTrust(path); readErr == nil && !trust.HasRevocationNotice {
			err = errors.Join(err, writeTrustWithNotice(path, trust, true))
		}
	}
	return err
}

func writeTrustWithNotice(path string, trust *credentials.Trust, hasRevocationNotice bool) error {
	var preamble []byte
	if trust.MeshURI != "" && slices.ContainsFunc(trust.Certificates, func(issuer *x509.Certificate) bool { return !credentials.IsOwnCA(issuer) }) {
		preamble = []byte("# " + trust.MeshURI + "\n")
	}
	if hasRevocationNotice {
		preamble = append(preamble, credentials.RevocationNotice+"\n"...)
	}
	return writeWithPreamble(path, preamble, trust.Certificates)
}
