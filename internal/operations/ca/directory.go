package ca

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/fileowner"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// Issue writes a new identity to directory: ca.pem, then cert.pem or, for an external CA,
// request.pem, and key.pem last, so that an interrupted call can be repeated. It never replaces a key.
func (ca *CA) Issue(directory string, subject credentials.Identity, hosts ...string) error {
	if err := cmp.Or(subject.Validate(), ca.CheckIssuable(), checkKeyAbsent(directory)); err != nil {
		return err
	}
	key, err := generateKey()
	if err != nil {
		return err
	}
	if err := fileowner.MakeDirectories(directory, 0o700); err != nil {
		return err
	}
	if err := WriteTrust(directory, ca.trust); err != nil {
		return err
	}
	template := ca.buildTemplate(subject, hosts)
	if ca.IsExternal() {
		if err := ca.writeRequest(directory, template, key); err != nil {
			return err
		}
	} else {
		leaf, err := ca.signCertificate(template, key.Public())
		if err != nil {
			return err
		}
		if err := WriteCertificates(filepath.Join(directory, credentials.CertificateFile), leaf); err != nil {
			return err
		}
	}
	return WritePrivateKey(filepath.Join(directory, credentials.KeyFile), key)
}

// CheckOutputDirectory fails if Issue would replace a key, or a certificate that is not this mesh's.
func (ca *CA) CheckOutputDirectory(directory string) error {
	if err := checkKeyAbsent(directory); err != nil {
		return err
	}
	path := filepath.Join(directory, credentials.CAFile)
	existing, err := credentials.ReadTrust(path)
	if !errors.Is(err, fs.ErrNotExist) && (err != nil || !slices.ContainsFunc(existing.Certificates, ca.trust.ContainsCA)) {
		return fmt.Errorf("refusing to overwrite %s, which is not this mesh's CA", path)
	}
	path = filepath.Join(directory, credentials.CertificateFile)
	leaf, err := credentials.ReadLeaf(path)
	if !errors.Is(err, fs.ErrNotExist) && (err != nil || ca.trust.CheckMember(leaf, ca.MeshURI) != nil) {
		return fmt.Errorf("refusing to overwrite %s, which this mesh's CA did not issue", path)
	}
	return nil
}

func checkKeyAbsent(directory string) error {
	path := filepath.Join(directory, credentials.KeyFile)
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s: file exists, and a key is never overwritten", path)
	}
	return nil
}
