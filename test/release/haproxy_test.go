package release

import (
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

func TestHAProxyServesWhileTwoVerifiersAreDown(t *testing.T) {
	t.Parallel()
	mesh, directory := meshtest.StartMesh(t, 5), t.TempDir()
	committee, listener := mesh.RegisterCommittee("eur"), listenOnLoopback(t)
	defer listener.Close()
	socket, err := listener.File()
	meshtest.RequireNoError(t, err)
	defer socket.Close()
	runScript(t, directory, buildPipeline(t, mesh, "Load balancers and containers", "servers.cfg"), "jq", "haproxy")
	// No test can outlast these timeouts, which end quiet streams. 24 days is HAProxy's maximum.
	meshtest.RequireEqual(t, "inactivity timeouts", regexp.MustCompile(`timeout (client|server) +\S+`).FindAllString(readRepositoryFile(t, "deploy/haproxy.cfg"), -1),
		[]string{"timeout client 24d", "timeout server 24d"})
	// The machine's name servers may be unreachable. The mesh has no host names, so this one gets no query.
	configuration := strings.Replace(readRepositoryFile(t, "deploy/haproxy.cfg"), "parse-resolv-conf", "nameserver unused "+listener.Addr().String(), 1)
	// With -dW, a warning about the configuration is an error.
	startServer(t, directory, []*os.File{socket}, "env", "QCMESH_BIND=fd@3", "haproxy", "-db", "-dW", "-f", meshtest.WriteFile(t, "haproxy.cfg", configuration), "-f", "servers.cfg")

	config, err := client.LoadConfig(meshdirectory.GetClientDirectory(mesh.Directory))
	meshtest.RequireNoError(t, err)
	// Each call has a connection of its own, so the calls reach every verifier.
	httpClient := &http.Client{Timeout: meshtest.Timeout, Transport: &http.Transport{TLSClientConfig: config.TLS, ForceAttemptHTTP2: true, DisableKeepAlives: true}}
	var round uint64
	requireAcceptances := func(expectedNodeCount int) {
		t.Helper()
		for _, protocol := range []connect.ClientOption{connect.WithGRPC(), connect.WithProtoJSON()} {
			service, hasAnswered := qcmeshv1connect.NewVerifierServiceClient(httpClient, "https://"+listener.Addr().String(), protocol), map[string]bool{}
			meshtest.WaitUntil(t, func() error {
				round++
				response, err := service.Verify(t.Context(), &qcmeshv1.VerifyRequest{Certificate: apiconvert.CertificateToProto(meshtest.SignFirst(committee, round))})
				meshtest.RequireNoError(t, err)
				status, err := service.GetStatus(t.Context(), new(qcmeshv1.GetStatusRequest))
				meshtest.RequireNoError(t, err)
				hasAnswered[status.NodeId] = true
				if response.Verdict != qcmeshv1.Verdict_VERDICT_ACCEPT || len(hasAnswered) != expectedNodeCount {
					return fmt.Errorf("verdict is %s and %d nodes answered, expected an acceptance and %d", response.Verdict, len(hasAnswered), expectedNodeCount)
				}
				return nil
			})
		}
	}
	requireAcceptances(5)
	stream, err := qcmeshv1connect.NewVerifierServiceClient(httpClient, "https://"+listener.Addr().String(), connect.WithGRPC()).VerifyStream(meshtest.NewContext(t))
	meshtest.RequireNoError(t, err)
	for _, quietTime := range []time.Duration{0, 2 * time.Second} {
		time.Sleep(quietTime)
		meshtest.RequireNoError(t, stream.Send(&qcmeshv1.VerifyStreamRequest{Certificate: apiconvert.CertificateToProto(meshtest.SignFirst(committee, 1))}))
		_, err = stream.Receive()
		meshtest.RequireNoError(t, err)
	}
	// A caller that reconnects after a hold must reach another verifier, whichever has the fewest connections.
	meshtest.RequireEqual(t, "balancing", regexp.MustCompile(`(?m)^ +balance (\S+)`).FindStringSubmatch(readRepositoryFile(t, "deploy/haproxy.cfg"))[1], "roundrobin")
	requireAcceptances(5)
	meshtest.RequireNoError(t, stream.CloseRequest())
	mesh.KillNodes(0, 1)
	requireAcceptances(3)
}
