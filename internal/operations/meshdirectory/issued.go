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

// IssuedIdentities is admin/issued/, which has a subdirectory for each identity other than the nodes.
type IssuedIdentities struct{ directory string }

// GetIssuedIdentities returns the mesh's record of issued identities.
func (m *Mesh) GetIssuedIdentities() IssuedIdentities {
	return IssuedIdentities{filepath.Join(GetAdminDirectory(m.Directory), "issued")}
}

// RecordCertificate saves leaf in the admin directory as its identity's latest certificate. It ignores a node's.
func (i IssuedIdentities) RecordCertificate(leaf *x509.Certificate) error {
	name := leaf.Subject.CommonName
	// The markers of "." and ".." are not directories of their own.
	if credentials.FromName(name).Role == credentials.RoleNode || name == "." || name == ".." {
		return nil
	}
	if err := atomicfile.MakeDirectory(i.getMarker(name), 0o700); err != nil {
		return err
	}
	if err := ca.WriteCertificates(filepath.Join(i.getMarker(name), credentials.CertificateFile), leaf); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(i.getMarker(name))
}

// ReadCertificates maps the name of each issued identity to its recorded certificate, or to nil.
func (i IssuedIdentities) ReadCertificates() (map[string]*x509.Certificate, error) {
	entries, err := os.ReadDir(i.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	issued := map[string]*x509.Certificate{}
	for _, entry := range entries {
		name, err := url.PathUnescape(entry.Name())
		if err != nil || !entry.IsDir() {
			continue
		}
		issued[name], err = credentials.ReadLeaf(filepath.Join(i.getMarker(name), credentials.CertificateFile))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return issued, nil
}

// Contains reports whether IssueClient has run for name.
func (i IssuedIdentities) Contains(name string) bool {
	return atomicfile.IsPresent(i.getMarker(name))
}

func (i IssuedIdentities) getMarker(name string) string {
	return filepath.Join(i.directory, url.PathEscape(name))
}
