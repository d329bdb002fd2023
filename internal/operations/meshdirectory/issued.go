package meshdirectory

import (
	"crypto/x509"
	"errors"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/operations/ca"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// RecordCertificate saves leaf in the admin directory as its identity's latest certificate. It ignores a node's.
func (m *Mesh) RecordCertificate(leaf *x509.Certificate) error {
	name := leaf.Subject.CommonName
	// The markers of "." and ".." are not directories of their own.
	if credentials.FromName(name).Role == credentials.RoleNode || name == "." || name == ".." {
		return nil
	}
	if err := atomicfile.MakeDirectory(m.getIssuedMarker(name), 0o700); err != nil {
		return err
	}
	if err := ca.WriteCertificates(filepath.Join(m.getIssuedMarker(name), credentials.CertificateFile), leaf); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(m.getIssuedMarker(name))
}

// ReadIssuedCertificates maps the name of each issued identity to its recorded certificate, or to nil.
func (m *Mesh) ReadIssuedCertificates() (map[string]*x509.Certificate, error) {
	entries, err := os.ReadDir(m.getIssuedMarker(""))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	issued := map[string]*x509.Certificate{}
	for _, entry := range entries {
		name, err := url.PathUnescape(entry.Name())
		if err != nil || !entry.IsDir() {
			continue
		}
		issued[name], err = credentials.ReadLeaf(filepath.Join(m.getIssuedMarker(name), credentials.CertificateFile))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return issued, nil
}
