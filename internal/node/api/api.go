// Package api serves qcmesh.v1.VerifierService as gRPC and JSON, together with the
// standard health and reflection services. Verifiers and gateways both use it, so
// they have the same validation, errors and limits.
package api

import (
	"context"
	"math"
	"net"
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
	// maxConnectionStreams calls with bodies of 3,500 bytes and a Content-Length fit an identity's
	// share of memory. A larger burst waits in its HTTP/2 client, and gets no error.
	maxConnectionStreams = 2048

	// These bound what net/http buffers for a connection and for a stream that is not read.
	maxFrameBytes        = 16 << 10
	maxStreamWindowBytes = 256 << 10
	// connectionWindowBytes covers the windows of all streams, so that those which are not read
	// stop no other request. MeteredConn charges what is really buffered.
	connectionWindowBytes = maxConnectionStreams * maxStreamWindowBytes

	// reflectionPathPrefix matches both versions of the reflection service.
	reflectionPathPrefix = "/grpc.reflection."
)

// HandlerOptions apply to every service.
var HandlerOptions = connect.WithHandlerOptions(
	connect.WithCodec(binaryProtobuf{}), connect.WithCodec(strictJSON("json")), connect.WithCodec(strictJSON("json; charset=utf-8")),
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
		options = connect.WithHandlerOptions(options, connect.WithInterceptors(shutdownInterceptor{}))
		addHealthService(mux, service, serviceNames, options)
		mux.Handle(grpcreflect.NewHandlerV1(reflector, options))
		mux.Handle(grpcreflect.NewHandlerV1Alpha(reflector, options))
		return mux
	})
}

// NewServer returns an HTTP/1.1 server with the API's timeouts. EnableHTTP2 adds
// HTTP/2. Each connection must be or embed a MeteredConn, and is passed
// to onClosed when it has ended.
func NewServer(handler http.Handler, onClosed func(net.Conn)) *http.Server {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	server := &http.Server{
		Handler: reportRequests(handler),
		// The handler of "OPTIONS *" would read a body outside every share.
		DisableGeneralOptionsHandler: true,
		ConnState: func(conn net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				onClosed(conn)
			} else if metered := getMeteredConn(conn); metered != nil && state == http.StateIdle {
				metered.unserved.remove(math.MaxInt) // the connection has no stream
			}
		},
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, conn)
		},
		Protocols:    &protocols,
		ReadTimeout:  ReadTimeout,
		WriteTimeout: writeTimeout,
		HTTP2: &http.HTTP2Config{
			WriteByteTimeout: writeTimeout, MaxConcurrentStreams: maxConnectionStreams,
			MaxReadFrameSize: maxFrameBytes, MaxReceiveBufferPerStream: maxStreamWindowBytes, MaxReceiveBufferPerConnection: connectionWindowBytes,
		},
		MaxHeaderBytes: maxHeaderBytes,
		IdleTimeout:    idleTimeout,
	}
	endStreamsOnShutdown(server)
	return server
}

// EnableHTTP2 makes a server from NewServer also serve HTTP/2, on connections without TLS or after it.
func EnableHTTP2(server *http.Server) { server.Protocols.SetUnencryptedHTTP2(true) }

type connKey struct{}

// GetConn returns the connection of a request to a server from NewServer, or nil for any other ctx.
func GetConn(ctx context.Context) net.Conn {
	conn, _ := ctx.Value(connKey{}).(net.Conn)
	return conn
}

var errorWriter = connect.NewErrorWriter()

// WriteError rejects a request, in the request's own protocol.
func WriteError(w http.ResponseWriter, r *http.Request, code connect.Code, err error) {
	_ = errorWriter.Write(w, r, connect.NewError(code, err)) // fails only if the client has gone
}
