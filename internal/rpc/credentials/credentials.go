package credentials

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Credentials are one identity's key and certificate, and the CAs that it
// trusts. They are safe for concurrent use.
type Credentials struct {
	identity  Identity
	directory string // empty if the credentials exist only in memory

	delegatedKey atomic.Pointer[delegatedKey]

	// trust and keyPair are replaced under mutex, and may be read without it.
	trust   atomic.Pointer[Trust]
	keyPair atomic.Pointer[tls.Certificate]
	mutex   sync.Mutex
	// requiredHosts are the addresses at which others dial this identity.
	requiredHosts []string
	// requiredMeshURI is empty if only the identity's own certificate can name the mesh.
	requiredMeshURI string
	lastReload      reload
}

// NewCredentials returns credentials that exist only in memory.
func NewCredentials(trust *Trust, leaf *x509.Certificate, key crypto.PrivateKey) (*Credentials, error) {
	return newCredentials(trust, &tls.Certificate{Certificate: [][]byte{leaf.Raw}, PrivateKey: key, Leaf: leaf})
}

func newCredentials(trust *Trust, keyPair *tls.Certificate) (*Credentials, error) {
	subject, err := FromCertificate(keyPair.Leaf)
	if err != nil {
		return nil, err
	}
	credentials := &Credentials{identity: subject}
	credentials.trust.Store(trust)
	credentials.keyPair.Store(keyPair)
	return credentials, nil
}

// LoadCredentials reads ca.pem, cert.pem and key.pem. The credentials adopt later
// versions of those files if they are usable; see Check.
func LoadCredentials(directory string) (*Credentials, error) {
	trust, keyPair, err := readFiles(directory)
	if err != nil {
		return nil, err
	}
	credentials, err := newCredentials(trust, keyPair)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", directory, err)
	}
	credentials.directory = directory
	return credentials, nil
}

// readFiles checks that the three files belong together. It ignores their validity
// periods, so that an administrator whose certificate has expired can still renew it.
func readFiles(directory string) (*Trust, *tls.Certificate, error) {
	trust, err := ReadTrust(filepath.Join(directory, CAFile))
	if err != nil {
		return nil, nil, err
	}
	path := filepath.Join(directory, CertificateFile)
	leaf, err := ReadLeaf(path)
	if errors.Is(err, fs.ErrNotExist) {
		if _, statErr := os.Stat(filepath.Join(directory, RequestFile)); statErr == nil {
			err = fmt.Errorf("%w; have the CA sign %s, and run `qcmesh identity install`", err, RequestFile)
		}
	}
	if err != nil {
		return nil, nil, err
	}
	key, err := ReadPrivateKey[*ecdsa.PrivateKey](filepath.Join(directory, KeyFile))
	if err != nil {
		return nil, nil, err
	}
	if err := trust.CheckMember(leaf, ""); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	if !key.PublicKey.Equal(leaf.PublicKey) {
		return nil, nil, fmt.Errorf("%s: the certificate of %q does not match the private key in %s", path, leaf.Subject.CommonName, KeyFile)
	}
	if subject, _ := FromCertificate(leaf); subject.Role == RoleNode {
		if err := trust.checkNameBytes(); err != nil {
			return nil, nil, fmt.Errorf("%s: %w", filepath.Join(directory, CAFile), err)
		}
	}
	keyPair := &tls.Certificate{Certificate: [][]byte{leaf.Raw}, PrivateKey: key, Leaf: leaf}
	// The other end may be a program that trusts only the company's root.
	for _, intermediate := range slices.DeleteFunc(trust.ListIssuers(leaf), isSelfIssued) {
		keyPair.Certificate = append(keyPair.Certificate, intermediate.Raw)
	}
	return trust, keyPair, nil
}

// GetTrust returns the CAs that were last adopted. It reads no file.
func (c *Credentials) GetTrust() *Trust { return c.trust.Load() }

// LoadRoots returns the newest usable CAs. The pool is the same until ca.pem changes.
func (c *Credentials) LoadRoots() *x509.CertPool {
	c.getKeyPair()
	return c.GetTrust().Pool
}

// GetLeaf returns the newest usable certificate.
func (c *Credentials) GetLeaf() *x509.Certificate { return c.getKeyPair().Leaf }

// Identity returns the certificate's subject.
func (c *Credentials) Identity() Identity { return c.identity }

// NotAfter returns the expiry time of the current certificate, or of its CA's if that is earlier.
func (c *Credentials) NotAfter() time.Time {
	leaf := c.getKeyPair().Leaf
	chain := c.GetTrust().listWithIssuer(leaf)
	return slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}

// ServerConfig returns a new configuration that requires a client certificate from one of
// the mesh's current CAs. The caller checks its role and revocation, and must not clone it.
func (c *Credentials) ServerConfig() *tls.Config {
	config := &tls.Config{
		MinVersion:             tls.VersionTLS13,
		ClientAuth:             tls.RequireAndVerifyClientCert,
		ClientCAs:              c.GetTrust().Pool,
		SessionTicketsDisabled: true, // see EnableResumption
		VerifyPeerCertificate:  c.verifyMesh,
		GetCertificate:         func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.keyPair.Load(), nil },
	}
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		roots := c.LoadRoots()
		if roots == config.ClientCAs {
			return nil, nil
		}
		current := config.Clone()
		current.ClientCAs = roots
		return current, nil
	}
	return config
}

func (c *Credentials) verifyMesh(_ [][]byte, chains [][]*x509.Certificate) error {
	c.mutex.Lock()
	c.reloadIfDue() // TLS asks for the client's certificate only after this check
	meshURI := cmp.Or(c.requiredMeshURI, GetMeshURI(c.keyPair.Load().Leaf), c.GetTrust().MeshURI)
	c.mutex.Unlock()
	if err := CheckChains(chains, meshURI); err != nil {
		return err
	}
	if leaf := chains[0][0]; meshURI == "" && GetMeshURI(leaf) != "" {
		return fmt.Errorf("the certificate of %q is for %s, but neither %s nor %s names the expected mesh; repeat `qcmesh ca add --certificate`, and copy the new %[3]s",
			leaf.Subject.CommonName, GetMeshURI(leaf), CAFile, CertificateFile)
	}
	return nil
}

// ClientConfig returns a new configuration that accepts only a node's
// certificate, valid for the dialed host. Its RootCAs do not follow ca.pem; LoadRoots does.
func (c *Credentials) ClientConfig() *tls.Config {
	return &tls.Config{
		MinVersion:            tls.VersionTLS13,
		RootCAs:               c.GetTrust().Pool,
		VerifyPeerCertificate: c.verifyMesh,
		VerifyConnection:      verifyNodeRole,
		GetClientCertificate:  func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.getKeyPair(), nil },
	}
}

func verifyNodeRole(state tls.ConnectionState) error {
	server, err := FromCertificate(state.PeerCertificates[0])
	if err == nil && server.Role != RoleNode {
		return fmt.Errorf("server %q has role %s, expected %s", server.Name, server.Role, RoleNode)
	}
	return err
}
