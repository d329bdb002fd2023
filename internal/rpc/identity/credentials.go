package identity

import (
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

// Credentials are one identity's key and certificate, and the CA that it
// trusts. They are safe for concurrent use.
type Credentials struct {
	identity  Identity
	ca        *x509.Certificate
	roots     *x509.CertPool
	directory string // empty if the credentials exist only in memory

	delegatedKey atomic.Pointer[delegatedKey]

	// keyPair is replaced under mutex, and may be read without it.
	keyPair atomic.Pointer[tls.Certificate]
	mutex   sync.Mutex
	// requiredHosts are the addresses at which others dial this identity.
	requiredHosts []string
	lastReload    reload
}

func newCredentials(ca *x509.Certificate, keyPair *tls.Certificate) (*Credentials, error) {
	subject, err := FromCertificate(keyPair.Leaf)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AddCert(ca)
	credentials := &Credentials{identity: subject, ca: ca, roots: roots}
	credentials.keyPair.Store(keyPair)
	return credentials, nil
}

// LoadCredentials reads ca.pem, cert.pem and key.pem. The credentials adopt later
// versions of those files if they are usable; see Check.
func LoadCredentials(directory string) (*Credentials, error) {
	ca, keyPair, err := readFiles(directory)
	if err != nil {
		return nil, err
	}
	credentials, err := newCredentials(ca, keyPair)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", directory, err)
	}
	credentials.directory = directory
	return credentials, nil
}

// readFiles checks that the three files belong together. It ignores their validity
// periods, so that an administrator whose certificate has expired can still renew it.
func readFiles(directory string) (*x509.Certificate, *tls.Certificate, error) {
	ca, err := readAuthority(directory)
	if err != nil {
		return nil, nil, err
	}
	leaf, err := readLeaf(directory)
	if err != nil {
		return nil, nil, err
	}
	key, err := ReadPrivateKey[*ecdsa.PrivateKey](filepath.Join(directory, keyFile))
	if err != nil {
		return nil, nil, err
	}
	path, name := filepath.Join(directory, certificateFile), leaf.Subject.CommonName
	if leaf.CheckSignatureFrom(ca) != nil {
		return nil, nil, fmt.Errorf("%s: the certificate of %q was not issued by the CA in %s", path, name, caFile)
	}
	if !key.PublicKey.Equal(leaf.PublicKey) {
		return nil, nil, fmt.Errorf("%s: the certificate of %q does not match the private key in %s", path, name, keyFile)
	}
	return ca, &tls.Certificate{Certificate: [][]byte{leaf.Raw}, PrivateKey: key, Leaf: leaf}, nil
}

// Save creates directory if needed and writes the files that LoadCredentials
// reads. It never replaces a key, and writes the key last, so that an interrupted
// call can be repeated.
func (c *Credentials) Save(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	keyPair := c.getKeyPair()
	if err := checkKeyAbsent(directory); err != nil {
		return err
	}
	if err := writeCertificate(filepath.Join(directory, caFile), c.ca); err != nil {
		return err
	}
	if err := writeCertificate(filepath.Join(directory, certificateFile), keyPair.Leaf); err != nil {
		return err
	}
	return WritePrivateKey(filepath.Join(directory, keyFile), keyPair.PrivateKey)
}

// Identity returns the certificate's subject.
func (c *Credentials) Identity() Identity { return c.identity }

// NotAfter returns the expiry time of the current certificate.
func (c *Credentials) NotAfter() time.Time { return c.getKeyPair().Leaf.NotAfter }

// ServerConfig returns a new configuration that requires a client certificate
// from the mesh's CA. The caller checks its role and revocation.
func (c *Credentials) ServerConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		ClientAuth: tls.RequireAndVerifyClientCert,
		ClientCAs:  c.roots,
		// Connections last until a restart, which would also lose the ticket keys.
		SessionTicketsDisabled: true,
		GetCertificate:         func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.getKeyPair(), nil },
	}
}

// ClientConfig returns a new configuration that accepts only a node's
// certificate, valid for the dialed host.
func (c *Credentials) ClientConfig() *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		RootCAs:              c.roots,
		VerifyConnection:     verifyNodeRole,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.getKeyPair(), nil },
	}
}

func verifyNodeRole(state tls.ConnectionState) error {
	server, err := FromCertificate(state.PeerCertificates[0])
	if err == nil && server.Role != RoleNode {
		return fmt.Errorf("server %q has role %s, expected %s", server.Name, server.Role, RoleNode)
	}
	return err
}
