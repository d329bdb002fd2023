// Package ca issues the certificates of a mesh, or writes signing requests for a company's
// CA, and replaces one CA with another. Only commands and tests may import it; a verifier
// or a client needs just the package that loads credentials.
package ca

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

const (
	// DefaultValidity is the lifetime of a certificate that a CA issues.
	DefaultValidity = 365 * 24 * time.Hour
	caValidity      = 20 * DefaultValidity
	// maxClockSkew backdates the CA's certificate for hosts whose clocks are behind.
	maxClockSkew = 24 * time.Hour

	caKeyFile = "ca-key.pem"
)

// ErrExternal reports that only a company's CA can sign the mesh's certificates.
var ErrExternal = errors.New("the mesh uses an external CA, so certificates need `qcmesh identity request` and `qcmesh identity install`")

// Profile is what certificates say about their mesh.
type Profile struct {
	// Replicas is the group size that node certificates state, or 0 for none.
	Replicas int
	// AddedOwnerCount of those were added after the mesh's creation. Unless it is 0, the other certificates state both too.
	AddedOwnerCount int
	MeshURI         string
	// ExtraHosts are names, such as a load balancer's, for which every node's certificate is valid.
	ExtraHosts []string
}

// CA is the certificate authority of one mesh. It is safe for concurrent use.
type CA struct {
	Profile
	trust *credentials.Trust
	// certificate and key are nil if keyErr is not.
	certificate *x509.Certificate
	key         *ecdsa.PrivateKey
	keyErr      error
	validity    time.Duration
}

// New creates a self-signed certificate authority.
func New() (*CA, error) {
	key, err := generateKey()
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		// A unique subject lets one trust store hold several CAs.
		Subject:               pkix.Name{CommonName: credentials.OwnCAPrefix + rand.Text()},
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
	return &CA{trust: credentials.NewTrust(certificate), certificate: certificate, key: key, validity: DefaultValidity}, nil
}

// Load reads the files that Save wrote. Without a usable key it succeeds, so that
// a lost key can be replaced, and the methods that sign then fail.
func Load(directory string) (*CA, error) { return loadWithKey(directory, caKeyFile) }

func loadWithKey(directory, keyFile string) (*CA, error) {
	trust, err := credentials.ReadTrust(filepath.Join(directory, credentials.CAFile))
	if err != nil {
		return nil, err
	}
	ca, path := &CA{trust: trust, validity: DefaultValidity}, filepath.Join(directory, keyFile)
	key, err := credentials.ReadPrivateKey[*ecdsa.PrivateKey](path)
	if err == nil {
		index := slices.IndexFunc(trust.Certificates, func(certificate *x509.Certificate) bool { return key.PublicKey.Equal(certificate.PublicKey) })
		if index >= 0 {
			ca.certificate, ca.key = trust.Certificates[index], key
			return ca, nil
		}
		err = fmt.Errorf("%s does not match %s, so one of them is from another mesh; every node's directory has the right %[2]s", path, credentials.CAFile)
	}
	ca.keyErr = fmt.Errorf("%w; take the CA's key from a backup of this admin directory, or replace it with `qcmesh ca add`", err)
	// An external CA keeps signing until a CA that was added after it is activated.
	externalIndex := slices.IndexFunc(trust.Certificates, func(certificate *x509.Certificate) bool { return !credentials.IsOwnCA(certificate) })
	if errors.Is(err, fs.ErrNotExist) && (externalIndex == 0 || externalIndex > 0 && atomicfile.IsPresent(filepath.Join(directory, nextKeyFile))) {
		ca.keyErr = ErrExternal
	}
	return ca, nil
}

// Save writes ca.pem and ca-key.pem. It never replaces a key.
func (ca *CA) Save(directory string) error {
	if err := WritePrivateKey(filepath.Join(directory, caKeyFile), ca.key); err != nil {
		return err
	}
	return WriteTrust(directory, ca.trust)
}

// GetTrust returns the CAs that the mesh's identities should trust.
func (ca *CA) GetTrust() *credentials.Trust { return ca.trust }

// IsExternal reports whether Issue writes signing requests instead of certificates.
func (ca *CA) IsExternal() bool { return errors.Is(ca.keyErr, ErrExternal) }

// CheckIssuable returns the error with which Issue would fail for lack of a key.
func (ca *CA) CheckIssuable() error {
	if ca.IsExternal() {
		return nil
	}
	return ca.keyErr
}

// WithValidity returns a copy of ca that issues certificates with that lifetime.
func (ca *CA) WithValidity(validity time.Duration) *CA {
	copied := *ca
	copied.validity = validity
	return &copied
}

// WithLayout returns a copy of ca that states the group size in each node's certificate, and after a growth in every certificate.
func (ca *CA) WithLayout(layout topology.Layout) *CA {
	copied := *ca
	copied.Replicas, copied.AddedOwnerCount = layout.Replicas, layout.CountAddedOwners()
	return &copied
}

// NewCredentials issues a key and a certificate in memory. A node's certificate
// is also a server certificate for hosts.
func (ca *CA) NewCredentials(subject credentials.Identity, hosts ...string) (*credentials.Credentials, error) {
	if err := subject.Validate(); err != nil {
		return nil, err
	}
	key, err := generateKey()
	if err != nil {
		return nil, err
	}
	leaf, err := ca.signCertificate(ca.buildTemplate(subject, hosts), key.Public())
	if err != nil {
		return nil, err
	}
	return credentials.NewCredentials(ca.trust, leaf, key)
}

func (ca *CA) buildTemplate(subject credentials.Identity, hosts []string) *x509.Certificate {
	template := &x509.Certificate{
		Subject:               subject.BuildSubject(),
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           subject.Role.ListKeyUsages(),
		BasicConstraintsValid: true,
	}
	if subject.Role == credentials.RoleNode {
		hosts = slices.Concat(hosts, ca.ExtraHosts)
	}
	// A node can present its certificate from before a growth, so a client needs the new size in its own.
	if ca.Replicas != 0 && (subject.Role == credentials.RoleNode || ca.AddedOwnerCount != 0) {
		template.URIs = append(template.URIs, credentials.BuildURI(credentials.FormatReplicasURI(ca.Replicas), ""))
	}
	if ca.AddedOwnerCount != 0 {
		template.URIs = append(template.URIs, credentials.BuildURI(credentials.FormatAddedOwnersURI(ca.AddedOwnerCount), ""))
	}
	for _, host := range hosts {
		host = strings.TrimSuffix(host, ".") // X.509 has no absolute names
		switch address := net.ParseIP(host); {
		case address == nil && !slices.Contains(template.DNSNames, host):
			template.DNSNames = append(template.DNSNames, host)
		case address != nil && !slices.ContainsFunc(template.IPAddresses, address.Equal):
			template.IPAddresses = append(template.IPAddresses, address)
		}
	}
	return template
}

func listHosts(names []string, addresses []net.IP) []string {
	hosts := slices.Clone(names)
	for _, address := range addresses {
		hosts = append(hosts, address.String())
	}
	return hosts
}

// readTemplate returns the certificate in directory, and a template for the same subject and hosts.
func (ca *CA) readTemplate(directory string) (leaf, template *x509.Certificate, err error) {
	path := filepath.Join(directory, credentials.CertificateFile)
	leaf, err = credentials.ReadLeaf(path)
	if err != nil {
		return nil, nil, err
	}
	if ca.trust.CheckMember(leaf, ca.MeshURI) != nil {
		return nil, nil, fmt.Errorf("%s is not an identity that this mesh's CA issued", path)
	}
	subject, err := credentials.FromCertificate(leaf)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return leaf, ca.buildTemplate(subject, listHosts(leaf.DNSNames, leaf.IPAddresses)), nil
}

// Renew atomically replaces cert.pem in directory with a certificate for the
// same subject, hosts and key, and returns it. It does not need key.pem.
// With DefaultValidity the expiry never moves earlier, even if the clock is behind.
func (ca *CA) Renew(directory string) (*x509.Certificate, error) {
	if ca.keyErr != nil {
		return nil, ca.keyErr
	}
	leaf, template, err := ca.readTemplate(directory)
	if err != nil {
		return nil, err
	}
	template.NotAfter = leaf.NotAfter
	renewed, err := ca.signCertificate(template, leaf.PublicKey)
	if err != nil {
		return nil, err
	}
	return renewed, ca.writeLeaf(directory, renewed)
}

// writeLeaf writes ca.pem first, so that it has the issuer of cert.pem at all times.
func (ca *CA) writeLeaf(directory string, leaf *x509.Certificate) error {
	if err := WriteTrust(directory, ca.trust); err != nil {
		return err
	}
	if err := WriteCertificates(filepath.Join(directory, credentials.CertificateFile), leaf); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(directory)
}

// signCertificate makes template valid from the CA's own start. A start relative to
// the current time would lie in the future if this machine's clock is ahead.
func (ca *CA) signCertificate(template *x509.Certificate, publicKey crypto.PublicKey) (*x509.Certificate, error) {
	if ca.keyErr != nil {
		return nil, ca.keyErr
	}
	now := time.Now()
	if now.Before(ca.certificate.NotBefore) {
		return nil, fmt.Errorf("this machine's clock shows %s, but the CA is valid from %s; correct the clock",
			now.UTC().Format(time.RFC3339), ca.certificate.NotBefore.UTC().Format(time.RFC3339))
	}
	template.NotBefore = ca.certificate.NotBefore
	if expiry := now.Add(ca.validity); ca.validity != DefaultValidity || expiry.After(template.NotAfter) {
		template.NotAfter = expiry
	}
	der, err := x509.CreateCertificate(rand.Reader, template, ca.certificate, publicKey, ca.key)
	if err != nil {
		return nil, fmt.Errorf("issue certificate %q: %w", template.Subject.CommonName, err)
	}
	return x509.ParseCertificate(der)
}

func generateKey() (*ecdsa.PrivateKey, error) {
	return ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
}
