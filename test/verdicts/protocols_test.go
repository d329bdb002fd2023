package verdicts

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpccredentials "google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

const servicePath = "/qcmesh.v1.VerifierService/"

func loadTLSConfig(t *testing.T, directory string) *tls.Config {
	t.Helper()
	loaded, err := credentials.LoadCredentials(directory)
	meshtest.RequireNoError(t, err)
	return loaded.ClientConfig()
}

func buildRequest(signed *certificate.Certificate) *qcmeshv1.VerifyRequest {
	return &qcmeshv1.VerifyRequest{Certificate: apiconvert.CertificateToProto(signed)}
}

func connectGoClient(t *testing.T, mesh *testMesh, node topology.NodeID) verifyFunc {
	return func(signed *certificate.Certificate) (*certificate.Result, error) {
		return mesh.client.VerifyAt(t.Context(), mesh.endpoints[node], signed)
	}
}

func dialGRPC(t *testing.T, mesh *testMesh, node topology.NodeID) *grpc.ClientConn {
	security := grpccredentials.NewTLS(loadTLSConfig(t, mesh.getClientDirectory()))
	conn, err := grpc.NewClient(mesh.endpoints[node], grpc.WithTransportCredentials(security))
	meshtest.RequireNoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func connectGRPCUnary(t *testing.T, mesh *testMesh, node topology.NodeID) verifyFunc {
	conn := dialGRPC(t, mesh, node)
	return func(signed *certificate.Certificate) (*certificate.Result, error) {
		var response qcmeshv1.VerifyResponse
		if err := conn.Invoke(t.Context(), servicePath+"Verify", buildRequest(signed), &response); err != nil {
			return nil, err
		}
		return apiconvert.ResultFromProto(&response)
	}
}

func openVerifyStream(t *testing.T, conn *grpc.ClientConn) grpc.ClientStream {
	description := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	stream, err := conn.NewStream(meshtest.NewContext(t), description, servicePath+"VerifyStream")
	meshtest.RequireNoError(t, err)
	return stream
}

func connectGRPCStream(t *testing.T, mesh *testMesh, node topology.NodeID) verifyFunc {
	stream := openVerifyStream(t, dialGRPC(t, mesh, node))
	return func(signed *certificate.Certificate) (*certificate.Result, error) {
		var response qcmeshv1.VerifyStreamResponse
		meshtest.RequireNoError(t, stream.SendMsg(&qcmeshv1.VerifyStreamRequest{Certificate: apiconvert.CertificateToProto(signed)}))
		meshtest.RequireNoError(t, stream.RecvMsg(&response))
		if response.GetResponse() == nil {
			t.Fatalf("outcome is %v, expected a response", response.GetError())
		}
		return apiconvert.ResultFromProto(response.GetResponse())
	}
}

type connectFunc func(*testing.T, *testMesh, topology.NodeID) verifyFunc

func newCurlConnector(httpVersion string) connectFunc {
	return func(t *testing.T, mesh *testMesh, node topology.NodeID) verifyFunc {
		require.Program(t, "curl")
		return func(signed *certificate.Certificate) (*certificate.Result, error) {
			command := exec.CommandContext(t.Context(), "curl", "--silent", "--show-error", "--noproxy", "*", "--http"+httpVersion,
				"--cacert", "ca.pem", "--cert", "cert.pem", "--key", "key.pem", "--header", "Content-Type: application/json",
				"--data-binary", "@-", "--write-out", "\n%{http_version}", "https://"+mesh.endpoints[node]+servicePath+"Verify")
			command.Dir, command.Stdin = mesh.getClientDirectory(), strings.NewReader(protojson.Format(buildRequest(signed)))
			output, err := command.CombinedOutput()
			if err != nil {
				t.Fatalf("curl: %v: %s", err, output)
			}
			body, version, _ := strings.Cut(string(output), "\n")
			meshtest.RequireEqual(t, "HTTP version", version, httpVersion)
			var response qcmeshv1.VerifyResponse
			meshtest.RequireNoError(t, protojson.Unmarshal([]byte(body), &response))
			return apiconvert.ResultFromProto(&response)
		}
	}
}

func TestEveryVerifierAcceptsSevenSignersAndRefusesSixOverEveryProtocol(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 15)
	committee, round := mesh.RegisterCommittee("eur"), uint64(0)
	for name, connect := range map[string]connectFunc{
		"Go client":     connectGoClient,
		"gRPC unary":    connectGRPCUnary,
		"gRPC stream":   connectGRPCStream,
		"curl HTTP 1.1": newCurlConnector("1.1"),
		"curl HTTP 2":   newCurlConnector("2"),
	} {
		t.Run(name, func(t *testing.T) {
			for _, node := range mesh.nodes {
				verify := connect(t, mesh, node)
				refusal := retryHolds(t, verify, committee.SignRelease(round, "release", 0, 6))
				requireResult(t, refusal, certificate.ReasonBelowThreshold, 6)
				meshtest.RequireEqual(t, "NeedsReconciliation", refusal.NeedsReconciliation(), false)
				meshtest.RequireEqual(t, "counted signer count", len(listSignerIDs(refusal, certificate.SignerStatusCounted)), 6)
				requireResult(t, retryHolds(t, verify, committee.SignRelease(round, "release", 0, 7)), certificate.ReasonQuorumMet, 7)
				// Round 0 has five owners, so the other ten verifiers forward this re-check.
				requireResult(t, retryHolds(t, verify, committee.SignRelease(0, "release", 3, 11)), certificate.ReasonQuorumMet, 8)
				round++
			}
		})
	}
}

func TestGRPCStreamPipelinesRequestsAndIsolatesMalformedOnes(t *testing.T) {
	t.Parallel()
	const requestCount = 90
	mesh := startMesh(t, 10)
	committee := mesh.RegisterCommittee("eur")
	stream := openVerifyStream(t, dialGRPC(t, mesh, 7))
	// The request ID modulo 3 selects no signature, six or seven.
	send := func(id uint64) {
		signed := committee.SignRelease(id, "release", 0, []int{0, 6, 7}[id%3])
		meshtest.RequireNoError(t, stream.SendMsg(&qcmeshv1.VerifyStreamRequest{RequestId: id, Certificate: apiconvert.CertificateToProto(signed)}))
	}
	expected, actual := map[uint64]string{}, map[uint64]string{}
	for id := range uint64(requestCount) {
		send(id)
		expected[id] = []string{"invalid_argument", "VERDICT_REFUSE", "VERDICT_ACCEPT"}[id%3]
	}
	var response qcmeshv1.VerifyStreamResponse
	for len(actual) < requestCount {
		meshtest.RequireNoError(t, stream.RecvMsg(&response))
		switch verdict := response.GetResponse().GetVerdict(); verdict {
		case qcmeshv1.Verdict_VERDICT_HOLD:
			send(response.RequestId)
		case qcmeshv1.Verdict_VERDICT_UNSPECIFIED:
			actual[response.RequestId] = response.GetError().GetCode()
		default:
			actual[response.RequestId] = verdict.String()
		}
	}
	meshtest.RequireEqual(t, "outcomes", actual, expected)

	send(2)
	meshtest.RequireNoError(t, stream.CloseSend())
	meshtest.RequireNoError(t, stream.RecvMsg(&response))
	meshtest.RequireEqual(t, "request ID after CloseSend", response.RequestId, 2)
	if err := stream.RecvMsg(&response); !errors.Is(err, io.EOF) {
		t.Fatalf("error after the last response is %v, expected io.EOF", err)
	}

	verify := connectGRPCUnary(t, mesh, 7)
	for signatureCount, code := range map[int]codes.Code{65: codes.InvalidArgument, 1000: codes.ResourceExhausted} {
		signed := meshtest.SignFirst(committee, 1)
		signed.Signatures = make([]certificate.Signature, signatureCount)
		_, err := verify(signed)
		meshtest.RequireEqual(t, fmt.Sprintf("code for %d signatures", signatureCount), status.Code(err), code)
	}
}
