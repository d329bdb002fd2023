package keys

import (
	"crypto/tls"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/keys"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	"github.com/wilhaven/qcmesh/receipt"
)

const balancerHost = "mesh.example.test"

func loadClientConfig(t *testing.T, directory string) client.Config {
	t.Helper()
	config, err := client.LoadConfig(directory)
	meshtest.RequireNoError(t, err)
	return config
}

// saveReceipt returns the path of a receipt in a new committee.
func saveReceipt(t *testing.T, mesh *meshtest.Mesh, committee string) string {
	t.Helper()
	verifier, _ := mesh.OpenClient()
	result, err := verifier.VerifyWithReceipt(meshtest.NewContext(t), meshtest.SignFirst(mesh.RegisterCommittee(committee), 1))
	meshtest.RequireNoError(t, err)
	content, err := receipt.Marshal(result.Receipt)
	meshtest.RequireNoError(t, err)
	return meshtest.WriteFile(t, "receipt.json", string(content))
}

// requestStatus returns nil if the verifier at endpoint answers a request over a new connection.
func requestStatus(endpoint string, config *tls.Config) error {
	conn, err := tls.Dial("tcp", endpoint, config)
	if err != nil {
		return err
	}
	defer conn.Close()
	_, _ = io.WriteString(conn, "POST /qcmesh.v1.VerifierService/GetStatus HTTP/1.0\r\nContent-Type: application/json\r\nContent-Length: 2\r\n\r\n{}")
	response, err := io.ReadAll(conn)
	if strings.Contains(string(response), "nodeId") {
		return nil
	}
	return errors.Join(err, errors.New("the response has no status: "+string(response)))
}

func requireBalancerHost(t *testing.T, mesh *meshtest.Mesh, node topology.NodeID) {
	t.Helper()
	config := loadClientConfig(t, meshdirectory.GetClientDirectory(mesh.Directory))
	config.TLS.ServerName = balancerHost
	meshtest.RequireNoError(t, requestStatus(config.Endpoints[node], config.TLS))
}

func TestLostCAKeyIsReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	mesh, oldClientDirectory := meshtest.StartMesh(t, 10), t.TempDir()
	running, oldReceipt := startLoad(t, mesh), saveReceipt(t, mesh, "old-ca")
	equivocating := mesh.RegisterCommittee("equivocating")
	mesh.RequireReason(meshtest.SignFirst(equivocating, 1), certificate.ReasonQuorumMet)
	mesh.RequireConflictRefused(equivocating, 1)
	mesh.RunCommand(exitSuccess, "identity", "issue", "not-renewed", "--output", oldClientDirectory)
	oldConfig := loadClientConfig(t, oldClientDirectory)
	var oldConnections []*tls.Conn
	for _, protocol := range []string{clientwire.VoteProtocol, "http/1.1"} {
		config := oldConfig.TLS.Clone()
		config.NextProtos = []string{protocol}
		conn, err := tls.Dial("tcp", oldConfig.Endpoints[0], config)
		meshtest.RequireNoError(t, err)
		defer conn.Close()
		oldConnections = append(oldConnections, conn)
	}

	meshtest.RequireNoError(t, os.Remove(getAdminPath(mesh, "ca-key.pem")))
	mesh.RunCommand(exitError, "identity", "renew").RequireText("qcmesh ca add")
	mesh.RunCommand(exitError, "ca", "activate").RequireText("qcmesh ca add")
	remotePath := filepath.Join(config.GetNodeDirectory(mesh.Directory, 9), "ca.pem")
	oldTrust := readFile(t, remotePath)
	mesh.RunCommand(exitSuccess, "ca", "add")
	meshtest.RequireNoError(t, os.WriteFile(remotePath, oldTrust, 0o600)) // as on a host that the file has not reached
	mesh.KillNodes(9)
	mesh.StartNodes(9)
	mesh.RequireTimeoutText("every node must run with the new ca.pem", "ca", "activate", "--timeout", "1s")
	mesh.RunCommand(exitSuccess, "ca", "add")
	mesh.RunCommand(exitSuccess, "ca", "activate")
	mesh.RunCommand(exitSuccess, "ca", "activate")
	mesh.RunCommand(exitError, "ca", "retire").RequireText("still has a certificate from")
	mesh.RunCommand(exitError, "identity", "renew", "--extra-host", balancerHost+":443").RequireText("without a port")
	mesh.RunCommand(exitSuccess, "identity", "renew", "--extra-host", balancerHost)
	running.waitForProgress()
	mesh.RunCommand(exitSuccess, "ca", "retire", "--yes").RequireText(`["not-renewed"]`)

	for _, conn := range oldConnections {
		meshtest.RequireNoError(t, conn.SetReadDeadline(time.Now().Add(meshtest.Timeout)))
		if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("a connection of the retired CA is still open")
		}
	}
	oldConfig.TLS.RootCAs = loadClientConfig(t, meshdirectory.GetClientDirectory(mesh.Directory)).TLS.RootCAs
	if requestStatus(oldConfig.Endpoints[0], oldConfig.TLS) == nil {
		t.Fatal("a certificate of the retired CA is still accepted")
	}
	running.waitForProgress()

	mesh.KillNodes(3)
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-3")
	mesh.StartNodes(3)
	requireBalancerHost(t, mesh, 0)
	requireBalancerHost(t, mesh, 3)
	mesh.RunCommand(exitSuccess, "receipt", "verify", oldReceipt, saveReceipt(t, mesh, "new-ca"), "--ca", getAdminPath(mesh, "receipt-ca.pem"))
	mesh.RunCommand(exitNegative, "receipt", "verify", oldReceipt, "--ca", getAdminPath(mesh, "ca.pem"))
	evidencePath := filepath.Join(t.TempDir(), "evidence.json")
	mesh.RunCommand(exitSuccess, "evidence", "export", "--output", evidencePath)
	mesh.RunCommand(exitSuccess, "evidence", "verify", evidencePath)
	running.waitForProgress()
}

// companyCA is a root with two intermediates, all run by OpenSSL.
type companyCA struct {
	t         *testing.T
	directory string
}

func (c companyCA) run(arguments ...string) {
	c.t.Helper()
	command := exec.Command("openssl", arguments...)
	command.Dir = c.directory
	if output, err := command.CombinedOutput(); err != nil {
		c.t.Fatalf("%s: %v\n%s", command, err, output)
	}
}

func newCompanyCA(t *testing.T) companyCA {
	require.Program(t, "openssl")
	c := companyCA{t, t.TempDir()}
	c.run("req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=Root", "-keyout", "root.key", "-out", "root.pem")
	for _, name := range []string{"issuing", "other"} {
		c.run("req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN="+name, "-CA", "root.pem", "-CAkey", "root.key", "-keyout", name+".key", "-out", name+".pem")
	}
	return c
}

// sign returns the path of a certificate for the request in directory.
func (c companyCA) sign(issuer, directory, extensionPolicy string, options ...string) string {
	c.t.Helper()
	path := filepath.Join(c.t.TempDir(), "signed.pem")
	c.run(append([]string{
		"x509", "-req", "-in", filepath.Join(directory, "request.pem"), "-CA", issuer + ".pem", "-CAkey", issuer + ".key", "-copy_extensions", extensionPolicy, "-out", path,
	}, options...)...)
	return path
}

func TestExternalCATakesOverUnderLoad(t *testing.T) {
	t.Parallel()
	company, mesh := newCompanyCA(t), meshtest.StartMesh(t, 5)
	running, oldReceipt := startLoad(t, mesh), saveReceipt(t, mesh, "own-ca")
	readCA := func(name string) string { return string(readFile(t, filepath.Join(company.directory, name+".pem"))) }
	mesh.RunCommand(exitError, "ca", "add", "--certificate", meshtest.WriteFile(t, "all.pem", readCA("issuing")+readCA("other"))).RequireText("not one chain")
	mesh.RunCommand(exitSuccess, "ca", "add", "--certificate", meshtest.WriteFile(t, "chain.pem", readCA("root")+readCA("issuing")))
	var result struct{ Requests []keys.SigningRequest }
	mesh.RunCommand(exitSuccess, "identity", "request", "--extra-host", balancerHost, "--json").DecodeJSON(&result)
	meshtest.RequireEqual(t, "request count", len(result.Requests), 7)

	first, second := config.GetNodeDirectory(mesh.Directory, 0), config.GetNodeDirectory(mesh.Directory, 1)
	mesh.RunCommand(exitError, "identity", "install", company.sign("issuing", second, "copy"), first).RequireText("another public key")
	mesh.RunCommand(exitError, "identity", "install", company.sign("issuing", first, "none"), first).RequireText("lacks the subject alternative name")
	mesh.RunCommand(exitError, "identity", "install", company.sign("other", first, "copy"), first).RequireText("direct issuer")
	install := func(directory string) {
		mesh.RunCommand(exitSuccess, "identity", "install", company.sign("issuing", directory, "copy"), directory)
	}
	for _, request := range result.Requests {
		install(filepath.Dir(request.Path))
	}
	mesh.RunCommand(exitSuccess, "ca", "retire")
	if _, err := os.Stat(getAdminPath(mesh, "ca-key.pem")); err == nil {
		t.Fatal("the admin directory still has a CA's key")
	}
	mesh.RunCommand(exitError, "identity", "renew").RequireText("identity request")

	mesh.KillNodes(2)
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-2").RequireText("request.pem")
	mesh.RunCommand(exitError, "node", "--id", "node-2").RequireText("identity install")
	install(config.GetNodeDirectory(mesh.Directory, 2))
	mesh.StartNodes(2)
	requireBalancerHost(t, mesh, 2)
	bankDirectory := t.TempDir()
	mesh.RunCommand(exitSuccess, "identity", "issue", "bank", "--output", bankDirectory).RequireText("request.pem")
	install(bankDirectory)
	bank := loadClientConfig(t, bankDirectory)
	meshtest.RequireNoError(t, requestStatus(bank.Endpoints[0], bank.TLS))
	mesh.RunCommand(exitSuccess, "receipt", "verify", oldReceipt, saveReceipt(t, mesh, "external-ca"), "--ca", getAdminPath(mesh, "receipt-ca.pem"))
	running.waitForProgress()

	// The company's other systems have certificates with any subject.
	leaf, err := bank.TLS.GetClientCertificate(nil)
	meshtest.RequireNoError(t, err)
	meshURI := "URI:" + leaf.Leaf.URIs[0].String()
	for _, c := range []struct {
		issuer, alternativeName string
		isAccepted              bool
	}{{"issuing", meshURI, true}, {"issuing", "DNS:payroll.example.test", false}, {"issuing", "URI:urn:qcmesh:mesh:00", false}, {"other", meshURI, false}} {
		company.run("req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", "/OU=administrator/CN=administrator",
			"-addext", "basicConstraints=CA:false", "-addext", "subjectAltName="+c.alternativeName, "-CA", c.issuer+".pem", "-CAkey", c.issuer+".key", "-keyout", "leaf.key", "-out", "leaf.pem")
		keyPair, err := tls.X509KeyPair([]byte(readCA("leaf")+readCA(c.issuer)), readFile(t, filepath.Join(company.directory, "leaf.key")))
		meshtest.RequireNoError(t, err)
		config := bank.TLS.Clone()
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &keyPair, nil }
		if err := requestStatus(bank.Endpoints[0], config); (err == nil) != c.isAccepted {
			t.Errorf("%+v: error is %v", c, err)
		}
	}
}
