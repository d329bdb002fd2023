package api

import (
	"context"
	"errors"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// shutdownTimeout exceeds the 2 s within which every Verify call is answered.
const shutdownTimeout = 3 * time.Second

var errShuttingDown = errors.New("the server is shutting down; send the unanswered requests to another")

// Shutdown stops a server from NewServer. It refuses new connections, sends GOAWAY, and
// lets open calls finish for up to shutdownTimeout or until ctx ends. The backend must run until it returns.
func Shutdown(ctx context.Context, server *http.Server) {
	ctx, cancel := context.WithTimeout(ctx, shutdownTimeout)
	defer cancel()
	if server.Shutdown(ctx) != nil {
		_ = server.Close() // its listeners are already closed
	}
}

// shutdownKey selects, in a request's context, a context that ends when Shutdown starts.
type shutdownKey struct{}

func isShuttingDown(ctx context.Context) bool {
	shutdown, isSet := ctx.Value(shutdownKey{}).(context.Context)
	return isSet && shutdown.Err() != nil
}

// shutdownInterceptor ends the streams of health and reflection with unavailable at a shutdown. After
// OK, a client would keep the last status.
type shutdownInterceptor struct{}

func (shutdownInterceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc { return next }

func (shutdownInterceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (shutdownInterceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		err := next(ctx, conn)
		if isShuttingDown(ctx) {
			return connect.NewError(connect.CodeUnavailable, errShuttingDown)
		}
		return err
	}
}

// endStreamsOnShutdown wraps the handler of server. A stream has no end of its own, so
// it would otherwise delay every shutdown and then lose its outstanding responses.
func endStreamsOnShutdown(server *http.Server) {
	shutdown, startShutdown := context.WithCancel(context.Background())
	server.RegisterOnShutdown(startShutdown)
	next := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !isStreamProcedure(r.URL.Path) {
			next.ServeHTTP(w, r)
			return
		}
		ctx, cancel := context.WithCancel(context.WithValue(r.Context(), shutdownKey{}, shutdown))
		defer cancel()
		defer context.AfterFunc(shutdown, func() {
			_ = r.Body.Close() // interrupts a read
			// VerifyStream goes on to answer the requests that it has read.
			if r.URL.Path != qcmeshv1connect.VerifierServiceVerifyStreamProcedure {
				cancel()
			}
		})()
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}
