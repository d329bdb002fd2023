package credentials

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/textfile"
)

const (
	// OwnCAPrefix starts the common name of a CA that qcmesh created. Such a CA serves one mesh.
	OwnCAPrefix = "qcmesh CA "
	// meshURIPrefix starts the URI by which any other CA, which may also serve unrelated
	// systems, states that a certificate is for one mesh.
	meshURIPrefix = urnPrefix + "mesh:"
	// RevocationNotice is a line of a CA file that was written after a node's key was revoked.
	RevocationNotice = "# Receipt checks require " + RevokedNodesFile
)

// Trust is the immutable content of a ca.pem: the CAs that may issue identities, newest first.
type Trust struct {
	Certificates []*x509.Certificate
	Pool         *x509.CertPool
	// MeshURI, unless it is empty, says which of an external CA's meshes is trusted. The file has it as a line of text.
	MeshURI string
	// HasRevocationNotice is set if the file has the RevocationNotice.
	HasRevocationNotice bool
}

// NewTrust returns the trust in certificates, without duplicates.
func NewTrust(certificates ...*x509.Certificate) *Trust {
	trust := &Trust{Pool: x509.NewCertPool()}
	for _, certificate := range certificates {
		if !trust.Contains(certificate) {
			trust.Certificates = append(trust.Certificates, certificate)
			trust.Pool.AddCert(certificate)
		}
	}
	return trust
}

// ReadTrust reads a PEM file with the certificates of one or more CAs.
func ReadTrust(path string) (*Trust, error) {
	content, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	certificates, err := parseAllPEM(path, content, certificateBlockType, x509.ParseCertificate)
	if err != nil {
		return nil, err
	}
	for _, certificate := range certificates {
		if !certificate.IsCA {
			return nil, fmt.Errorf("%s: the certificate of %q is not a CA's; expected a copy of the mesh's %s", path, certificate.Subject.CommonName, CAFile)
		}
	}
	trust := NewTrust(certificates...)
	trust.HasRevocationNotice = bytes.Contains(content, []byte(RevocationNotice))
	trust.MeshURI, err = parseMeshURI(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return trust, nil
}

// checkNameBytes fails unless the names of the CAs fit in a server's TLS CertificateRequest.
func (t *Trust) checkNameBytes() error {
	const maxNameBytes, lengthPrefixBytes = 63 << 10, 2
	var nameBytes int
	for _, certificate := range t.Certificates {
		nameBytes += lengthPrefixBytes + len(certificate.RawSubject)
	}
	if nameBytes > maxNameBytes {
		return fmt.Errorf("the names of its %d CAs have %d bytes, and a TLS handshake allows %d; keep only the mesh's CAs", len(t.Certificates), nameBytes, maxNameBytes)
	}
	return nil
}

// Contains reports whether certificate is one of the CAs.
func (t *Trust) Contains(certificate *x509.Certificate) bool {
	return slices.ContainsFunc(t.Certificates, certificate.Equal)
}

// ContainsCA reports whether certificate, or a reissue of it, is one of the CAs.
func (t *Trust) ContainsCA(certificate *x509.Certificate) bool {
	return slices.ContainsFunc(t.Certificates, func(candidate *x509.Certificate) bool { return isSameCA(candidate, certificate) })
}

// isSameCA reports whether a and b have one name and one key, and so verify the same certificates.
func isSameCA(a, b *x509.Certificate) bool {
	return bytes.Equal(a.RawSubject, b.RawSubject) && bytes.Equal(a.RawSubjectPublicKeyInfo, b.RawSubjectPublicKeyInfo)
}

// ListIssuers returns the CA that signed certificate, and then that CA's own issuers.
func (t *Trust) ListIssuers(certificate *x509.Certificate) []*x509.Certificate {
	chain := []*x509.Certificate{certificate}
	for {
		last := chain[len(chain)-1]
		issuer := t.SelectCurrent(func(candidate *x509.Certificate) bool {
			return bytes.Equal(last.RawIssuer, candidate.RawSubject) &&
				!slices.ContainsFunc(chain, func(listed *x509.Certificate) bool { return isSameCA(listed, candidate) }) &&
				last.CheckSignatureFrom(candidate) == nil
		})
		if issuer == nil {
			return chain[1:]
		}
		chain = append(chain, issuer)
	}
}

// SelectCurrent chooses among the reissues of a CA, which isMatch selects, whatever their order in the
// file. It prefers one that is valid now, and then the latest expiry. It returns nil if none matches.
func (t *Trust) SelectCurrent(isMatch func(*x509.Certificate) bool) (selected *x509.Certificate) {
	now := time.Now()
	isValid := func(c *x509.Certificate) bool { return !now.Before(c.NotBefore) && !now.After(c.NotAfter) }
	for _, candidate := range t.Certificates {
		isBetter := selected == nil || isValid(candidate) && !isValid(selected) ||
			isValid(candidate) == isValid(selected) && candidate.NotAfter.After(selected.NotAfter)
		if isBetter && isMatch(candidate) {
			selected = candidate
		}
	}
	return selected
}

// listWithIssuer returns leaf and, if it is one of the CAs, the direct issuer. A handshake
// requires both to be valid, and ignores that CA's own issuers.
func (t *Trust) listWithIssuer(leaf *x509.Certificate) []*x509.Certificate {
	chain := append([]*x509.Certificate{leaf}, t.ListIssuers(leaf)...)
	return chain[:min(len(chain), 2)]
}

// CheckMember is CheckChains for a certificate whose signature is unverified. It ignores the time.
func (t *Trust) CheckMember(leaf *x509.Certificate, meshURI string) error {
	issuers := t.ListIssuers(leaf)
	if len(issuers) == 0 {
		return fmt.Errorf("the certificate of %q was not issued by the CA in %s", leaf.Subject.CommonName, CAFile)
	}
	return CheckChains([][]*x509.Certificate{{leaf, issuers[0]}}, meshURI)
}

// CheckChains returns nil if the verified chains of one certificate show that it is for the
// mesh with meshURI or, if that is empty, for some mesh. A trusted CA must have signed it directly,
// because a company's root also has intermediates for other purposes.
func CheckChains(chains [][]*x509.Certificate, meshURI string) error {
	index := slices.IndexFunc(chains, func(chain []*x509.Certificate) bool { return len(chain) == 2 })
	if index < 0 {
		return errors.New("the certificate's direct issuer is not in " + CAFile)
	}
	leaf, issuer := chains[index][0], chains[index][1]
	switch actual := GetMeshURI(leaf); {
	case IsOwnCA(issuer):
	case actual == "":
		return fmt.Errorf("the certificate of %q lacks the subject alternative name %s..., so it is not for a mesh", leaf.Subject.CommonName, meshURIPrefix)
	default:
		return CheckMeshURI(leaf, meshURI)
	}
	return nil
}

// CheckMeshURI returns an error if leaf names a mesh, and meshURI names another.
func CheckMeshURI(leaf *x509.Certificate, meshURI string) error {
	if actual := GetMeshURI(leaf); actual != "" && meshURI != "" && actual != meshURI {
		return fmt.Errorf("the certificate of %q is for %s, expected %s", leaf.Subject.CommonName, actual, meshURI)
	}
	return nil
}

// IsOwnCA reports whether qcmesh created the trusted CA with that certificate.
func IsOwnCA(certificate *x509.Certificate) bool {
	return strings.HasPrefix(certificate.Subject.CommonName, OwnCAPrefix) && isSelfIssued(certificate)
}

func isSelfIssued(certificate *x509.Certificate) bool {
	return bytes.Equal(certificate.RawIssuer, certificate.RawSubject)
}

// FormatMeshURI returns the URI of the mesh with that genesis hash.
func FormatMeshURI(genesisHash [32]byte) string {
	return fmt.Sprintf("%s%x", meshURIPrefix, genesisHash)
}

// GetMeshURI returns the mesh URI in leaf, or "".
func GetMeshURI(leaf *x509.Certificate) string { return findURN(leaf, meshURIPrefix) }
