package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// reloadInterval is how long a reload's result is reused while cert.pem is unchanged.
// The result can still change, with key.pem, ca.pem or the time.
const reloadInterval = time.Second

// reload is the result of one reading of a directory's files.
type reload struct {
	time time.Time
	file fs.FileInfo // of cert.pem or the RevokedNodesFile, from before the reading; nil if it was missing
	err  error
}

// isOutdated reports whether the files must be read again. file is the current state of r.file.
func (r reload) isOutdated(file fs.FileInfo) bool {
	return time.Since(r.time) >= reloadInterval || !isSameVersion(file, r.file)
}

// Condition reports what is wrong with credentials. Both errors are nil if nothing is.
type Condition struct {
	// InUse says why other processes reject the certificate that handshakes present.
	InUse error
	// Files says why the files on disk were not adopted. A restart would load them.
	Files error
}

// RequireHosts declares the hosts at which others dial this identity. A certificate
// is usable only if it is valid for all of them.
func (c *Credentials) RequireHosts(hosts ...string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.requiredHosts, c.lastReload = hosts, reload{}
}

// RequireMesh declares the URI that certificates from an external CA must have.
func (c *Credentials) RequireMesh(meshURI string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.requiredMeshURI, c.lastReload = meshURI, reload{}
}

// Check adopts the files on disk if they are usable, and reports the credentials' condition.
func (c *Credentials) Check() Condition {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reloadIfDue()
	return Condition{InUse: c.checkLeaf(c.GetTrust(), c.keyPair.Load().Leaf), Files: c.lastReload.err}
}

// getKeyPair returns the newest usable key pair.
func (c *Credentials) getKeyPair() *tls.Certificate {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reloadIfDue()
	return c.keyPair.Load()
}

func (c *Credentials) reloadIfDue() {
	if c.directory == "" {
		return
	}
	// If the file is missing, adoptFiles reports that.
	file, _ := os.Stat(filepath.Join(c.directory, CertificateFile))
	if c.lastReload.isOutdated(file) {
		c.lastReload = reload{time: time.Now(), file: file, err: c.adoptFiles()}
	}
}

func isSameVersion(a, b fs.FileInfo) bool {
	return os.SameFile(a, b) && a.ModTime().Equal(b.ModTime()) && a.Size() == b.Size()
}

// adoptFiles leaves the previous key pair in use if it returns an error.
func (c *Credentials) adoptFiles() error {
	trust, keyPair, err := readFiles(c.directory)
	if err != nil {
		return err
	}
	// A node reads its files each second, so it sees every step of a rotation. A client may not.
	previous := c.GetTrust()
	if c.identity.Role == RoleNode && !slices.ContainsFunc(trust.Certificates, previous.ContainsCA) {
		return fmt.Errorf("%s: the CA is %q, expected %q among its certificates", filepath.Join(c.directory, CAFile),
			trust.Certificates[0].Subject.CommonName, previous.Certificates[0].Subject.CommonName)
	}
	if err := c.checkLeaf(trust, keyPair.Leaf); err != nil {
		return fmt.Errorf("%s: %w", filepath.Join(c.directory, CertificateFile), err)
	}
	if trust.MeshURI != previous.MeshURI || !slices.EqualFunc(trust.Certificates, previous.Certificates, (*x509.Certificate).Equal) {
		c.trust.Store(trust)
	}
	c.keyPair.Store(keyPair)
	return nil
}

// checkLeaf makes the checks that the other end of a handshake would make now.
// The caller has verified that a CA of trust signed leaf.
func (c *Credentials) checkLeaf(trust *Trust, leaf *x509.Certificate) error {
	if actual := GetMeshURI(leaf); actual != "" && c.requiredMeshURI != "" && actual != c.requiredMeshURI {
		return fmt.Errorf("the certificate is for %s, expected %s", actual, c.requiredMeshURI)
	}
	subject, err := FromCertificate(leaf)
	if err != nil {
		return err
	}
	if subject != c.identity {
		return fmt.Errorf("the certificate is for %q, expected %q", subject.Name, c.identity.Name)
	}
	now := time.Now()
	for _, certificate := range trust.listWithIssuer(leaf) {
		// The messages omit the current time, so that an unchanged fault has an unchanged text.
		name := certificate.Subject.CommonName
		if now.Before(certificate.NotBefore) {
			return fmt.Errorf("by this machine's clock, the certificate of %q is not valid until %s", name, formatTime(certificate.NotBefore))
		} else if now.After(certificate.NotAfter) {
			return fmt.Errorf("by this machine's clock, the certificate of %q expired at %s", name, formatTime(certificate.NotAfter))
		}
	}
	for _, host := range c.requiredHosts {
		if err := leaf.VerifyHostname(host); err != nil {
			return err
		}
	}
	for _, usage := range subject.Role.ListKeyUsages() {
		if _, err := leaf.Verify(x509.VerifyOptions{Roots: trust.Pool, CurrentTime: now, KeyUsages: []x509.ExtKeyUsage{usage}}); err != nil {
			return fmt.Errorf("the certificate of %q is not valid for %s: %w", subject.Name, usage, err)
		}
	}
	return nil
}

func formatTime(t time.Time) string { return t.UTC().Format(time.RFC3339) }
