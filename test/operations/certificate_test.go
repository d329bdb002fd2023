package operations

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// waitForText polls read until its text contains fragment.
func waitForText(t *testing.T, fragment string, read func() ([]byte, error)) {
	t.Helper()
	meshtest.WaitUntil(t, func() error {
		content, err := read()
		if err == nil && !strings.Contains(string(content), fragment) {
			return fmt.Errorf("text lacks %q: %.2000s", fragment, content)
		}
		return err
	})
}

func waitForLog(t *testing.T, mesh *meshtest.Mesh, node topology.NodeID, fragment string) {
	t.Helper()
	waitForText(t, fragment, func() ([]byte, error) { return os.ReadFile(mesh.GetProcess(node).LogPath) })
}

// waitForPage waits for fragment at path of the node's metrics port.
func waitForPage(t *testing.T, mesh *meshtest.Mesh, node topology.NodeID, path, fragment string) {
	t.Helper()
	loaded, err := meshdirectory.LoadMesh(mesh.Directory)
	meshtest.RequireNoError(t, err)
	waitForText(t, fragment, func() ([]byte, error) {
		response, err := (&http.Client{Timeout: meshtest.Timeout}).Get("http://" + loaded.AddressBook.Nodes[node].Metrics + path)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		return io.ReadAll(response.Body)
	})
}

func TestUnusableCertificateIsReportedEverywhere(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	directory := config.GetNodeDirectory(mesh.Directory, 2)
	path := filepath.Join(directory, "cert.pem")
	original, err := os.ReadFile(path)
	meshtest.RequireNoError(t, err)
	other, err := os.ReadFile(filepath.Join(config.GetNodeDirectory(mesh.Directory, 1), "cert.pem"))
	meshtest.RequireNoError(t, err)

	meshtest.RequireNoError(t, os.WriteFile(path, other, 0o600))
	waitForLog(t, mesh, 2, "does not match the private key")
	waitForPage(t, mesh, 2, "/metrics", "qcmesh_tls_files_usable 0")
	mesh.RunCommand(exitSuccess, "status").RequireText("5 of 5 ready", "cannot use its TLS files", `certificate of "node-1"`)
	meshtest.RequireNoError(t, os.WriteFile(path, original, 0o600))
	waitForLog(t, mesh, 2, "loaded a usable TLS certificate")

	// The node starts with an expired certificate, and a renewal repairs it.
	mesh.KillNodes(2)
	mesh.RunCommand(exitSuccess, "identity", "renew", "--validity", "1ns", directory)
	meshtest.RequireNoError(t, mesh.Start(2))
	waitForPage(t, mesh, 2, "/readyz", "waiting for a usable TLS certificate")
	waitForPage(t, mesh, 2, "/metrics", "qcmesh_tls_certificate_usable 0")
	waitForLog(t, mesh, 2, "the TLS certificate in use is unusable")
	mesh.RunCommand(exitSuccess, "identity", "renew", directory)
	meshtest.RequireNoError(t, mesh.WaitUntilReady(meshtest.NewContext(t), 2))
}
