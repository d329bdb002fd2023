package interfaces

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wilhaven/qcmesh/bench/internal/harness"
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// verifyFunc sends a certificate. It is safe for concurrent use.
type verifyFunc func(*certificate.Certificate) (*certificate.Result, error)

// connectFunc returns a client of one protocol, which is closed when ctx ends.
type connectFunc func(b *benchmark, ctx context.Context) (verifyFunc, error)

func (b *benchmark) openClient(ctx context.Context, isCoordinated bool) (*client.Client, error) {
	config := b.clientConfig
	config.Coordinated = isCoordinated
	opened, err := client.New(config)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { opened.Close() })
	return opened, opened.Connect(ctx)
}

// clientMethod is Verify or VerifyWithReceipt.
type clientMethod func(*client.Client, context.Context, *certificate.Certificate) (*certificate.Result, error)

func newClientConnector(isCoordinated bool, method clientMethod) connectFunc {
	return func(b *benchmark, ctx context.Context) (verifyFunc, error) {
		opened, err := b.openClient(ctx, isCoordinated)
		return func(signed *certificate.Certificate) (*certificate.Result, error) { return method(opened, ctx, signed) }, err
	}
}

func (b *benchmark) connectGoClient(ctx context.Context) (verifyFunc, error) {
	return newClientConnector(false, (*client.Client).Verify)(b, ctx)
}

// newFrameConnector uses the Go client's protocol at one node, without hedges or retries.
func newFrameConnector(node int) connectFunc {
	return func(b *benchmark, ctx context.Context) (verifyFunc, error) {
		opened, err := b.openClient(ctx, true)
		return func(signed *certificate.Certificate) (*certificate.Result, error) {
			return opened.VerifyAt(ctx, b.clientConfig.Endpoints[node], signed)
		}, err
	}
}

func buildRequest(signed *certificate.Certificate, includeReceipt bool) *qcmeshv1.VerifyRequest {
	return &qcmeshv1.VerifyRequest{Certificate: apiconvert.CertificateToProto(signed), IncludeReceipt: includeReceipt}
}

func convertResponse(response *qcmeshv1.VerifyResponse, err error) (*certificate.Result, error) {
	if err != nil {
		return nil, err
	}
	return apiconvert.ResultFromProto(response)
}

// stockClient is a client of gRPC or JSON that does not use the Go client's package.
type stockClient func(ctx context.Context, server target) (verifyFunc, error)

func (connectTo stockClient) connectVia(getTarget targetFunc) connectFunc {
	return func(b *benchmark, ctx context.Context) (verifyFunc, error) {
		server, err := getTarget(b, ctx)
		if err != nil {
			return nil, err
		}
		return connectTo(ctx, server)
	}
}

func newUnaryClient(includeReceipt bool) stockClient {
	return func(ctx context.Context, server target) (verifyFunc, error) {
		conn, err := server.dialGRPC(ctx)
		return func(signed *certificate.Certificate) (*certificate.Result, error) {
			response := new(qcmeshv1.VerifyResponse)
			return convertResponse(response, conn.Invoke(ctx, qcmeshv1connect.VerifierServiceVerifyProcedure, buildRequest(signed, includeReceipt), response))
		}, err
	}
}

func connectStreamClient(ctx context.Context, server target) (verifyFunc, error) {
	conn, err := server.dialGRPC(ctx)
	if err != nil {
		return nil, err
	}
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, qcmeshv1connect.VerifierServiceVerifyStreamProcedure)
	if err != nil {
		return nil, err
	}
	shared := &sharedStream{stream: stream, failed: make(chan struct{})}
	go func() {
		shared.err = shared.dispatchResponses()
		close(shared.failed)
	}()
	return shared.verifyCertificate, nil
}

// spreadOverConnections uses count clients in round-robin order.
func spreadOverConnections(count int, connect connectFunc) connectFunc {
	return func(b *benchmark, ctx context.Context) (_ verifyFunc, err error) {
		connections := make([]verifyFunc, count)
		for index := range connections {
			connections[index], err = connect(b, ctx)
			if err != nil {
				return nil, err
			}
		}
		var requestCount atomic.Int64
		return func(signed *certificate.Certificate) (*certificate.Result, error) {
			return connections[int(requestCount.Add(1))%count](signed)
		}, nil
	}
}

// sharedStream multiplexes concurrent callers over one VerifyStream call.
type sharedStream struct {
	stream    grpc.ClientStream
	sendMutex sync.Mutex
	lastID    atomic.Uint64
	waiting   sync.Map // request ID to chan *qcmeshv1.VerifyResponse
	failed    chan struct{}
	err       error // set before failed is closed
}

func (s *sharedStream) verifyCertificate(signed *certificate.Certificate) (*certificate.Result, error) {
	request := &qcmeshv1.VerifyStreamRequest{RequestId: s.lastID.Add(1), Certificate: apiconvert.CertificateToProto(signed)}
	responses := make(chan *qcmeshv1.VerifyResponse, 1)
	s.waiting.Store(request.RequestId, responses)
	s.sendMutex.Lock()
	err := s.stream.SendMsg(request)
	s.sendMutex.Unlock()
	if err != nil {
		return nil, err
	}
	select {
	case response := <-responses:
		return apiconvert.ResultFromProto(response)
	case <-s.failed:
		return nil, s.err
	}
}

func (s *sharedStream) dispatchResponses() error {
	for {
		var message qcmeshv1.VerifyStreamResponse
		if err := s.stream.RecvMsg(&message); err != nil {
			return err
		}
		responses, isWaiting := s.waiting.LoadAndDelete(message.RequestId)
		if !isWaiting || message.GetResponse() == nil {
			return fmt.Errorf("stream message is %v, expected a response to an open request", &message)
		}
		responses.(chan *qcmeshv1.VerifyResponse) <- message.GetResponse()
	}
}

func newJSONClient(httpVersion int, includeReceipt bool) stockClient {
	return func(ctx context.Context, server target) (verifyFunc, error) {
		httpClient, baseURL := server.newHTTPClient(ctx, httpVersion)
		service := qcmeshv1connect.NewVerifierServiceClient(httpClient, baseURL, connect.WithProtoJSON())
		return func(signed *certificate.Certificate) (*certificate.Result, error) {
			return convertResponse(service.Verify(ctx, buildRequest(signed, includeReceipt)))
		}, nil
	}
}

func (b *benchmark) connectCommand(ctx context.Context) (verifyFunc, error) {
	return func(signed *certificate.Certificate) (*certificate.Result, error) {
		input, err := protojson.Marshal(buildRequest(signed, false))
		if err != nil {
			return nil, err
		}
		output, err := b.runCommand(ctx, input, "verify", "--json", "-")
		if err != nil {
			return nil, err
		}
		response := new(qcmeshv1.VerifyResponse)
		return convertResponse(response, protojson.Unmarshal(output, response))
	}, nil
}

func (b *benchmark) runCommand(ctx context.Context, input []byte, arguments ...string) ([]byte, error) {
	command := harness.NewCommand(ctx, "", b.Executable, append([]string{"--directory", b.mesh.Directory}, arguments...)...)
	command.Stdin = bytes.NewReader(input)
	return harness.CaptureOutput(command)
}
