package isolation

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"syscall"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	grpccredentials "google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

func TestSIGTERMSendsGoAwayAndFinishesOpenCalls(t *testing.T) {
	mesh := meshtest.StartMesh(t, replicas)
	committee := mesh.RegisterCommittee("shutdown")
	verifier, endpoints := mesh.OpenClient()
	waitForAcceptance(t, verifier, endpoints[0], meshtest.SignFirst(committee, 1), 7)
	identity, err := credentials.LoadCredentials(meshdirectory.GetClientDirectory(mesh.Directory))
	meshtest.RequireNoError(t, err)
	connection, err := grpc.NewClient(endpoints[0], grpc.WithTransportCredentials(grpccredentials.NewTLS(identity.ClientConfig())))
	meshtest.RequireNoError(t, err)
	defer connection.Close()
	stream, err := connection.NewStream(meshtest.NewContext(t), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, qcmeshv1connect.VerifierServiceVerifyStreamProcedure)
	meshtest.RequireNoError(t, err)
	meshtest.RequireNoError(t, stream.SendMsg(&qcmeshv1.VerifyStreamRequest{Certificate: apiconvert.CertificateToProto(meshtest.SignFirst(committee, 1))}))
	meshtest.RequireNoError(t, stream.RecvMsg(new(qcmeshv1.VerifyStreamResponse)))

	// The node asks for this call's body, then gets SIGTERM, and only then gets the body.
	body, bodyWriter := io.Pipe()
	ctx := httptrace.WithClientTrace(meshtest.NewContext(t), &httptrace.ClientTrace{Got100Continue: func() {
		go func() {
			mesh.GetProcess(0).Signal(syscall.SIGTERM)
			connection.WaitForStateChange(t.Context(), connectivity.Ready)
			fmt.Fprint(bodyWriter, protojson.Format(&qcmeshv1.VerifyRequest{Certificate: apiconvert.CertificateToProto(meshtest.SignFirst(committee, 2))}))
			bodyWriter.Close()
		}()
	}})
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+endpoints[0]+qcmeshv1connect.VerifierServiceVerifyProcedure, body)
	meshtest.RequireNoError(t, err)
	request.Header = http.Header{"Content-Type": {"application/json"}, "Expect": {"100-continue"}}
	transport := &http.Transport{TLSClientConfig: identity.ClientConfig(), ForceAttemptHTTP2: true, ExpectContinueTimeout: meshtest.Timeout}
	defer transport.CloseIdleConnections()
	response, err := transport.RoundTrip(request)
	meshtest.RequireNoError(t, err)
	defer response.Body.Close()
	if content, err := io.ReadAll(response.Body); !strings.Contains(string(content), "VERDICT_ACCEPT") {
		t.Errorf("the open call got %q and error %v, expected an acceptance", content, err)
	}
	if err := stream.RecvMsg(new(qcmeshv1.VerifyStreamResponse)); status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), "shutting down") {
		t.Errorf("the stream ended with %v, expected code unavailable and the cause", err)
	}
	meshtest.RequireEqual(t, "exit status", mesh.GetProcess(0).Wait().ExitCode(), 0)
}
