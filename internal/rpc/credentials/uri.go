package credentials

import (
	"crypto/x509"
	"net/url"
	"strings"
)

// A certificate states a fact about its mesh as the subject alternative name urn:qcmesh:NAME:VALUE.
// Go rejects a URI without a host under any name constraint, and other libraries under one for URIs.
// A constrained CA's certificate therefore has qcmesh://HOST/NAME/VALUE, whose host means nothing.
// That path has no colon, because OpenSSL 3.0 takes one for the end of the host.
const (
	urnPrefix       = "urn:qcmesh:"
	hostedURIScheme = "qcmesh"
)

// BuildURI returns the subject alternative name that states urn. host may be empty.
func BuildURI(urn, host string) *url.URL {
	if host != "" {
		return &url.URL{Scheme: hostedURIScheme, Host: host, Path: "/" + strings.ReplaceAll(strings.TrimPrefix(urn, urnPrefix), ":", "/")}
	}
	scheme, opaque, _ := strings.Cut(urn, ":")
	return &url.URL{Scheme: scheme, Opaque: opaque}
}

// findURN returns the first URN with prefix that leaf states, or "".
func findURN(leaf *x509.Certificate, prefix string) string {
	for _, uri := range leaf.URIs {
		urn := uri.String()
		if uri.Scheme == hostedURIScheme {
			urn = urnPrefix + strings.ReplaceAll(strings.TrimPrefix(uri.Path, "/"), "/", ":")
		}
		if strings.HasPrefix(urn, prefix) {
			return urn
		}
	}
	return ""
}
