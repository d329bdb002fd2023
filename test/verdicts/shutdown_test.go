package verdicts

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func TestSIGTERMSendsGoAwayAndFinishesOpenCalls(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 5)
	committee := mesh.RegisterCommittee("shutdown")
	round := uint64(1)
	meshtest.WaitUntil(t, func() error {
		if round++; round > 2 {
			mesh.StartNodes(0)
		}
		return checkShutdown(t, mesh, committee, round)
	})
}

// checkShutdown returns an error only if the open call for round was held after a slow commit.
func checkShutdown(t *testing.T, mesh *testMesh, committee *demo.Committee, round uint64) (slowErr error) {
	mesh.requireDecision(0, meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet, 7)
	connection := dialGRPC(t, mesh, 0)
	stream := openVerifyStream(t, connection)
	meshtest.RequireNoError(t, stream.SendMsg(&qcmeshv1.VerifyStreamRequest{Certificate: apiconvert.CertificateToProto(meshtest.SignFirst(committee, 1))}))
	meshtest.RequireNoError(t, stream.RecvMsg(new(qcmeshv1.VerifyStreamResponse)))

	// The node asks for this call's body, then gets SIGTERM, and only then gets the body.
	body, bodyWriter := io.Pipe()
	bodyTimes := make(chan time.Time, 1)
	ctx := httptrace.WithClientTrace(meshtest.NewContext(t), &httptrace.ClientTrace{Got100Continue: func() {
		go func() {
			mesh.GetProcess(0).Signal(syscall.SIGTERM)
			connection.WaitForStateChange(t.Context(), connectivity.Ready)
			bodyTimes <- time.Now()
			fmt.Fprint(bodyWriter, protojson.Format(buildRequest(meshtest.SignFirst(committee, round))))
			bodyWriter.Close()
		}()
	}})
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+mesh.endpoints[0]+servicePath+"Verify", body)
	meshtest.RequireNoError(t, err)
	request.Header = http.Header{"Content-Type": {"application/json"}, "Expect": {"100-continue"}}
	transport := &http.Transport{TLSClientConfig: loadTLSConfig(t, mesh.getClientDirectory()), ForceAttemptHTTP2: true, ExpectContinueTimeout: meshtest.Timeout}
	defer transport.CloseIdleConnections()
	response, err := transport.RoundTrip(request)
	meshtest.RequireNoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if strings.Contains(string(content), "REASON_NO_MAJORITY") && len(bodyTimes) > 0 && time.Since(<-bodyTimes) >= slowCallDuration {
		slowErr = fmt.Errorf("the open call got %q after at least %v, expected an acceptance", content, slowCallDuration)
	} else if !strings.Contains(string(content), "VERDICT_ACCEPT") {
		t.Errorf("the open call got %q and error %v, expected an acceptance", content, err)
	}
	if err := stream.RecvMsg(new(qcmeshv1.VerifyStreamResponse)); status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), "shutting down") {
		t.Errorf("the stream ended with %v, expected code unavailable and the cause", err)
	}
	meshtest.RequireEqual(t, "exit status", mesh.GetProcess(0).Wait().ExitCode(), 0)
	return slowErr
}

func TestHeadersAreLimitedTo16KiB(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 5)
	for byteCount, expected := range map[int]int{16<<10 - 500: http.StatusOK, 16 << 10: http.StatusRequestHeaderFieldsTooLarge} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+mesh.endpoints[0]+servicePath+"GetStatus", strings.NewReader("{}"))
		meshtest.RequireNoError(t, err)
		request.Header = http.Header{"Content-Type": {"application/json"}, "Padding": {strings.Repeat("a", byteCount)}}
		response, err := mesh.http.Do(request)
		meshtest.RequireNoError(t, err)
		meshtest.RequireNoError(t, response.Body.Close())
		meshtest.RequireEqual(t, fmt.Sprintf("status with a header of %d bytes", byteCount), response.StatusCode, expected)
	}
}
