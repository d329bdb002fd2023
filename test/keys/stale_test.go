package keys

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// serveAsNode answers at endpoint with the key in directory. It returns topology, and an empty message for any other method.
func serveAsNode(t *testing.T, directory, endpoint string, topology *qcmeshv1.GetTopologyResponse) {
	stolen, err := credentials.LoadCredentials(directory)
	require.NoError(t, err)
	keyPair, err := stolen.ClientConfig().GetClientCertificate(nil)
	require.NoError(t, err)
	body, err := proto.Marshal(topology)
	require.NoError(t, err)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", endpoint)
	require.NoError(t, err)
	server := &httptest.Server{Listener: listener, TLS: &tls.Config{Certificates: []tls.Certificate{*keyPair}}}
	server.Config = &http.Server{ReadHeaderTimeout: meshtest.Timeout, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/proto")
		if r.URL.Path == qcmeshv1connect.VerifierServiceGetTopologyProcedure {
			_, _ = w.Write(body)
		}
	})}
	server.StartTLS()
	t.Cleanup(server.Close)
}

func TestCommandsThatMissedARevocationIgnoreTheRevokedNode(t *testing.T) {
	t.Parallel()
	mesh, auditor := meshtest.StartMesh(t, 5), t.TempDir()
	committee, old := mesh.RegisterCommittee("eur"), copyAdminDirectory(t, mesh)
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	mesh.RequireConflictRefused(committee, 1)
	mesh.RunCommand(exitSuccess, "identity", "issue", "auditor/risk", "--output", meshdirectory.GetClientDirectory(auditor))
	service, endpoints := mesh.OpenClient()
	topology, err := service.Service(endpoints[0]).GetTopology(meshtest.NewContext(t), new(qcmeshv1.GetTopologyRequest))
	require.NoError(t, err)
	mesh.KillNodes(0)
	mesh.RunCommand(exitSuccess, "identity", "revoke", "node-0", "--force")
	// The revoked key answers at three addresses.
	serveAsNode(t, config.GetNodeDirectory(mesh.Directory, 0), endpoints[0], topology)
	meshtest.RunCommand(t, exitSuccess, "--directory", old, "evidence", "list").RequireText("eur/")
	mesh.KillNodes(1, 2, 3, 4)
	for _, endpoint := range endpoints[1:3] {
		serveAsNode(t, config.GetNodeDirectory(mesh.Directory, 0), endpoint, topology)
	}
	for _, directory := range []string{auditor, old} {
		meshtest.RunCommand(t, exitError, "--directory", directory, "evidence", "list", "--timeout", "2s").RequireText("timeout")
	}
}

func TestNewClientRejectsReplacedMachines(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	committee := mesh.RegisterCommittee("eur")
	mesh.KillNodes(meshtest.ListOwners(0)...)
	operator, directory := backup{t: t, directory: copyAdminDirectory(t, mesh)}, t.TempDir()
	for _, id := range meshtest.ListOwners(0) {
		operator.runCommand(exitSuccess, "topology", "replace", id.String(), "--yes", "--without-quorum")
	}
	operator.runCommand(exitSuccess, "identity", "issue", "bank-7/payments", "--output", directory)
	mesh.StartNodes(meshtest.ListOwners(0)...)
	service, endpoints := meshtest.OpenClient(t, directory)
	_, err := service.Service(endpoints[0]).GetStatus(meshtest.NewContext(t), new(qcmeshv1.GetStatusRequest))
	require.Equal(t, "rejection of the key", err != nil && strings.Contains(err.Error(), "is revoked"), true)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if result, err := service.Verify(ctx, meshtest.SignFirst(committee, 1)); err == nil && result.Verdict != certificate.VerdictHold {
		t.Errorf("the verdict is %v, expected none", result.Verdict)
	}
}

func TestRevokedAdministratorReadsNothingAtAStaleNode(t *testing.T) {
	t.Parallel()
	mesh, directory := meshtest.StartMesh(t, 5), t.TempDir()
	mesh.RegisterCommittee("eur")
	mesh.RunCommand(exitSuccess, "identity", "issue", "administrator/former", "--output", directory)
	mesh.KillNodes(4)
	mesh.RunCommand(exitSuccess, "identity", "revoke", "administrator/former")
	mesh.KillNodes(0, 1, 2, 3)
	require.NoError(t, mesh.Start(4))
	settings, ctx := loadClientConfig(t, directory), meshtest.NewContext(t)
	httpClient, url := &http.Client{Transport: &http.Transport{TLSClientConfig: settings.TLS, ForceAttemptHTTP2: true}}, "https://"+settings.Endpoints[4]
	defer httpClient.CloseIdleConnections()
	meshtest.WaitUntil(t, func() error {
		_, err := qcmeshv1connect.NewVerifierServiceClient(httpClient, url).GetStatus(ctx, new(qcmeshv1.GetStatusRequest))
		return err
	})
	service := qcmeshv1connect.NewAdminServiceClient(httpClient, url)
	_, err := service.ListReceivedUpdates(ctx, new(qcmeshv1.ListReceivedUpdatesRequest))
	require.Equal(t, "code of ListReceivedUpdates", connect.CodeOf(err), connect.CodeUnavailable)
	_, err = service.ReadRegistryLog(ctx, &qcmeshv1.ReadRegistryLogRequest{Local: true})
	require.Equal(t, "code of ReadRegistryLog", connect.CodeOf(err), connect.CodeUnavailable)
	_, err = service.ListUntrustedCallers(ctx, new(qcmeshv1.ListUntrustedCallersRequest))
	require.Equal(t, "code of ListUntrustedCallers", connect.CodeOf(err), connect.CodeUnavailable)
	for _, path := range []string{"heap", "profile?seconds=1", "trace"} {
		response, err := httpClient.Get(url + "/debug/pprof/" + path)
		require.NoError(t, err)
		response.Body.Close()
		require.Equal(t, "HTTP status of "+path, response.StatusCode, http.StatusServiceUnavailable)
	}
}
