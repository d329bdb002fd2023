package keys

import (
	"context"
	"crypto/x509"
	"fmt"
	"path/filepath"

	"github.com/wilhaven/qcmesh/internal/operations/ca"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// SigningRequest names a file for an external CA.
type SigningRequest struct {
	Name string `json:"name"`
	Path string `json:"path"`
}

// AddCA makes the local directories also trust a new CA: the external one
// at certificatePath or, if that is empty, one that it creates.
func (a *Manager) AddCA(certificatePath string) error {
	if certificatePath == "" {
		return a.Mesh.ChangeCA(func(directory string) error { return ca.Add(directory, a.Mesh.CA.MeshURI) })
	}
	return a.Mesh.ChangeCA(func(directory string) error { return ca.AddExternal(directory, a.Mesh.CA.MeshURI, certificatePath) })
}

// ActivateCA makes the added CA sign, once every node accepts a certificate from it.
func (a *Manager) ActivateCA(ctx context.Context, skipNodes bool) error {
	if a.Mesh.CA.IsActivated() {
		return nil
	}
	next, err := ca.LoadNext(meshdirectory.GetAdminDirectory(a.Mesh.Directory))
	if err != nil {
		return err
	}
	tlsCredentials, err := next.NewCredentials(credentials.FromName("ca-activation"))
	if err != nil {
		return err
	}
	a.UseCredentials(tlsCredentials)
	if !skipNodes {
		if err := a.waitForAnswers(ctx); err != nil {
			return fmt.Errorf("every node must run with the new ca.pem, unless you pass --force: %w", err)
		}
	}
	return a.Mesh.ChangeCA(ca.Activate)
}

// RetireCAs ends the trust in all but the newest CA, once the local directories and
// the running nodes have certificates from it.
func (a *Manager) RetireCAs(ctx context.Context, skipNodes bool, confirm membership.ConfirmFunc) error {
	var localNames, callers []string
	trust := a.Mesh.CA.GetNewestTrust()
	// No renewal replaces a revoked certificate, and no node needs the trust in it.
	directories, _, err := a.selectDirectories(nil, credentials.CertificateFile)
	if err != nil {
		return err
	}
	for _, directory := range directories {
		leaf, err := credentials.ReadLeaf(filepath.Join(directory, credentials.CertificateFile))
		if err != nil {
			return err
		}
		if trust.CheckMember(leaf, a.Mesh.CA.MeshURI) != nil {
			return fmt.Errorf("%s still has a certificate from %q; replace it with `qcmesh ca activate` and `qcmesh identity renew`, or with `qcmesh identity install`",
				directory, leaf.Issuer.CommonName)
		}
		localNames = append(localNames, leaf.Subject.CommonName)
	}
	tlsCredentials, err := credentials.LoadCredentials(meshdirectory.GetAdminDirectory(a.Mesh.Directory))
	if err != nil {
		return err
	}
	config := tlsCredentials.ClientConfig()
	config.RootCAs = trust.Pool
	a.UseTLS(config)
	// A node that is not ready lists its callers only for the holder of the authority key.
	if mesh, err := meshdirectory.LoadMesh(a.Mesh.Directory); err == nil {
		a.Identity, a.Mesh.Authority = tlsCredentials.Identity(), mesh.Authority
		a.SignKeyHolder()
	}
	if !skipNodes {
		if err := a.waitForRenewedNodes(ctx); err != nil {
			return err
		}
		if callers, err = a.fetchUntrustedCallers(ctx, trust); err != nil {
			return err
		}
	}
	confirmAndPoll := func(ctx context.Context, damage string) error {
		if err := confirm(ctx, damage); err != nil || skipNodes {
			return err
		}
		return a.waitForRenewedNodes(ctx) // The prompt may have waited for any length of time.
	}
	if err := a.confirmCARetirement(ctx, trust, callers, localNames, confirmAndPoll); err != nil {
		return err
	}
	return a.Mesh.ChangeCA(a.Mesh.CA.Retire)
}

// waitForRenewedNodes requires that the connections trust only the newest CA.
func (a *Manager) waitForRenewedNodes(ctx context.Context) error {
	if err := a.waitForAnswers(ctx); err != nil {
		return fmt.Errorf("every node must run with a certificate from the newest CA, unless you pass --force: %w", err)
	}
	return nil
}

// waitForAnswers returns once every node has completed a handshake, and answers in one poll.
func (a *Manager) waitForAnswers(ctx context.Context) error {
	if err := a.UseNewestAddresses(ctx); err != nil {
		return err
	}
	_, err := a.WaitForFreshStatuses(ctx, a.ListNodesWithUncounted(), func(status *qcmeshv1.GetStatusResponse) error {
		if status.AddressBookVersion > a.Addresses.Version {
			return fmt.Errorf("its address book has version %d, expected at most %d; run the command again", status.AddressBookVersion, a.Addresses.Version)
		}
		return nil
	})
	return err
}

// RequestCertificates is RenewIdentities for an external CA.
func (a *Manager) RequestCertificates(directories []string) ([]SigningRequest, error) {
	directories, omission, err := a.selectDirectories(directories, credentials.CertificateFile+" and "+credentials.KeyFile)
	if err != nil {
		return nil, err
	}
	requests := make([]SigningRequest, len(directories))
	for index, directory := range directories {
		name, err := a.Mesh.CA.Request(directory)
		if err != nil {
			return nil, err
		}
		requests[index] = SigningRequest{Name: name, Path: filepath.Join(directory, credentials.RequestFile)}
	}
	return requests, omission
}

// InstallCertificate checks the certificate at path against the request in directory, and adopts it.
func (a *Manager) InstallCertificate(path, directory string) (*IssuedIdentity, error) {
	leaf, err := a.Mesh.CA.Install(path, directory)
	if err != nil {
		return nil, err
	}
	return &IssuedIdentity{Name: leaf.Subject.CommonName, Directory: directory, NotAfter: leaf.NotAfter}, a.Mesh.GetIssuedIdentities().RecordCertificate(leaf)
}

// ListCAs returns the trusted CAs, newest first.
func (a *Manager) ListCAs() []*x509.Certificate { return a.Mesh.CA.GetTrust().Certificates }
