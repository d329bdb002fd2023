package gateway

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func waitForPage(t *testing.T, url string, expectedStatus int, fragments ...string) {
	t.Helper()
	meshtest.WaitUntil(t, func() error {
		response, err := http.Get(url)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if response.StatusCode != expectedStatus {
			return fmt.Errorf("%s has status %d, expected %d", url, response.StatusCode, expectedStatus)
		}
		for _, fragment := range fragments {
			if !strings.Contains(string(body), fragment) {
				return fmt.Errorf("%s lacks %q:\n%s", url, fragment, body)
			}
		}
		return err
	})
}

func TestGatewayCountsAndLogsHoldsWithThreeOwnersDead(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	committee := mesh.RegisterCommittee("eur")
	gateway := meshtest.StartGateway(t, meshdirectory.GetClientDirectory(mesh.Directory), "unix:"+meshtest.NewSocketPath(t), "--metrics-listen", "127.0.0.1:0")
	conn, url := dialGateway(t, gateway), "http://"+gateway.MetricsAddress
	earlierHoldCount := 0
	meshtest.WaitUntil(t, func() error {
		response, err := callVerify(t, conn, meshtest.SignFirst(committee, 1))
		if response.Reason == qcmeshv1.Reason_REASON_NO_MAJORITY {
			earlierHoldCount++
		}
		if err == nil && response.Verdict != qcmeshv1.Verdict_VERDICT_ACCEPT {
			return fmt.Errorf("verdict is %s, expected an acceptance", response.Verdict)
		}
		return err
	})
	waitForPage(t, url+"/readyz", http.StatusOK)
	waitForPage(t, url+"/metrics", http.StatusOK, `qcmesh_client_calls_total{reason="quorum_met",verdict="accept"} 1`+"\n",
		"qcmesh_client_verdict_duration_seconds_count 1\n", "qcmesh_gateway_ready 1\n")

	mesh.KillNodes(3, 4, 5)
	const callCount = 100
	var calls sync.WaitGroup
	for round := range uint64(callCount) {
		calls.Go(func() {
			if response, err := callVerify(t, conn, meshtest.SignFirst(committee, 2+round)); err != nil || response.Reason != qcmeshv1.Reason_REASON_NO_MAJORITY {
				t.Errorf("response is %v with error %v, expected a hold for no majority", response, err)
			}
		})
	}
	calls.Wait()
	waitForPage(t, url+"/metrics", http.StatusOK, fmt.Sprintf(`qcmesh_client_calls_total{reason="no_majority",verdict="hold"} %d`+"\n", earlierHoldCount+callCount),
		"qcmesh_client_verdict_duration_seconds_count 1\n", "qcmesh_gateway_ready 0\n")
	waitForPage(t, url+"/readyz", http.StatusServiceUnavailable, "a ready majority")
	waitForPage(t, url+"/healthz", http.StatusOK)
	meshtest.WaitUntil(t, func() error {
		lines := gateway.ListLogLines("responding with a hold: no_majority")
		if len(lines) == 0 || len(lines) >= callCount || !strings.Contains(strings.Join(lines, "\n"), `"group":0,"unreachableOwners":["node-3","node-4","node-5"]`) {
			return fmt.Errorf("the log has %d holds, expected fewer than %d that name the dead owners: %v", len(lines), callCount, lines)
		}
		return nil
	})
}

func TestUnusableMetricsAddressIsAnError(t *testing.T) {
	t.Parallel()
	mesh := meshtest.CreateMesh(t, meshdirectory.Options{Mesh: "local", NodeCount: 1, Replicas: 1}, 0)
	mesh.RunCommand(exitError, "gateway", "--listen", "unix:"+meshtest.NewSocketPath(t), "--metrics-listen", "9100").RequireText(`--metrics-listen is "9100", expected a free HOST:PORT`)
}
