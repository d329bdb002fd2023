package identity

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"path/filepath"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
)

const (
	// DefaultValidity is the lifetime of a certificate that a CA issues.
	DefaultValidity = 365 * 24 * time.Hour
	caValidity      = 20 * DefaultValidity
	// maxClockSkew backdates the CA's certificate for hosts whose clocks are behind.
	maxClockSkew = 24 * time.Hour
)

// CA is the certificate authority of one mesh. It is safe for concurrent use.
type CA struct {
	certificate *x509.Certificate
	key         *ecdsa.PrivateKey
	validity    time.Duration
	// replicas is the group size that node certificates state, or 0 for none.
	replicas int
}

// NewCA creates a self-signed certificate authority.
func NewCA() (*CA, error) {
	key, err := generateKey()
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		// A unique subject lets one trust store hold the CAs of several meshes.
		Subject:               pkix.Name{CommonName: "qcmesh CA " + rand.Text()},
		NotBefore:             time.Now().Add(-maxClockSkew),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	issuer := CA{certificate: template, key: key, validity: caValidity}
	certificate, err := issuer.signCertificate(template, key.Public())
	if err != nil {
		return nil, err
	}
	return &CA{certificate: certificate, key: key, validity: DefaultValidity}, nil
}

// LoadCA reads the files that Save wrote.
func LoadCA(directory string) (*CA, error) {
	certificate, err := readAuthority(directory)
	if err != nil {
		return nil, err
	}
	key, err := ReadPrivateKey[*ecdsa.PrivateKey](filepath.Join(directory, caKeyFile))
	if err != nil {
		return nil, err
	}
	if !key.PublicKey.Equal(certificate.PublicKey) {
		return nil, fmt.Errorf("%s does not match %s, so one of them is from another mesh; every node's directory has the right %[2]s",
			filepath.Join(directory, caKeyFile), caFile)
	}
	return &CA{certificate: certificate, key: key, validity: DefaultValidity}, nil
}

// Save writes ca.pem and ca-key.pem. It never replaces a key.
func (ca *CA) Save(directory string) error {
	if err := WritePrivateKey(filepath.Join(directory, caKeyFile), ca.key); err != nil {
		return err
	}
	return writeCertificate(filepath.Join(directory, caFile), ca.certificate)
}

// WithValidity returns a copy of ca that issues certificates with that lifetime.
func (ca *CA) WithValidity(validity time.Duration) *CA {
	copied := *ca
	copied.validity = validity
	return &copied
}

// NewCredentials issues a key and a certificate in memory. A node's certificate
// is also a server certificate for hosts.
func (ca *CA) NewCredentials(subject Identity, hosts ...string) (*Credentials, error) {
	if err := subject.Validate(); err != nil {
		return nil, err
	}
	key, err := generateKey()
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:               subject.buildSubject(),
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
	}
	if subject.Role == RoleNode {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	leaf, err := ca.signCertificate(template, key.Public())
	if err != nil {
		return nil, err
	}
	return newCredentials(ca.certificate, &tls.Certificate{Certificate: [][]byte{leaf.Raw}, PrivateKey: key, Leaf: leaf})
}

// Renew atomically replaces cert.pem in directory with a certificate for the
// same subject, hosts and key, and returns it. It does not need key.pem.
// With DefaultValidity the expiry never moves earlier, even if the clock is behind.
func (ca *CA) Renew(directory string) (*x509.Certificate, error) {
	path := filepath.Join(directory, certificateFile)
	template, err := readLeaf(directory)
	if err != nil {
		return nil, err
	}
	if template.CheckSignatureFrom(ca.certificate) != nil {
		return nil, fmt.Errorf("%s is not an identity that this mesh's CA issued", path)
	}
	renewed, err := ca.signCertificate(template, template.PublicKey)
	if err != nil {
		return nil, err
	}
	if err := writeCertificate(path, renewed); err != nil {
		return nil, err
	}
	return renewed, atomicfile.SyncDirectory(directory)
}

// signCertificate makes template valid from the CA's own start. A start relative to
// the current time would lie in the future if this machine's clock is ahead.
func (ca *CA) signCertificate(template *x509.Certificate, publicKey crypto.PublicKey) (*x509.Certificate, error) {
	now := time.Now()
	if now.Before(ca.certificate.NotBefore) {
		return nil, fmt.Errorf("this machine's clock shows %s, but the CA is valid from %s; correct the clock",
			formatTime(now), formatTime(ca.certificate.NotBefore))
	}
	template.NotBefore = ca.certificate.NotBefore
	if expiry := now.Add(ca.validity); ca.validity != DefaultValidity || expiry.After(template.NotAfter) {
		template.NotAfter = expiry
	}
	ca.stateReplicas(template)
	template.SerialNumber = nil // CreateCertificate generates a random one.
	der, err := x509.CreateCertificate(rand.Reader, template, ca.certificate, publicKey, ca.key)
	if err != nil {
		return nil, fmt.Errorf("issue certificate %q: %w", template.Subject.CommonName, err)
	}
	return x509.ParseCertificate(der)
}

func generateKey() (*ecdsa.PrivateKey, error) {
	return ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
}
