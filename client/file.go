package client

import (
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
)

// ParseCertificate parses the JSON of a certificate, as `qcmesh sign` writes it, or of a Verify
// request that has one. content is UTF-8, or UTF-16 with a byte order mark. An error names the
// line and the field. It verifies no signature.
func ParseCertificate(content []byte) (*certificate.Certificate, error) {
	return apiconvert.ParseCertificate("certificate", content)
}

// ReadCertificate is ParseCertificate for the file at path, or for standard input if path is "-".
func ReadCertificate(path string) (*certificate.Certificate, error) {
	return apiconvert.ReadCertificate(path)
}
