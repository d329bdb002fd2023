package gateway

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"google.golang.org/grpc/codes"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func waitForPage(t *testing.T, gateway *meshtest.Gateway, path string, expectedStatus int, fragments ...string) {
	t.Helper()
	meshtest.WaitUntil(t, func() error {
		response, err := http.Get("http://" + gateway.MetricsAddress + path)
		meshtest.RequireNoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		for _, fragment := range fragments {
			if response.StatusCode != expectedStatus || !strings.Contains(string(body), fragment) {
				return fmt.Errorf("%s has status %d, expected %d with %q:\n%s", path, response.StatusCode, expectedStatus, fragment, body)
			}
		}
		return err
	})
}

func TestGatewayIsReadyWhileAnyGroupHasAMajority(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	gateway := meshtest.StartGateway(t, meshdirectory.GetClientDirectory(mesh.Directory), "unix:"+meshtest.NewSocketPath(t), "--metrics-listen", "127.0.0.1:0")
	health := healthv1.NewHealthClient(dialGateway(t, gateway))
	requireHealth := func(expected healthv1.HealthCheckResponse_ServingStatus) {
		t.Helper()
		response, err := health.Check(meshtest.NewContext(t), new(healthv1.HealthCheckRequest))
		meshtest.RequireNoError(t, err)
		meshtest.RequireEqual(t, "health", response.Status, expected)
	}
	waitForPage(t, gateway, "/readyz", http.StatusOK, "ok")
	mesh.KillNodes(0, 1, 2, 5, 6)
	requireHealth(healthv1.HealthCheckResponse_SERVING)

	mesh.KillNodes(7) // four verifiers are still ready
	requireHealth(healthv1.HealthCheckResponse_NOT_SERVING)
	waitForPage(t, gateway, "/readyz", http.StatusServiceUnavailable, "2 of 5 owners are ready, expected 3")
	waitForPage(t, gateway, "/metrics", http.StatusOK, "\nqcmesh_gateway_ready 0\n")
	waitForPage(t, gateway, "/healthz", http.StatusOK, "ok")

	mesh.StartNodes(0, 1, 2, 5, 6, 7)
	waitForPage(t, gateway, "/metrics", http.StatusOK, "\nqcmesh_gateway_ready 1\n")
}

func TestMetricsCountWhatCallersGet(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	committee := mesh.RegisterCommittee("eur")
	gateway := meshtest.StartGateway(t, meshdirectory.GetClientDirectory(mesh.Directory), "unix:"+meshtest.NewSocketPath(t), "--metrics-listen", "127.0.0.1:0")
	conn := dialGateway(t, gateway)
	counts := map[qcmeshv1.Reason]int{}
	waitForReason := func(signerCount int, committee *demo.Committee, expected qcmeshv1.Reason) {
		meshtest.WaitUntil(t, func() error {
			response, err := callVerify(t, conn, committee.SignRelease(uint64(signerCount), "release", 0, signerCount))
			meshtest.RequireNoError(t, err)
			if counts[response.Reason]++; response.Reason != expected {
				return fmt.Errorf("reason is %s, expected %s", response.Reason, expected)
			}
			return nil
		})
	}
	waitForReason(demo.Threshold, committee, qcmeshv1.Reason_REASON_QUORUM_MET)
	waitForReason(1, committee, qcmeshv1.Reason_REASON_BELOW_THRESHOLD)
	waitForReason(1, demo.NewCommittee(committee.Mesh, "unregistered"), qcmeshv1.Reason_REASON_UNKNOWN_COMMITTEE)
	mesh.KillNodes(0, 1, 2, 3, 4)
	waitForReason(1, committee, qcmeshv1.Reason_REASON_NO_MAJORITY)
	waitForPage(t, gateway, "/metrics", http.StatusOK,
		`qcmesh_client_calls_total{reason="quorum_met",verdict="accept"} 1`+"\n",
		`qcmesh_client_calls_total{reason="below_threshold",verdict="refuse"} 1`+"\n",
		`qcmesh_client_calls_total{reason="unknown_committee",verdict="hold"} 1`+"\n",
		fmt.Sprintln(`qcmesh_client_calls_total{reason="no_majority",verdict="hold"}`, counts[qcmeshv1.Reason_REASON_NO_MAJORITY]),
		"qcmesh_client_verdict_duration_seconds_count 2\n")

	for _, address := range []string{gateway.MetricsAddress, "7100"} {
		mesh.RunCommand(exitError, "gateway", "--listen", "unix:"+meshtest.NewSocketPath(t), "--metrics-listen", address).RequireText("--metrics-listen is", address)
	}
}

func TestHealthWatchNamesAnUnknownServiceAndFailsAtShutdown(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	gateway := startGateway(t, mesh)
	conns := dialServers(t, mesh)
	conns["gateway"] = dialGateway(t, gateway)
	var watches []healthv1.Health_WatchClient
	for name, conn := range conns {
		watch, err := healthv1.NewHealthClient(conn).Watch(meshtest.NewContext(t), &healthv1.HealthCheckRequest{Service: "other.Service"})
		meshtest.RequireNoError(t, err)
		update, err := watch.Recv()
		meshtest.RequireNoError(t, err)
		meshtest.RequireEqual(t, "status at the "+name, update.Status, healthv1.HealthCheckResponse_SERVICE_UNKNOWN)
		watches = append(watches, watch)
	}
	meshtest.RequireNoError(t, gateway.Process.Signal(syscall.SIGTERM))
	mesh.GetProcess(0).Signal(syscall.SIGTERM)
	for _, watch := range watches {
		_, err := watch.Recv()
		meshtest.RequireEqual(t, "code after SIGTERM", status.Code(err), codes.Unavailable)
	}
}
