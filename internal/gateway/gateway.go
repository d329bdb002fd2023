// Package gateway is a local sidecar that serves qcmesh.v1.VerifierService without
// TLS, through the Go client. It gives services in other languages that client's
// routing and failover. Whoever can connect to it acts with its TLS identity.
//
// It may import the client, node/api, and the layers up to rpc.
package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"runtime"
	"sync"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/base/endpoint"
	"github.com/wilhaven/qcmesh/internal/base/logging"
	"github.com/wilhaven/qcmesh/internal/node/api"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/rpc/router"
)

// heapBallastBytes is an allocation that is never written. It raises the garbage collector's
// goal by a constant, since a gateway's own heap would be collected every few hundred calls.
const heapBallastBytes = 32 << 20

// service implements qcmesh.v1.VerifierService.
type service struct {
	api.Verifier
	*reader
}

// Serve serves the mesh of config on listener until ctx ends. It needs no verifier
// to be reachable when it starts, but fails if the first one reports a mesh that is too
// large for the file descriptor limit. It serves metrics and probes on metricsListener, unless
// that is nil. It closes both listeners. logger must not block.
func Serve(ctx context.Context, listener, metricsListener net.Listener, config client.Config, logger *slog.Logger) error {
	defer listener.Close()
	if metricsListener != nil {
		defer metricsListener.Close()
	}
	limit, err := readDescriptorLimit()
	if err != nil {
		return err
	}
	defer runtime.KeepAlive(make([]byte, heapBallastBytes))
	mesh, err := client.New(config)
	if err != nil {
		return err
	}
	defer mesh.Close()
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	internals := router.GetClientInternals(mesh)
	reads := &reader{http: &router.CheckedHTTPClient{Client: internals.HTTP, Directory: internals.Directory}, descriptorLimit: limit}
	failure := make(chan error, 1)
	background.Go(func() {
		failure <- reads.followTopology(ctx)
		cancel()
	})
	background.Go(func() {
		if err := mesh.Connect(ctx); err != nil && ctx.Err() == nil {
			logger.Warn("cannot connect to the mesh yet", "error", err)
		}
	})

	if internals.Revocations != nil {
		background.Go(func() { logRevocationErrors(ctx, internals.Revocations, logger) })
	}

	metrics := newCallMetrics()
	if metricsListener != nil {
		logger.Info("serving metrics", "address", metricsListener.Addr().String())
		background.Go(func() { serveMetrics(ctx, metricsListener, newMetricsHandler(ctx, metrics, reads), logger) })
	}

	handler := api.NewHandler(service{api.Verifier{Backend: &backend{internals.Router, internals.Directory, logger, metrics}}, reads})
	activity := new(activity)
	server, limited := newServer(admitRequests(handler, listener.Addr(), activity), evictingListener{listener, internals}, activity)
	server.ErrorLog = logging.NewErrorLog(logger, "HTTP server error")
	background.Go(func() {
		<-ctx.Done()
		shutDownServer(server, activity)
	})
	logger.Info("listening", "network", listener.Addr().Network(), "address", listener.Addr().String())
	if err := server.Serve(limited); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return <-failure
}

// admitRequests passes on each request within its connection's shares, and counts it toward activity.
func admitRequests(next http.Handler, address net.Addr, activity *activity) http.Handler {
	_, isTCP := address.(*net.TCPAddr)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		activity.beginOperation()
		defer activity.endOperation()
		if err := checkNotFromBrowser(r); isTCP && err != nil {
			api.WriteError(w, r, connect.CodePermissionDenied, err)
			return
		}
		getConnection(r.Context()).caller.Serve(next, w, r, clientwire.MaxRequestBytes)
	})
}

// checkNotFromBrowser rejects what a web page can send to a loopback port. A page
// of another origin causes an Origin header, and one whose DNS name resolves to a
// loopback address causes that name in the Host header. In addition, Connect
// rejects every content type that a browser sends without a preflight request.
func checkNotFromBrowser(r *http.Request) error {
	if origin := r.Header.Get("Origin"); origin != "" {
		return fmt.Errorf("header Origin is %.100q, expected none: the gateway does not serve web pages", origin)
	}
	if _, isLoopback := endpoint.ParseLoopbackHost((&url.URL{Host: r.Host}).Hostname()); !isLoopback {
		return fmt.Errorf("header Host is %.100q, expected localhost or a loopback IP address", r.Host)
	}
	return nil
}
