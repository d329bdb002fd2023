package interfaces

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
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

func (b *benchmark) openClient(ctx context.Context) (*client.Client, error) {
	opened, err := client.New(b.clientConfig)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { opened.Close() })
	return opened, opened.Connect(ctx)
}

func (b *benchmark) connectGoClient(ctx context.Context) (verifyFunc, error) {
	opened, err := b.openClient(ctx)
	return func(signed *certificate.Certificate) (*certificate.Result, error) { return opened.Verify(ctx, signed) }, err
}

// newFrameConnector uses the Go client's protocol at one node, without hedges or retries.
func newFrameConnector(node int) connectFunc {
	return func(b *benchmark, ctx context.Context) (verifyFunc, error) {
		opened, err := b.openClient(ctx)
		return func(signed *certificate.Certificate) (*certificate.Result, error) {
			return opened.VerifyAt(ctx, b.clientConfig.Endpoints[node], signed)
		}, err
	}
}

func (b *benchmark) dialGRPC(ctx context.Context) (*grpc.ClientConn, error) {
	conn, err := grpc.NewClient(b.clientConfig.Endpoints[ownerNode], grpc.WithTransportCredentials(credentials.NewTLS(b.clientConfig.TLS)))
	if err == nil {
		context.AfterFunc(ctx, func() { conn.Close() })
	}
	return conn, err
}

func buildRequest(signed *certificate.Certificate) *qcmeshv1.VerifyRequest {
	return &qcmeshv1.VerifyRequest{Certificate: apiconvert.CertificateToProto(signed)}
}

func convertResponse(response *qcmeshv1.VerifyResponse, err error) (*certificate.Result, error) {
	if err != nil {
		return nil, err
	}
	return apiconvert.ResultFromProto(response)
}

func (b *benchmark) connectGRPCUnary(ctx context.Context) (verifyFunc, error) {
	conn, err := b.dialGRPC(ctx)
	return func(signed *certificate.Certificate) (*certificate.Result, error) {
		response := new(qcmeshv1.VerifyResponse)
		return convertResponse(response, conn.Invoke(ctx, qcmeshv1connect.VerifierServiceVerifyProcedure, buildRequest(signed), response))
	}, err
}

func (b *benchmark) connectGRPCStream(ctx context.Context) (verifyFunc, error) {
	conn, err := b.dialGRPC(ctx)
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

func newJSONConnector(httpVersion int) connectFunc {
	return func(b *benchmark, ctx context.Context) (verifyFunc, error) {
		transport := &http.Transport{TLSClientConfig: b.clientConfig.TLS.Clone(), Protocols: new(http.Protocols), MaxIdleConnsPerHost: highConcurrency}
		if httpVersion == 1 {
			transport.Protocols.SetHTTP1(true)
		} else {
			transport.Protocols.SetHTTP2(true)
			transport.MaxConnsPerHost = 1
		}
		context.AfterFunc(ctx, transport.CloseIdleConnections)
		service := qcmeshv1connect.NewVerifierServiceClient(&http.Client{Transport: transport}, "https://"+b.clientConfig.Endpoints[ownerNode], connect.WithProtoJSON())
		return func(signed *certificate.Certificate) (*certificate.Result, error) {
			return convertResponse(service.Verify(ctx, buildRequest(signed)))
		}, nil
	}
}

func (b *benchmark) connectCommand(ctx context.Context) (verifyFunc, error) {
	return func(signed *certificate.Certificate) (*certificate.Result, error) {
		input, err := protojson.Marshal(buildRequest(signed))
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
