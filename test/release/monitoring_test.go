package release

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// prometheusServer scrapes a mesh with the files of deploy/, at shorter intervals.
type prometheusServer struct {
	t       *testing.T
	address string
}

func startPrometheus(t *testing.T, mesh *meshtest.Mesh, gatewayAddress string) prometheusServer {
	directory, listener := t.TempDir(), listenOnLoopback(t)
	meshtest.RequireNoError(t, os.WriteFile(filepath.Join(directory, "gateways.json"), fmt.Appendf(nil, `[{"targets": [%q]}]`, gatewayAddress), 0o600))
	runScript(t, directory, fmt.Sprintf("cp %[1]q/alerts.yml .; sed -e s/15s/500ms/ -e 's/job_name: .*/job_name: production/' %[1]q/prometheus.yml > prometheus.yml; %s",
		getRepositoryPath(t, "deploy"), buildPipeline(t, mesh, "Monitoring", "targets.json")), "jq", "prometheus")
	meshtest.RequireNoError(t, supervisor.CloseListener(listener))
	address := listener.Addr().String()
	startServer(t, directory, nil, "prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address="+address)
	return prometheusServer{t, address}
}

// waitForSample waits until query has a sample that is a number.
func (p prometheusServer) waitForSample(query string) {
	p.t.Helper()
	meshtest.WaitUntil(p.t, func() error {
		response, err := http.PostForm("http://"+p.address+"/api/v1/query", url.Values{"query": {query}})
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if value := gjson.GetBytes(body, "data.result.0.value.1"); err == nil && (!value.Exists() || value.String() == "NaN") {
			return fmt.Errorf("query %s has no sample: %s", query, body)
		}
		return err
	})
}

func TestAlertRulesPassTheirUnitTests(t *testing.T) {
	t.Parallel()
	runProgram(t, getRepositoryPath(t, "deploy"), 0, "promtool", "test", "rules", "alerts_test.yml")
}

func TestDashboardAndAlertsOnARealPrometheus(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	gateway := meshtest.StartGateway(t, meshdirectory.GetClientDirectory(mesh.Directory), "unix:"+meshtest.NewSocketPath(t), "--metrics-listen", "127.0.0.1:0")
	committee, prometheus := mesh.RegisterCommittee("eur"), startPrometheus(t, mesh, gateway.MetricsAddress)
	prometheus.waitForSample("qcmesh_gateway_ready == 1")
	prometheus.waitForSample("count(qcmesh_committee_epochs_disabled == 0) == 5")
	client, endpoints := mesh.OpenClient()
	meshtest.WaitUntil(t, func() error {
		response, err := client.Service(endpoints[0]).Verify(t.Context(), &qcmeshv1.VerifyRequest{Certificate: apiconvert.CertificateToProto(meshtest.SignFirst(committee, 1))})
		if err == nil && response.Verdict != qcmeshv1.Verdict_VERDICT_ACCEPT {
			return fmt.Errorf("verdict is %s, expected an acceptance", response.Verdict)
		}
		return err
	})
	variables := strings.NewReplacer("$job", "production", "$group", ".*", "$__rate_interval", "5m")
	queries := gjson.Get(readRepositoryFile(t, "deploy/dashboard.json"), "panels.#.targets.#.expr|@flatten").Array()
	if len(queries) == 0 {
		t.Fatal("the dashboard has no query")
	}
	for _, query := range queries {
		prometheus.waitForSample(variables.Replace(query.String()))
	}
	prometheus.waitForSample(`count(qcmesh_build_info{version!=""}) == 5`)
	prometheus.waitForSample(`absent(ALERTS{alertname=~"QcmeshQuorumLost|QcmeshCommitteeDisabled|QcmeshUnknownCommittee|QcmeshNoTargets"})`)

	meshtest.WaitUntil(t, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		result, err := client.Verify(ctx, meshtest.SignFirst(demo.NewCommittee(committee.Mesh, "unregistered"), 1))
		if err == nil && result.Reason != certificate.ReasonUnknownCommittee {
			return fmt.Errorf("reason is %s, expected %s", result.Reason, certificate.ReasonUnknownCommittee)
		}
		return err
	})
	prometheus.waitForSample(`ALERTS{alertname="QcmeshUnknownCommittee"}`)

	mesh.WaitForMarks(meshtest.SignFirst(committee, 1))
	mesh.RequireReason(committee.SignRelease(1, "conflict", 0, demo.Threshold), certificate.ReasonBelowThreshold)
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumLost)
	prometheus.waitForSample(`ALERTS{alertname="QcmeshQuorumLost", alertstate="firing"}`)
	prometheus.waitForSample(`ALERTS{alertname="QcmeshCommitteeDisabled", alertstate="firing"}`)

	clones := demo.NewCommittee(committee.Mesh, "usd")
	clones.Parent = "snapshot"
	mesh.ApplyUpdate(clones.BuildUpdate())
	prometheus.waitForSample("min(qcmesh_committee_epochs_disabled) == 2")
	mesh.ApplyUpdate(&registry.Update{Seals: []registry.Range{
		{Committee: "eur", Epoch: 1, ThroughRound: registry.AllRounds}, {Committee: "usd", Epoch: 1, ThroughRound: registry.AllRounds},
	}})
	prometheus.waitForSample(`absent(ALERTS{alertname="QcmeshCommitteeDisabled"})`)

	mesh.KillNodes(2, 3, 4)
	caller := qcmeshv1connect.NewVerifierServiceClient(&http.Client{Transport: &http.Transport{
		DialContext: func(context.Context, string, string) (net.Conn, error) {
			return net.Dial(gateway.Network, gateway.Address)
		},
	}}, "http://localhost")
	_, err := caller.Verify(t.Context(), &qcmeshv1.VerifyRequest{Certificate: apiconvert.CertificateToProto(meshtest.SignFirst(committee, 2))})
	meshtest.RequireNoError(t, err)
	prometheus.waitForSample(`ALERTS{alertname="QcmeshClientCallsUndecided", reason="no_majority"}`)
	prometheus.waitForSample(`ALERTS{alertname="QcmeshGatewayNotReady"}`)
}
