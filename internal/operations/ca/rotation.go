package ca

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// A rotation has three steps, so that no process ever meets a certificate whose CA it
// does not trust. Add makes the new CA trusted, Activate makes it sign, and Retire ends the
// trust in the others. Each step changes only the admin directory, and can be repeated.
const (
	// nextKeyFile holds the new CA's key between Add and Activate.
	nextKeyFile = "ca-key.next.pem"
	// HistoryFile has every CA that the mesh has had, and so verifies all its receipts.
	HistoryFile = "receipt-ca.pem"
)

// Add creates a CA and puts it first in the ca.pem of directory. It never reuses the key of a CA
// that waits for activation, because that key may have been stolen with the directory.
func Add(directory, meshURI string) error {
	added, err := New()
	if err != nil {
		return err
	}
	if err := removeIfPresent(filepath.Join(directory, nextKeyFile)); err != nil {
		return err
	}
	if err := WritePrivateKey(filepath.Join(directory, nextKeyFile), added.key); err != nil {
		return err
	}
	return prependTrust(directory, meshURI, added.trust.Certificates)
}

// AddExternal is Add for the CA in the file at path, which may also hold that CA's issuers and reissues.
func AddExternal(directory, meshURI, path string) error {
	bundle, err := credentials.ReadTrust(path)
	if err != nil {
		return err
	}
	issuer := bundle.SelectCurrent(func(candidate *x509.Certificate) bool {
		chain := credentials.NewTrust(listChain(bundle, candidate)...)
		return !slices.ContainsFunc(bundle.Certificates, func(other *x509.Certificate) bool { return !chain.ContainsCA(other) })
	})
	if issuer == nil {
		return fmt.Errorf("%s has %d certificates that are not one chain, expected the issuing CA and its issuers", path, len(bundle.Certificates))
	}
	if err := checkIssuingCA(issuer); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return prependTrust(directory, meshURI, slices.Concat(listChain(bundle, issuer), bundle.Certificates))
}

func listChain(trust *credentials.Trust, certificate *x509.Certificate) []*x509.Certificate {
	return append([]*x509.Certificate{certificate}, trust.ListIssuers(certificate)...)
}

func prependTrust(directory, meshURI string, added []*x509.Certificate) error {
	current, err := credentials.ReadTrust(filepath.Join(directory, credentials.CAFile))
	if err != nil {
		return err
	}
	trust, historyPath := credentials.NewTrust(slices.Concat(added, current.Certificates)...), filepath.Join(directory, HistoryFile)
	history, err := credentials.ReadTrust(historyPath)
	if errors.Is(err, fs.ErrNotExist) {
		history = trust
	} else if err != nil {
		return err
	}
	history = credentials.NewTrust(slices.Concat(trust.Certificates, history.Certificates)...)
	trust.MeshURI, history.MeshURI = meshURI, meshURI
	if err := writeTrustFile(historyPath, history); err != nil {
		return err
	}
	return errors.Join(WriteTrust(directory, trust), atomicfile.SyncDirectory(directory))
}

// LoadNext returns the CA that Add has created, and that is not active yet.
func LoadNext(directory string) (*CA, error) {
	next, err := loadWithKey(directory, nextKeyFile)
	if err == nil && (next.keyErr != nil || !next.certificate.Equal(next.trust.Certificates[0])) {
		return nil, errors.New("no new CA waits for activation; `qcmesh ca add` creates one, and an external CA needs no activation")
	}
	return next, err
}

// IsActivated reports whether a rotation is between Activate and Retire.
func (ca *CA) IsActivated() bool {
	return ca.keyErr == nil && len(ca.trust.Certificates) > 1 && ca.certificate.Equal(ca.trust.Certificates[0])
}

// Activate replaces the CA's key with that of LoadNext.
func Activate(directory string) error {
	if err := os.Rename(filepath.Join(directory, nextKeyFile), filepath.Join(directory, caKeyFile)); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(directory)
}

// GetNewestTrust returns the trust that Retire leaves: the newest CA and its issuers.
func (ca *CA) GetNewestTrust() *credentials.Trust {
	trust := credentials.NewTrust(listChain(ca.trust, ca.trust.Certificates[0])...)
	trust.MeshURI = ca.MeshURI
	return trust
}

// Retire ends the trust in all but the newest CA, and deletes their keys.
func (ca *CA) Retire(directory string) error {
	trust := ca.GetNewestTrust()
	if !credentials.IsOwnCA(trust.Certificates[0]) {
		if err := errors.Join(removeIfPresent(filepath.Join(directory, caKeyFile)), removeIfPresent(filepath.Join(directory, nextKeyFile))); err != nil {
			return err
		}
	}
	return errors.Join(WriteTrust(directory, trust), atomicfile.SyncDirectory(directory))
}

func removeIfPresent(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
