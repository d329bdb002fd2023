package ca

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// saveNode returns the directory of a new node-0 of ca.
func saveNode(t *testing.T, ca *CA) string {
	directory := t.TempDir()
	require.NoError(t, ca.Issue(directory, credentials.FromName("node-0"), testHost))
	return directory
}

func TestUnusableCertificateIsReportedAndNotAdopted(t *testing.T) {
	ca, otherCA := requireValue(New()), requireValue(New())
	for expected, modify := range map[string]func(template *x509.Certificate, issuer **CA){
		"is not valid until":             func(c *x509.Certificate, _ **CA) { c.NotBefore = time.Now().Add(time.Hour) },
		"expired at":                     func(c *x509.Certificate, _ **CA) { c.NotAfter = time.Now().Add(-time.Hour) },
		"was not issued by the CA":       func(_ *x509.Certificate, issuer **CA) { *issuer = otherCA },
		`is for "node-1"`:                func(c *x509.Certificate, _ **CA) { c.RawSubject, c.Subject.CommonName = nil, "node-1" },
		testHost:                         func(c *x509.Certificate, _ **CA) { c.IPAddresses = nil },
		"does not match the private key": func(c *x509.Certificate, _ **CA) { c.PublicKey = requireValue(generateKey()).Public() },
	} {
		t.Run(expected, func(t *testing.T) {
			directory := saveNode(t, ca)
			tlsCredentials := requireValue(credentials.LoadCredentials(directory))
			tlsCredentials.RequireHosts(testHost)
			original, path := tlsCredentials.GetLeaf(), filepath.Join(directory, credentials.CertificateFile)
			template, issuer := *original, ca
			modify(&template, &issuer)
			der := requireValue(x509.CreateCertificate(rand.Reader, &template, issuer.certificate, template.PublicKey, issuer.key))
			require.NoError(t, WriteCertificates(path, &x509.Certificate{Raw: der}))

			condition := tlsCredentials.Check()
			require.ErrorContains(t, condition.Files, expected)
			if condition.InUse != nil || !tlsCredentials.GetLeaf().Equal(original) {
				t.Fatalf("the unusable certificate was adopted: %+v", condition)
			}
			require.NoError(t, WriteCertificates(path, original))
			require.NoError(t, tlsCredentials.Check().Files)
		})
	}
}

func TestExpiredCertificateInUseIsReported(t *testing.T) {
	directory := saveNode(t, requireValue(New()).WithValidity(-time.Minute))
	require.ErrorContains(t, requireValue(credentials.LoadCredentials(directory)).Check().InUse, "expired at")
}

func TestCredentialsExpireWithTheirCA(t *testing.T) {
	ca := requireValue(New())
	if actual, expected := issueCredentials(ca.WithValidity(2*caValidity), "node-0").NotAfter(), ca.certificate.NotAfter; !actual.Equal(expected) {
		t.Errorf("NotAfter is %v, expected %v", actual, expected)
	}
}

func TestRenewalNeverNarrowsTheValidityPeriod(t *testing.T) {
	ca := requireValue(New())
	// To a machine whose clock is a year behind, the certificate lasts two more years.
	directory := saveNode(t, ca.WithValidity(2*DefaultValidity))
	// To a machine whose clock is a year ahead, the CA is a year old.
	ca.certificate.NotBefore = ca.certificate.NotBefore.Add(-DefaultValidity)
	original := requireValue(credentials.ReadLeaf(filepath.Join(directory, credentials.CertificateFile)))
	renewed := requireValue(ca.Renew(directory))
	if !renewed.NotBefore.Equal(ca.certificate.NotBefore) || !renewed.NotAfter.Equal(original.NotAfter) {
		t.Errorf("validity is %v to %v, expected %v to %v", renewed.NotBefore, renewed.NotAfter, ca.certificate.NotBefore, original.NotAfter)
	}
	ca.certificate.NotBefore = time.Now().Add(time.Hour)
	_, err := ca.Renew(directory)
	require.ErrorContains(t, err, "correct the clock")
}

func TestEveryPEMFileIsReadAlike(t *testing.T) {
	ca := requireValue(New())
	source, other := saveNode(t, ca), saveNode(t, requireValue(New()))
	readText := func(directory, name string) string {
		return string(requireValue(os.ReadFile(filepath.Join(directory, name))))
	}
	loadWith := func(name, content string) error {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS(source)))
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
		_, err := credentials.LoadCredentials(directory)
		return err
	}
	const unrelated = "-----BEGIN EC PARAMETERS-----\nAAAA\n-----END EC PARAMETERS-----"
	for _, name := range []string{credentials.CAFile, credentials.CertificateFile, credentials.KeyFile} {
		clean := readText(source, name)
		for _, content := range []string{
			"\uFEFF" + clean, strings.ReplaceAll(clean, "\n", "\r\n"), strings.ReplaceAll("\n"+clean, "\n", "\n  "),
			"Bag Attributes\n" + clean, unrelated + clean, unrelated + "\uFEFF" + clean, clean + clean,
		} {
			require.NoError(t, loadWith(name, content))
		}
		if err := loadWith(name, clean+readText(other, name)); name == credentials.CAFile {
			require.NoError(t, err) // as during a rotation
		} else {
			require.ErrorContains(t, err, "found 2")
		}
		require.ErrorContains(t, loadWith(name, clean[:100]+"\n"+clean), "block 1 is truncated")
		require.ErrorContains(t, loadWith(name, unrelated), `found ["EC PARAMETERS"]`)
	}
	bundle := readText(source, credentials.CAFile) + readText(source, credentials.CertificateFile) + readText(source, credentials.KeyFile)
	require.NoError(t, loadWith(credentials.CertificateFile, bundle))
	require.NoError(t, loadWith(credentials.KeyFile, bundle))
	sec1 := requireValue(x509.MarshalECPrivateKey(requireValue(credentials.ReadPrivateKey[*ecdsa.PrivateKey](filepath.Join(source, credentials.KeyFile)))))
	require.NoError(t, loadWith(credentials.KeyFile, string(pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: sec1}))))
}
