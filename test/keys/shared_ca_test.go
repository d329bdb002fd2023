package keys

import (
	"bytes"
	"crypto/tls"
	"encoding/hex"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/operations/keys"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/receipt"
)

func (c companyCA) getPath(name string) string { return filepath.Join(c.directory, name) }

// startMesh returns a mesh whose ca.pem has only the CAs in the file chainName.
func (c companyCA) startMesh(chainName string) *meshtest.Mesh {
	mesh := meshtest.StartMesh(c.t, 5)
	c.takeOverMesh(mesh, chainName)
	return mesh
}

func (c companyCA) takeOverMesh(mesh *meshtest.Mesh, chainName string) {
	mesh.RunCommand(exitSuccess, "ca", "add", "--certificate", c.getPath(chainName))
	var result struct{ Requests []keys.SigningRequest }
	mesh.RunCommand(exitSuccess, "identity", "request", "--json").DecodeJSON(&result)
	for _, request := range result.Requests {
		directory := filepath.Dir(request.Path)
		mesh.RunCommand(exitSuccess, "identity", "install", c.sign("issuing", directory, "copy"), directory)
	}
	mesh.RunCommand(exitSuccess, "ca", "retire")
}

func TestSecondIdentityFollowsTheMoveToAnExternalCA(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	first, endpoints := mesh.OpenClient()
	config, err := client.LoadConfig(meshdirectory.GetClientDirectory(mesh.Directory))
	meshtest.RequireNoError(t, err)
	second := first.WithIdentity(config.TLS)
	defer second.Close()
	newCompanyCA(t).takeOverMesh(mesh, "issuing.pem")
	meshtest.WaitUntil(t, func() error {
		_, err := second.Service(endpoints[0]).GetStatus(t.Context(), new(qcmeshv1.GetStatusRequest))
		return err
	})
}

func TestMeshesOfOneExternalCAShareNoReceiptOrIdentity(t *testing.T) {
	t.Parallel()
	const exitInvalid = 1
	company := newCompanyCA(t)
	production, rehearsal := company.startMesh("issuing.pem"), company.startMesh("issuing.pem")
	path := saveReceipt(t, rehearsal, "payments")
	verifyReceipt := func(expectedStatus int, caPath string, options ...string) meshtest.Output {
		return meshtest.RunCommand(t, expectedStatus, append([]string{"receipt", "verify", path, "--ca", caPath}, options...)...)
	}
	copyAdminFile := func(mesh *meshtest.Mesh, name string) string {
		return meshtest.WriteFile(t, name, "\uFEFF"+strings.ReplaceAll(string(readFile(t, getAdminPath(mesh, name))), "\n", "\r\n"))
	}
	verifyReceipt(exitSuccess, getAdminPath(rehearsal, "ca.pem"))
	verifyReceipt(exitSuccess, copyAdminFile(rehearsal, "receipt-ca.pem"))
	verifyReceipt(exitInvalid, getAdminPath(production, "ca.pem")).RequireText("from another mesh")
	verifyReceipt(exitInvalid, copyAdminFile(production, "receipt-ca.pem")).RequireText("from another mesh")
	verifyReceipt(exitInvalid, copyAdminFile(production, "ca.pem")).RequireText("from another mesh")
	verifyReceipt(exitInvalid, company.getPath("issuing.pem")).RequireText("--genesis-hash")
	saved, err := receipt.ReadFile(path)
	require.NoError(t, err)
	genesisHash := hex.EncodeToString(saved.GenesisHash[:])
	verifyReceipt(exitSuccess, company.getPath("issuing.pem"), "--genesis-hash", genesisHash)
	verifyReceipt(exitError, getAdminPath(production, "ca.pem"), "--genesis-hash", genesisHash).RequireText("belongs to the mesh with")

	keyPair, err := tls.LoadX509KeyPair(getAdminPath(production, "cert.pem"), getAdminPath(production, "key.pem"))
	require.NoError(t, err)
	config := loadClientConfig(t, filepath.Join(rehearsal.Directory, "client"))
	config.TLS = &tls.Config{RootCAs: config.TLS.RootCAs, Certificates: []tls.Certificate{keyPair}}
	if requestStatus(config.Endpoints[0], config.TLS.Clone()) == nil {
		t.Error("a node served the administrator of another mesh, expected a failed handshake")
	}
	misdirected, err := client.New(config)
	require.NoError(t, err)
	defer misdirected.Close()
	require.ErrorContains(t, misdirected.Connect(meshtest.NewContext(t)), genesisHash+", expected")
}

func TestClientWithACertificateOfTheOldCARejectsAnotherMesh(t *testing.T) {
	t.Parallel()
	company := newCompanyCA(t)
	production, rehearsal := meshtest.StartMesh(t, 5), company.startMesh("issuing.pem")
	production.RunCommand(exitSuccess, "ca", "add", "--certificate", company.getPath("issuing.pem"))
	directory := filepath.Join(production.Directory, "client")
	endpoint := loadClientConfig(t, filepath.Join(rehearsal.Directory, "client")).Endpoints[0]
	require.ErrorContains(t, requestStatus(endpoint, loadClientConfig(t, directory).TLS), ", expected urn:qcmesh:mesh:")

	// The second release wrote no mesh URI.
	_, blocks, _ := bytes.Cut(readFile(t, filepath.Join(directory, "ca.pem")), []byte("\n"))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "ca.pem"), blocks, 0o600))
	require.ErrorContains(t, requestStatus(endpoint, loadClientConfig(t, directory).TLS), "names the expected mesh")
}
