// Package api serves qcmesh.v1.VerifierService as gRPC and JSON, together with the
// standard health and reflection services. Verifiers and gateways both use it, so
// they have the same validation, errors and limits.
package api

import (
	"math"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

const (
	// ReadTimeout covers a request's header and body, and writeTimeout the whole
	// call. Neither applies to a stream.
	ReadTimeout    = 10 * time.Second
	writeTimeout   = 30 * time.Second
	idleTimeout    = 5 * time.Minute
	maxHeaderBytes = 16 << 10
	// maxConnectionStreams exceeds an identity's limits, so that a client that uses one
	// HTTP/2 connection meets those limits and their error instead of blocking.
	maxConnectionStreams = 8192 + 256 + 1

	// These bound what net/http buffers for a connection and for a stream that is not read.
	maxFrameBytes        = 16 << 10
	maxStreamWindowBytes = 256 << 10

	// reflectionPathPrefix matches both versions of the reflection service.
	reflectionPathPrefix = "/grpc.reflection."
)

// HandlerOptions apply to every service.
var HandlerOptions = connect.WithHandlerOptions(
	connect.WithCodec(strictJSON("json")), connect.WithCodec(strictJSON("json; charset=utf-8")),
	// Large responses are mostly keys and signatures, which do not compress.
	connect.WithCompressMinBytes(math.MaxInt))

// NewHandler serves service, health and reflection. Reflection also lists
// otherServiceNames. Requests must reach the handler through Caller.Serve.
func NewHandler(service qcmeshv1connect.VerifierServiceHandler, otherServiceNames ...string) http.Handler {
	serviceNames := append([]string{qcmeshv1connect.VerifierServiceName, grpchealth.HealthV1ServiceName}, otherServiceNames...)
	reflector := grpcreflect.NewStaticReflector(serviceNames...)
	return chargeDecompression(clientwire.MaxRequestBytes, func(limit connect.HandlerOption) http.Handler {
		mux, options := http.NewServeMux(), connect.WithHandlerOptions(HandlerOptions, limit)
		mux.Handle(qcmeshv1connect.NewVerifierServiceHandler(service, options))
		mux.Handle(grpchealth.NewHandler(&healthChecker{service, serviceNames}, options))
		mux.Handle(grpcreflect.NewHandlerV1(reflector, options))
		mux.Handle(grpcreflect.NewHandlerV1Alpha(reflector, options))
		return mux
	})
}

// NewServer returns an HTTP/1.1 server with the API's timeouts. The caller adds
// HTTP/2 to its Protocols.
func NewServer(handler http.Handler) *http.Server {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	server := &http.Server{
		Handler:      handler,
		Protocols:    &protocols,
		ReadTimeout:  ReadTimeout,
		WriteTimeout: writeTimeout,
		HTTP2: &http.HTTP2Config{
			WriteByteTimeout: writeTimeout, MaxConcurrentStreams: maxConnectionStreams,
			MaxReadFrameSize: maxFrameBytes, MaxReceiveBufferPerStream: maxStreamWindowBytes,
		},
		MaxHeaderBytes: maxHeaderBytes,
		IdleTimeout:    idleTimeout,
	}
	endStreamsOnShutdown(server)
	return server
}

var errorWriter = connect.NewErrorWriter()

// WriteError rejects a request, in the request's own protocol.
func WriteError(w http.ResponseWriter, r *http.Request, code connect.Code, err error) {
	_ = errorWriter.Write(w, r, connect.NewError(code, err)) // fails only if the client has gone
}
