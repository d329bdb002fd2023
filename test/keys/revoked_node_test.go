package keys

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestAuditorIgnoresARevokedNode(t *testing.T) {
	t.Parallel()
	mesh, directory := meshtest.StartMesh(t, 5), t.TempDir()
	committee := mesh.RegisterCommittee("eur")
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	mesh.RequireConflictRefused(committee, 1)
	stolen, err := credentials.LoadCredentials(config.GetNodeDirectory(mesh.Directory, 0))
	require.NoError(t, err)
	mesh.KillNodes(0)
	mesh.RunCommand(exitSuccess, "identity", "revoke", "node-0", "--force")
	clientDirectory := meshdirectory.GetClientDirectory(directory)
	mesh.RunCommand(exitSuccess, "identity", "issue", "auditor/risk", "--output", clientDirectory)

	// The first endpoint presents the revoked key, and answers each call with an empty message.
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Content-Type", "application/proto") }))
	keyPair, err := stolen.ClientConfig().GetClientCertificate(nil)
	require.NoError(t, err)
	server.TLS = &tls.Config{Certificates: []tls.Certificate{*keyPair}}
	server.StartTLS()
	defer server.Close()
	path := filepath.Join(clientDirectory, config.SettingsFile)
	writeFile(t, path, []byte(strings.Replace(string(readFile(t, path)), loadClientConfig(t, clientDirectory).Endpoints[0], server.Listener.Addr().String(), 1)))
	meshtest.RunCommand(t, exitSuccess, "--directory", directory, "evidence", "list").RequireText("eur/")
}
