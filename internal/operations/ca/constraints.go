package ca

import (
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// defaultURIHost is in a domain that RFC 2606 reserves, so it names no real system.
const defaultURIHost = "qcmesh.invalid"

// chooseURIHost returns the host for the URIs in a request to chain[0], whose issuers follow it. It is
// empty if plain URNs are valid, because clients of earlier releases read only those.
func chooseURIHost(chain []*x509.Certificate) string {
	for _, issuer := range chain {
		if len(issuer.PermittedURIDomains) == 0 {
			continue
		}
		// A leading period permits only subdomains; see RFC 5280, section 4.2.1.10.
		domain := issuer.PermittedURIDomains[0]
		if strings.HasPrefix(domain, ".") {
			return "qcmesh" + domain
		}
		return domain
	}
	excludesURIs := slices.ContainsFunc(chain, func(issuer *x509.Certificate) bool { return len(issuer.ExcludedURIDomains) > 0 })
	// Go stops at the first trusted CA, so only the direct issuer's other constraints matter.
	c := chain[0]
	if excludesURIs || len(c.PermittedDNSDomains)+len(c.ExcludedDNSDomains)+len(c.PermittedIPRanges)+len(c.ExcludedIPRanges)+
		len(c.PermittedEmailAddresses)+len(c.ExcludedEmailAddresses) > 0 {
		return defaultURIHost
	}
	return ""
}

// checkIssuingCA fails if no certificate from issuer could be used.
func checkIssuingCA(issuer *x509.Certificate) error {
	switch name := issuer.Subject.CommonName; {
	case credentials.IsOwnCA(issuer):
		return fmt.Errorf("qcmesh created the CA %q, expected an external one", name)
	case time.Now().After(issuer.NotAfter):
		return fmt.Errorf("the certificate of the CA %q expired at %s", name, issuer.NotAfter.Format(time.RFC3339))
	case len(issuer.UnhandledCriticalExtensions) > 0:
		return fmt.Errorf("the CA %q has the critical extensions %v, which Go's TLS library rejects; critical name constraints (2.5.29.30) may cover "+
			"only DNS names, IP addresses, URIs and email addresses. Use an issuing CA below it", name, issuer.UnhandledCriticalExtensions)
	}
	return nil
}

// checkUsable requires that OpenSSL and Java accept leaf for usage, and not only Go. They also
// check the key usage, and the constraints of the CAs above the direct issuer.
func checkUsable(trust *credentials.Trust, leaf *x509.Certificate, usage x509.ExtKeyUsage) error {
	if leaf.KeyUsage != 0 && leaf.KeyUsage&x509.KeyUsageDigitalSignature == 0 {
		return errors.New("its key usage lacks digitalSignature, which TLS 1.3 requires")
	}
	if usage == x509.ExtKeyUsageServerAuth && len(leaf.ExtKeyUsage) > 0 && !slices.Contains(leaf.ExtKeyUsage, usage) {
		return errors.New("its extended key usage lacks serverAuth, which a node requires")
	}
	options := x509.VerifyOptions{Roots: trust.Pool, KeyUsages: []x509.ExtKeyUsage{usage}}
	if _, err := leaf.Verify(options); err != nil {
		return err
	}
	issuers, withoutURNs := trust.ListIssuers(leaf), *leaf
	withoutURNs.URIs = slices.DeleteFunc(slices.Clone(leaf.URIs), func(uri *url.URL) bool { return uri.Host == "" })
	options.Roots, options.Intermediates = credentials.NewTrust(issuers[len(issuers)-1]).Pool, trust.Pool
	// Any other error is Go's alone, such as one for a root's constraint on directory names.
	_, err := withoutURNs.Verify(options)
	if invalid, isInvalid := errors.AsType[x509.CertificateInvalidError](err); isInvalid &&
		(invalid.Reason == x509.CANotAuthorizedForThisName || invalid.Reason == x509.IncompatibleUsage) {
		return err
	}
	return nil
}
