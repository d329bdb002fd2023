package keys

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

const hostConstraints = "nameConstraints=critical,permitted;DNS:localhost,permitted;IP:127.0.0.0/255.0.0.0"

// reissue replaces the certificate of the root or the issuing CA, and keeps its name and key.
func (c companyCA) reissue(name string, options ...string) {
	c.t.Helper()
	identity := []string{"-subj", "/CN=Root"}
	if name != "root" {
		identity = []string{"-subj", "/CN=" + name, "-CA", "root.pem", "-CAkey", "root.key"}
	}
	c.run(slices.Concat([]string{"req", "-x509", "-key", name + ".key", "-out", name + ".pem"}, identity, options)...)
}

// writeChain concatenates the named certificates into chain.pem, and returns its path.
func (c companyCA) writeChain(names ...string) string {
	var content []byte
	for _, name := range names {
		content = append(content, readFile(c.t, c.getPath(name+".pem"))...)
	}
	writeFile(c.t, c.getPath("chain.pem"), content)
	return c.getPath("chain.pem")
}

// stoppedMesh is a mesh directory whose nodes never start.
type stoppedMesh struct {
	t         *testing.T
	directory string
}

func newStoppedMesh(t *testing.T) stoppedMesh {
	m := stoppedMesh{t, filepath.Join(t.TempDir(), "mesh")}
	m.run(exitSuccess, "init")
	return m
}

func (m stoppedMesh) run(expectedStatus int, arguments ...string) meshtest.Output {
	m.t.Helper()
	return meshtest.RunCommand(m.t, expectedStatus, append(arguments, "--directory", m.directory)...)
}

// requestCertificates trusts the CAs at chainPath, and returns the directory of node-0.
func (m stoppedMesh) requestCertificates(chainPath string) string {
	m.run(exitSuccess, "ca", "add", "--certificate", chainPath)
	m.run(exitSuccess, "identity", "request")
	return config.GetNodeDirectory(m.directory, 0)
}

func TestMeshRunsUnderANameConstrainedCA(t *testing.T) {
	t.Parallel()
	company := newCompanyCA(t)
	company.reissue("issuing", "-addext", hostConstraints)
	company.writeChain("issuing", "root")
	mesh := company.startMesh("chain.pem")
	mesh.RunCommand(exitSuccess, "receipt", "verify", saveReceipt(t, mesh, "constrained"), "--ca", getAdminPath(mesh, "receipt-ca.pem"))

	directory := meshdirectory.GetClientDirectory(mesh.Directory)
	keyPair, err := tls.LoadX509KeyPair(filepath.Join(directory, "cert.pem"), filepath.Join(directory, "key.pem"))
	require.NoError(t, err)
	loaded := loadClientConfig(t, directory)
	require.NoError(t, requestStatus(loaded.Endpoints[0], &tls.Config{RootCAs: loaded.TLS.RootCAs, Certificates: []tls.Certificate{keyPair}}))

	other := newStoppedMesh(t)
	other.requestCertificates(company.getPath("chain.pem"))
	keyPair, err = tls.LoadX509KeyPair(company.sign("issuing", meshdirectory.GetAdminDirectory(other.directory), "copy"),
		filepath.Join(meshdirectory.GetAdminDirectory(other.directory), "key.pem"))
	require.NoError(t, err)
	if requestStatus(loaded.Endpoints[0], &tls.Config{RootCAs: loaded.TLS.RootCAs, Certificates: []tls.Certificate{keyPair}}) == nil {
		t.Error("a node served the administrator of another mesh, expected a failed handshake")
	}
}

func TestRequestsSatisfyNameConstraints(t *testing.T) {
	t.Parallel()
	company := newCompanyCA(t)
	for _, c := range []struct{ constrained, extension, expectedPrefix string }{
		{"root", hostConstraints, "urn:"}, // Clients of earlier releases work under such a root.
		{"root", "nameConstraints=critical,permitted;URI:.example.test", "qcmesh://qcmesh.example.test/"},
		{"issuing", "nameConstraints=critical,permitted;URI:pki.example.test", "qcmesh://pki.example.test/"},
		{"issuing", "nameConstraints=critical,excluded;URI:.example.test", "qcmesh://qcmesh.invalid/"},
		{"issuing", "nameConstraints=excluded;email:example.test", "qcmesh://qcmesh.invalid/"},
	} {
		company.reissue("root")
		company.reissue("issuing")
		company.reissue(c.constrained, "-addext", c.extension)
		mesh := newStoppedMesh(t)
		directory := mesh.requestCertificates(company.writeChain("issuing", "root"))
		signed := company.sign("issuing", directory, "copy")
		company.run("verify", "-purpose", "sslserver", "-CAfile", "root.pem", "-untrusted", "issuing.pem", signed)
		mesh.run(exitSuccess, "identity", "install", signed, directory)
		leaf, err := credentials.ReadLeaf(signed)
		require.NoError(t, err)
		replicas, err := credentials.GetReplicas(leaf)
		require.NoError(t, err)
		require.Equal(t, "group size", replicas, meshdirectory.DefaultReplicas)
		if actual := leaf.URIs[0].String(); !strings.HasPrefix(actual, c.expectedPrefix) {
			t.Errorf("%+v: URI is %s", c, actual)
		}
	}
}

func TestUnusableCertificatesAreRejected(t *testing.T) {
	t.Parallel()
	company, mesh := newCompanyCA(t), newStoppedMesh(t)
	directory := mesh.requestCertificates(company.writeChain("issuing", "root"))
	for extension, expected := range map[string]string{
		"keyUsage=keyAgreement": "lacks digitalSignature", "extendedKeyUsage=clientAuth,anyExtendedKeyUsage": "lacks serverAuth",
	} {
		signed := company.sign("issuing", directory, "copy", "-extfile", meshtest.WriteFile(t, "extensions", extension))
		mesh.run(exitError, "identity", "install", signed, directory).RequireText(expected)
	}
	signed := company.sign("issuing", directory, "copy")

	company.reissue("root", "-days", "60", "-addext", "nameConstraints=critical,permitted;IP:10.0.0.0/255.0.0.0")
	mesh.requestCertificates(company.writeChain("issuing", "root"))
	mesh.run(exitError, "identity", "install", signed, directory).RequireText("is not permitted by any constraint")

	configPath := meshtest.WriteFile(t, "openssl.conf", "[ca]\nbasicConstraints=CA:true\nnameConstraints=critical,permitted;dirName:name\n[name]\nO=Example\n")
	company.reissue("issuing", "-config", configPath, "-extensions", "ca")
	mesh.run(exitError, "ca", "add", "--certificate", company.getPath("issuing.pem")).RequireText("critical name constraints")
}

func TestReissuedCAReplacesAnExpiredOneInAnyOrder(t *testing.T) {
	t.Parallel()
	company, mesh := newCompanyCA(t), newStoppedMesh(t)
	directory := mesh.requestCertificates(company.writeChain("issuing", "root"))
	mesh.run(exitSuccess, "identity", "install", company.sign("issuing", directory, "copy", "-days", "90"), directory)
	company.run("req", "-new", "-key", "issuing.key", "-subj", "/CN=issuing", "-addext", "basicConstraints=CA:true", "-out", credentials.RequestFile)
	require.NoError(t, os.Rename(company.sign("root", company.directory, "copy", "-days", "-1"), company.getPath("expired.pem")))
	require.NoError(t, os.Rename(company.getPath("root.pem"), company.getPath("old-root.pem")))
	company.reissue("root", "-days", "60")
	company.reissue("issuing", "-days", "60")
	reissued, err := credentials.ReadTrust(company.getPath("issuing.pem"))
	require.NoError(t, err)
	mesh.run(exitError, "ca", "add", "--certificate", company.getPath("expired.pem")).RequireText("expired at")

	caPath := filepath.Join(directory, credentials.CAFile)
	for _, names := range [][]string{{"expired", "old-root", "issuing", "root"}, {"issuing", "expired"}, {"issuing"}} {
		writeFile(t, caPath, readFile(t, company.getPath("expired.pem")))
		running, err := credentials.LoadCredentials(directory)
		require.NoError(t, err)
		require.ErrorContains(t, running.Check().InUse, `"issuing" expired at`)
		writeFile(t, caPath, readFile(t, company.writeChain(names...)))
		running.RequireHosts() // makes the next check read the files
		require.Equal(t, "condition", running.Check(), credentials.Condition{})
		require.Equal(t, "expiry", running.NotAfter().Format(time.RFC3339), reissued.Certificates[0].NotAfter.Format(time.RFC3339))
		presented, err := running.ClientConfig().GetClientCertificate(nil)
		require.NoError(t, err)
		require.Equal(t, "presented issuers", presented.Certificate[1:], [][]byte{reissued.Certificates[0].Raw})

		mesh.run(exitSuccess, "ca", "add", "--certificate", company.getPath("chain.pem"))
		added, err := credentials.ReadTrust(caPath)
		require.NoError(t, err)
		require.Equal(t, "newest CA", added.Certificates[0].Raw, reissued.Certificates[0].Raw)
	}
}

func TestNodeKeepsItsCertificateIfTheRenewalLacksAUsage(t *testing.T) {
	t.Parallel()
	company, mesh := newCompanyCA(t), newStoppedMesh(t)
	directory := mesh.requestCertificates(company.writeChain("issuing", "root"))
	running, err := credentials.LoadCredentials(directory)
	require.NoError(t, err)
	expected := running.GetLeaf().Raw
	for granted, missing := range map[string]string{"serverAuth": "clientAuth", "clientAuth": "serverAuth"} {
		signed := company.sign("issuing", directory, "copy", "-extfile", meshtest.WriteFile(t, "extensions", "extendedKeyUsage="+granted))
		writeFile(t, filepath.Join(directory, credentials.CertificateFile), readFile(t, signed))
		running.RequireHosts() // makes the next check read the files
		require.ErrorContains(t, running.Check().Files, "not valid for "+missing)
		require.Equal(t, "certificate in use", running.GetLeaf().Raw, expected)
	}
}

func TestExternalCASignsUntilAnAddedCAIsActivated(t *testing.T) {
	t.Parallel()
	mesh := newCompanyCA(t).startMesh("issuing.pem")
	mesh.RunCommand(exitSuccess, "ca", "add")
	mesh.RunCommand(exitSuccess, "identity", "issue", "bank-7", "--output", t.TempDir()).RequireText("request.pem")
	mesh.RunCommand(exitSuccess, "identity", "revoke", "bank-7")
}

func TestRequestIsRepeatableBeforeTheFirstCertificate(t *testing.T) {
	t.Parallel()
	company, mesh, other := newCompanyCA(t), newStoppedMesh(t), newStoppedMesh(t)
	directory := mesh.requestCertificates(company.writeChain("issuing", "root"))
	other.requestCertificates(company.getPath("chain.pem"))
	require.NoError(t, os.Remove(filepath.Join(directory, credentials.CertificateFile))) // as `topology add` leaves it
	other.run(exitError, "identity", "request", directory).RequireText("is for the mesh")
	mesh.run(exitSuccess, "identity", "request", directory)
	mesh.run(exitSuccess, "identity", "install", company.sign("issuing", directory, "copy"), directory)
	leaf, err := credentials.ReadLeaf(filepath.Join(directory, credentials.CertificateFile))
	require.NoError(t, err)
	require.NoError(t, leaf.VerifyHostname("127.0.0.1"))
}
