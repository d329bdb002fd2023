package ca

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"path/filepath"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

const requestBlockType = "CERTIFICATE REQUEST"

// The object identifiers are those of RFC 5280, sections 4.2.1.3 and 4.2.1.12.
var (
	// digitalSignatureUsage is a key usage, a BIT STRING, with only bit 0.
	digitalSignatureUsage = pkix.Extension{Id: asn1.ObjectIdentifier{2, 5, 29, 15}, Critical: true, Value: []byte{0x03, 2, 7, 0x80}}

	extendedKeyUsageOID = asn1.ObjectIdentifier{2, 5, 29, 37}
	usageOIDs           = map[x509.ExtKeyUsage]asn1.ObjectIdentifier{
		x509.ExtKeyUsageServerAuth: {1, 3, 6, 1, 5, 5, 7, 3, 1},
		x509.ExtKeyUsageClientAuth: {1, 3, 6, 1, 5, 5, 7, 3, 2},
	}
)

// Request writes request.pem for the identity and key in directory, and returns the identity's name.
func (ca *CA) Request(directory string) (name string, err error) {
	_, template, err := ca.readTemplate(directory)
	if errors.Is(err, fs.ErrNotExist) {
		template, err = ca.readRequestedTemplate(directory, err)
	}
	if err != nil {
		return "", err
	}
	key, err := credentials.ReadPrivateKey[*ecdsa.PrivateKey](filepath.Join(directory, credentials.KeyFile))
	if err != nil {
		return "", err
	}
	if err := ca.writeRequest(directory, template, key); err != nil {
		return "", err
	}
	return template.Subject.CommonName, atomicfile.SyncDirectory(directory)
}

// readRequestedTemplate is readTemplate for an identity that awaits its first certificate. It returns
// missingCertificate if there is no request either.
func (ca *CA) readRequestedTemplate(directory string, missingCertificate error) (*x509.Certificate, error) {
	path := filepath.Join(directory, credentials.RequestFile)
	request, err := credentials.ReadPEM(path, requestBlockType, x509.ParseCertificateRequest)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, missingCertificate
	} else if err != nil {
		return nil, err
	}
	requested := &x509.Certificate{Subject: request.Subject, URIs: request.URIs}
	if actual := credentials.GetMeshURI(requested); actual != ca.MeshURI {
		return nil, fmt.Errorf("%s is for the mesh %q, expected %q", path, actual, ca.MeshURI)
	}
	subject, err := credentials.FromCertificate(requested)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return ca.buildTemplate(subject, listHosts(request.DNSNames, request.IPAddresses)), nil
}

func (ca *CA) writeRequest(directory string, template *x509.Certificate, key *ecdsa.PrivateKey) error {
	var usages []asn1.ObjectIdentifier
	for _, usage := range template.ExtKeyUsage {
		usages = append(usages, usageOIDs[usage])
	}
	encodedUsages, err := asn1.Marshal(usages)
	if err != nil {
		return err
	}
	var uris []*url.URL
	for _, urn := range append(template.URIs, credentials.BuildURI(ca.MeshURI, "")) {
		uris = append(uris, credentials.BuildURI(urn.String(), chooseURIHost(ca.GetNewestTrust().Certificates)))
	}
	der, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{
		Subject: template.Subject, DNSNames: template.DNSNames, IPAddresses: template.IPAddresses, URIs: uris,
		ExtraExtensions: []pkix.Extension{digitalSignatureUsage, {Id: extendedKeyUsageOID, Value: encodedUsages}},
	}, key)
	if err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(directory, credentials.RequestFile), pem.EncodeToMemory(&pem.Block{Type: requestBlockType, Bytes: der}), 0o644)
}

// Install makes the certificate at path the cert.pem of directory, if it is
// valid now and grants exactly the identity of that directory's request.pem.
func (ca *CA) Install(path, directory string) (*x509.Certificate, error) {
	request, err := credentials.ReadPEM(filepath.Join(directory, credentials.RequestFile), requestBlockType, x509.ParseCertificateRequest)
	if err != nil {
		return nil, err
	}
	leaf, err := credentials.ReadLeaf(path)
	if err != nil {
		return nil, err
	}
	if err := ca.checkGranted(request, leaf); err != nil {
		return nil, fmt.Errorf("%s does not suit %s: %w", path, directory, err)
	}
	return leaf, ca.writeLeaf(directory, leaf)
}

func (ca *CA) checkGranted(request *x509.CertificateRequest, leaf *x509.Certificate) error {
	if !slices.Equal(leaf.RawSubjectPublicKeyInfo, request.RawSubjectPublicKeyInfo) {
		return fmt.Errorf("it is for %q, and has another public key than %s", leaf.Subject.CommonName, credentials.RequestFile)
	}
	expected, err := credentials.FromCertificate(&x509.Certificate{Subject: request.Subject})
	if err != nil {
		return err
	}
	if actual, err := credentials.FromCertificate(leaf); err != nil || actual != expected {
		return fmt.Errorf("its subject is %q, expected the CN, OU and serialNumber of %q", leaf.Subject, request.Subject)
	}
	for _, uri := range request.URIs {
		if !slices.ContainsFunc(leaf.URIs, func(granted *url.URL) bool { return granted.String() == uri.String() }) {
			return fmt.Errorf("it lacks the subject alternative name %s; the CA must copy those of the request", uri)
		}
	}
	for _, host := range listHosts(request.DNSNames, request.IPAddresses) {
		if err := leaf.VerifyHostname(host); err != nil {
			return err
		}
	}
	if err := ca.trust.CheckMember(leaf, ca.MeshURI); err != nil {
		return fmt.Errorf("%w; `qcmesh ca add --certificate` must name its direct issuer, %q", err, leaf.Issuer.CommonName)
	}
	for _, usage := range ca.buildTemplate(expected, nil).ExtKeyUsage {
		if err := checkUsable(ca.trust, leaf, usage); err != nil {
			return err
		}
	}
	return nil
}
