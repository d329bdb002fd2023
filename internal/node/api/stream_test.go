package api

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// holdingBackend answers each request at once, with a hold that lists its signers.
type holdingBackend struct {
	qcmeshv1connect.UnimplementedVerifierServiceHandler
}

func (holdingBackend) CheckCaller(context.Context) error { return nil }

func (holdingBackend) Submit(_ context.Context, request *Request) {
	hold := certificate.NewHold(certificate.ReasonNoMajority)
	hold.Signers = slices.Grow(hold.Signers, certificate.MaxSignatures)[:len(request.Certificate.Signatures)]
	request.Respond(&hold)
}

type stubService struct {
	Verifier
	holdingBackend
}

func (stubService) GetStatus(context.Context, *qcmeshv1.GetStatusRequest) (*qcmeshv1.GetStatusResponse, error) {
	return new(qcmeshv1.GetStatusResponse), nil
}

// WatchEvidence sends one page, which exceeds the client's window.
func (s stubService) WatchEvidence(ctx context.Context, _ *qcmeshv1.WatchEvidenceRequest, stream *connect.ServerStream[qcmeshv1.WatchEvidenceResponse]) error {
	return s.StreamEvidence(ctx, func(context.Context, *qcmeshv1.ListEvidenceRequest) (*qcmeshv1.ListEvidenceResponse, error) {
		return &qcmeshv1.ListEvidenceResponse{Evidence: []*qcmeshv1.Evidence{{PublicKey: make([]byte, 100<<10)}}}, nil
	}, "", stream)
}

// dialStubService returns a stock gRPC client with HTTP/2's default window.
func dialStubService(t *testing.T) (*grpc.ClientConn, *Caller) {
	return dialService(t, stubService{Verifier: Verifier{holdingBackend{}}})
}

func dialService(t *testing.T, service qcmeshv1connect.VerifierServiceHandler) (*grpc.ClientConn, *Caller) {
	caller, dial := startPipeServer(t, service)
	conn, err := grpc.NewClient("passthrough:pipe", grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(65535),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return dial(), nil }))
	meshtest.RequireNoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn, caller
}

// startPipeServer serves one identity, and returns a function that opens a connection of it.
func startPipeServer(t *testing.T, service qcmeshv1connect.VerifierServiceHandler) (caller *Caller, dial func() net.Conn) {
	caller = NewCaller(admission.NewPolicy(admission.Config{}).GetAccount("client"))
	handler, listener := NewHandler(service), make(pipeListener)
	server := NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller.Serve(handler, w, r, clientwire.MaxRequestBytes)
	}), func(net.Conn) {})
	EnableHTTP2(server)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Close() })
	return caller, func() net.Conn {
		conn, accepted := net.Pipe()
		listener <- NewMeteredConn(accepted, caller.Account, 0)
		return conn
	}
}

func openStream(t *testing.T, conn *grpc.ClientConn, procedure string) grpc.ClientStream {
	stream, err := conn.NewStream(meshtest.NewContext(t), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, procedure)
	meshtest.RequireNoError(t, err)
	return stream
}

func newStreamRequest(id uint64) *qcmeshv1.VerifyStreamRequest {
	largest := &certificate.Certificate{Key: certificate.Key{Committee: "eur"}, Signatures: make([]certificate.Signature, certificate.MaxSignatures)}
	return &qcmeshv1.VerifyStreamRequest{RequestId: id, Certificate: apiconvert.CertificateToProto(largest)}
}

func requireStatus(t *testing.T, conn *grpc.ClientConn) {
	t.Helper()
	meshtest.RequireNoError(t, conn.Invoke(meshtest.NewContext(t), qcmeshv1connect.VerifierServiceGetStatusProcedure, new(qcmeshv1.GetStatusRequest), new(qcmeshv1.GetStatusResponse)))
}

func TestEndedStreamSubmitsNothingAndNeverBlocksTheBackend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		request := &Request{Caller: newTestCallers().GetCaller("client"), Permit: Permit{Release: func() {}}, deliveries: make(chan *delivery)}
		request.Respond(new(certificate.Result))
		request.Fail(connect.CodeUnavailable, errShuttingDown)
		for range 100 { // a select chooses at random among its ready cases
			if reserveRequest(ctx, request, make(chan int32, 1)) {
				t.Fatal("a request was reserved after the end of its stream")
			}
		}
	})
}

// silentBackend answers no request.
type silentBackend struct{ holdingBackend }

func (silentBackend) Submit(context.Context, *Request) {}

// expiringService gives each stream a deadline that the client does not know, as a proxy may.
type expiringService struct{ stubService }

func (s expiringService) VerifyStream(ctx context.Context, stream *verifyStream) error {
	ctx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	return s.Verifier.VerifyStream(ctx, stream)
}

func TestStreamWithAnUnansweredRequestDoesNotEndWithOK(t *testing.T) {
	conn, _ := dialService(t, expiringService{stubService{Verifier: Verifier{silentBackend{}}}})
	stream := openStream(t, conn, qcmeshv1connect.VerifierServiceVerifyStreamProcedure)
	meshtest.RequireNoError(t, stream.SendMsg(newStreamRequest(0)))
	meshtest.RequireNoError(t, stream.CloseSend())
	meshtest.RequireEqual(t, "status", status.Code(stream.RecvMsg(new(qcmeshv1.VerifyStreamResponse))), codes.DeadlineExceeded)
}

func TestStreamTakesItsLimitOfRequestsBeforeTheClientReads(t *testing.T) {
	conn, _ := dialStubService(t)
	stream := openStream(t, conn, qcmeshv1connect.VerifierServiceVerifyStreamProcedure)
	for id := range uint64(maxStreamRequests) {
		if err := stream.SendMsg(newStreamRequest(id)); err != nil {
			t.Fatalf("request %d was not read: %v", id, err)
		}
	}
	for range maxStreamRequests {
		meshtest.RequireNoError(t, stream.RecvMsg(new(qcmeshv1.VerifyStreamResponse)))
	}
}

func TestStreamsThatAreNotReadStopNoCallOnTheirConnection(t *testing.T) {
	const streamCount = 8
	conn, caller := dialStubService(t)
	for range streamCount {
		stream := openStream(t, conn, qcmeshv1connect.VerifierServiceVerifyStreamProcedure)
		go func() {
			for stream.SendMsg(newStreamRequest(0)) == nil {
			}
		}()
	}
	meshtest.WaitUntil(t, func() error {
		if actual, expected := caller.GetHeld(admission.UnreadBodies), (streamCount-1)*maxStreamWindowBytes; actual < expected {
			return fmt.Errorf("the streams' windows hold %d bytes, expected at least %d", actual, expected)
		}
		return nil
	})
	requireStatus(t, conn)
}

func TestWatchesThatAreNotReadStopNoRead(t *testing.T) {
	conn, _ := dialStubService(t)
	for range 40 {
		stream := openStream(t, conn, qcmeshv1connect.VerifierServiceWatchEvidenceProcedure)
		meshtest.RequireNoError(t, stream.SendMsg(new(qcmeshv1.WatchEvidenceRequest)))
		meshtest.RequireNoError(t, stream.CloseSend())
		_, err := stream.Header() // arrives with the start of the page
		meshtest.RequireNoError(t, err)
		requireStatus(t, conn)
	}
}

func TestCommitteeThatIsNotUTF8FailsOnlyItsOwnRequest(t *testing.T) {
	conn, _ := dialStubService(t)
	stream := openStream(t, conn, qcmeshv1connect.VerifierServiceVerifyStreamProcedure)
	for id, test := range []struct{ committee, expectedCode string }{{"eur", ""}, {"\xed\xa0\x80", "invalid_argument"}, {"usd", ""}} {
		encoded, err := proto.Marshal(newStreamRequest(uint64(id)))
		meshtest.RequireNoError(t, err)
		request, response := new(emptypb.Empty), new(qcmeshv1.VerifyStreamResponse)
		request.ProtoReflect().SetUnknown(bytes.Replace(encoded, []byte("eur"), []byte(test.committee), 1))
		meshtest.RequireNoError(t, stream.SendMsg(request))
		meshtest.RequireNoError(t, stream.RecvMsg(response))
		meshtest.RequireEqual(t, "requestId", response.RequestId, uint64(id))
		meshtest.RequireEqual(t, "error code", response.GetError().GetCode(), test.expectedCode)
	}
}
