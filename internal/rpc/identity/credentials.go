package identity

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// Credentials are one identity's key and certificate, and the CA that it
// trusts. They are safe for concurrent use.
type Credentials struct {
	identity  Identity
	ca        *x509.Certificate
	roots     *x509.CertPool
	directory string // empty if the credentials exist only in memory

	mutex      sync.Mutex
	keyPair    *tls.Certificate
	loadedFile fs.FileInfo // of cert.pem, from before keyPair was read
}

func newCredentials(ca *x509.Certificate, keyPair *tls.Certificate) (*Credentials, error) {
	subject, err := FromCertificate(keyPair.Leaf)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AddCert(ca)
	return &Credentials{identity: subject, ca: ca, roots: roots, keyPair: keyPair}, nil
}

// LoadCredentials reads ca.pem, cert.pem and key.pem. Once cert.pem changes,
// the next handshake reads it and key.pem again.
func LoadCredentials(directory string) (*Credentials, error) {
	ca, err := readCertificate(filepath.Join(directory, caFile))
	if err != nil {
		return nil, err
	}
	keyPair, err := loadKeyPair(directory)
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

func loadKeyPair(directory string) (*tls.Certificate, error) {
	keyPair, err := tls.LoadX509KeyPair(filepath.Join(directory, certificateFile), filepath.Join(directory, keyFile))
	if err != nil {
		return nil, fmt.Errorf("load identity from %s: %w", directory, err)
	}
	return &keyPair, nil
}

// Save creates directory if needed and writes the files that LoadCredentials
// reads. It never replaces a key.
func (c *Credentials) Save(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	keyPair := c.getKeyPair()
	if err := WritePrivateKey(filepath.Join(directory, keyFile), keyPair.PrivateKey); err != nil {
		return err
	}
	if err := writeCertificate(filepath.Join(directory, caFile), c.ca); err != nil {
		return err
	}
	return writeCertificate(filepath.Join(directory, certificateFile), keyPair.Leaf)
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

// getKeyPair returns the newest usable key pair. Files that are missing, partly
// copied or issued to another identity leave the previous pair in use.
func (c *Credentials) getKeyPair() *tls.Certificate {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.directory == "" {
		return c.keyPair
	}
	file, err := os.Stat(filepath.Join(c.directory, certificateFile))
	if err != nil || os.SameFile(file, c.loadedFile) && file.ModTime().Equal(c.loadedFile.ModTime()) {
		return c.keyPair
	}
	if keyPair, err := loadKeyPair(c.directory); err == nil {
		if subject, err := FromCertificate(keyPair.Leaf); err == nil && subject == c.identity {
			c.keyPair, c.loadedFile = keyPair, file
		}
	}
	return c.keyPair
}
