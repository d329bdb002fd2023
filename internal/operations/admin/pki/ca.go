package pki

import (
	"context"
	"crypto/x509"
	"fmt"
	"path/filepath"

	"github.com/wilhaven/qcmesh/internal/operations/admin/confirmation"
	"github.com/wilhaven/qcmesh/internal/operations/ca"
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
func (m *Manager) AddCA(certificatePath string) error {
	if certificatePath == "" {
		return m.mesh.ChangeCA(ca.Add)
	}
	return m.mesh.ChangeCA(func(directory string) error { return ca.AddExternal(directory, certificatePath) })
}

// ActivateCA makes the added CA sign, once every node accepts a certificate from it.
func (m *Manager) ActivateCA(ctx context.Context, skipNodes bool) error {
	next, err := ca.LoadNext(meshdirectory.GetAdminDirectory(m.mesh.Directory))
	if err != nil {
		return err
	}
	tlsCredentials, err := next.NewCredentials(credentials.FromName("ca-activation"))
	if err != nil {
		return err
	}
	m.connection.UseCredentials(tlsCredentials)
	if !skipNodes {
		if err := m.waitForAnswers(ctx); err != nil {
			return fmt.Errorf("every node must run with the new ca.pem, unless you pass --force: %w", err)
		}
	}
	return m.mesh.ChangeCA(ca.Activate)
}

// RetireCAs ends the trust in all but the newest CA, once the local directories and
// the running nodes have certificates from it.
func (m *Manager) RetireCAs(ctx context.Context, skipNodes bool, review confirmation.ReviewFunc) error {
	var localNames, callers []string
	trust := m.mesh.CA.GetNewestTrust()
	for _, directory := range m.mesh.ListIdentityDirectories() {
		leaf, err := credentials.ReadLeaf(filepath.Join(directory, credentials.CertificateFile))
		if err != nil {
			return err
		}
		if trust.CheckMember(leaf, m.mesh.CA.MeshURI) != nil {
			return fmt.Errorf("%s still has a certificate from %q; replace it with `qcmesh ca activate` and `qcmesh identity renew`, or with `qcmesh identity install`",
				directory, leaf.Issuer.CommonName)
		}
		localNames = append(localNames, leaf.Subject.CommonName)
	}
	tlsCredentials, err := credentials.LoadCredentials(meshdirectory.GetAdminDirectory(m.mesh.Directory))
	if err != nil {
		return err
	}
	config := tlsCredentials.ClientConfig()
	config.RootCAs = trust.Pool
	m.connection.UseTLSConfig(config)
	if !skipNodes {
		if err := m.waitForAnswers(ctx); err != nil {
			return fmt.Errorf("every node must run with a certificate from the newest CA, unless you pass --force: %w", err)
		}
		callers, err = m.fetchUntrustedCallers(ctx, trust)
		if err != nil {
			return err
		}
	}
	effect, err := m.describeCARetirement(trust, callers, localNames)
	if err != nil {
		return err
	}
	if err := review(ctx, effect); err != nil {
		return err
	}
	return m.mesh.ChangeCA(m.mesh.CA.Retire)
}

// waitForAnswers returns once every node has completed a handshake and a call.
func (m *Manager) waitForAnswers(ctx context.Context) error {
	return m.connection.WaitForNodes(ctx, m.connection.ListNodes(), func(*qcmeshv1.GetStatusResponse) error { return nil })
}

// AddExtraHosts makes all later node certificates and signing requests include hosts.
func (m *Manager) AddExtraHosts(hosts []string) error { return m.mesh.AddExtraHosts(hosts) }

// RequestCertificates is RenewIdentities for an external CA.
func (m *Manager) RequestCertificates(directories []string) ([]SigningRequest, error) {
	if len(directories) == 0 {
		directories = m.mesh.ListIdentityDirectories()
	}
	requests := make([]SigningRequest, len(directories))
	for index, directory := range directories {
		name, err := m.mesh.CA.Request(directory)
		if err != nil {
			return nil, err
		}
		requests[index] = SigningRequest{Name: name, Path: filepath.Join(directory, credentials.RequestFile)}
	}
	return requests, nil
}

// InstallCertificate checks the certificate at path against the request in directory, and adopts it.
func (m *Manager) InstallCertificate(path, directory string) (*IssuedIdentity, error) {
	leaf, err := m.mesh.CA.Install(path, directory)
	if err != nil {
		return nil, err
	}
	return &IssuedIdentity{Name: leaf.Subject.CommonName, Directory: directory, NotAfter: leaf.NotAfter}, m.mesh.RecordCertificate(leaf)
}

// ListCAs returns the trusted CAs, newest first.
func (m *Manager) ListCAs() []*x509.Certificate { return m.mesh.CA.GetTrust().Certificates }
