package interfaces

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/wilhaven/qcmesh/bench/internal/harness"
)

const (
	gatewayStartTimeout = 30 * time.Second
	gatewayPollInterval = 10 * time.Millisecond
)

// target is a server of gRPC and JSON.
type target struct {
	network, address string
	// tls is nil for the gateway.
	tls *tls.Config
}

// targetFunc returns a target that serves until ctx ends.
type targetFunc func(b *benchmark, ctx context.Context) (target, error)

func newVerifierTarget(node int) targetFunc {
	return func(b *benchmark, _ context.Context) (target, error) { return b.getVerifier(node), nil }
}

func (b *benchmark) getVerifier(node int) target {
	return target{"tcp", b.clientConfig.Endpoints[node], b.clientConfig.TLS}
}

// startGateway starts the gateway at its first call. Executables without that command
// can thus run the other rows.
func (b *benchmark) startGateway(ctx context.Context) (target, error) {
	socket := target{network: "unix", address: filepath.Join(b.mesh.Directory, "gateway.sock")}
	if b.gateway != nil {
		return socket, nil
	}
	command := harness.NewCommand(context.WithoutCancel(ctx), "", b.Executable, "gateway", "--directory", b.mesh.Directory, "--listen", "unix:"+socket.address)
	if err := command.Start(); err != nil {
		return target{}, err
	}
	b.gateway = command
	for start := time.Now(); ; time.Sleep(gatewayPollInterval) {
		conn, err := socket.dial(ctx)
		if err == nil {
			return socket, conn.Close()
		}
		if ctx.Err() != nil || time.Since(start) > gatewayStartTimeout {
			return target{}, fmt.Errorf("connect to the gateway: %w", err)
		}
	}
}

func stopProcess(command *exec.Cmd) {
	if command != nil {
		_, _ = command.Process.Kill(), command.Wait() // Wait reports the signal
	}
}

func (t target) dial(ctx context.Context) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, t.network, t.address)
}

// dialGRPC returns a connection that is closed when ctx ends.
func (t target) dialGRPC(ctx context.Context) (*grpc.ClientConn, error) {
	name, security := t.address, credentials.NewTLS(t.tls)
	if t.tls == nil {
		name, security = "unix:"+t.address, insecure.NewCredentials()
	}
	conn, err := grpc.NewClient(name, grpc.WithTransportCredentials(security))
	if err == nil {
		context.AfterFunc(ctx, func() { conn.Close() })
	}
	return conn, err
}

// newHTTPClient returns a client with one HTTP/2 connection, or with an HTTP/1.1
// connection per outstanding request. Its connections are closed when ctx ends.
func (t target) newHTTPClient(ctx context.Context, httpVersion int) (httpClient *http.Client, baseURL string) {
	transport := &http.Transport{
		DialContext:     func(ctx context.Context, _, _ string) (net.Conn, error) { return t.dial(ctx) },
		TLSClientConfig: t.tls.Clone(), Protocols: new(http.Protocols), MaxIdleConnsPerHost: highConcurrency,
	}
	if httpVersion == 1 {
		transport.Protocols.SetHTTP1(true)
	} else {
		transport.Protocols.SetHTTP2(true)
		transport.Protocols.SetUnencryptedHTTP2(true)
		transport.MaxConnsPerHost = 1
	}
	context.AfterFunc(ctx, transport.CloseIdleConnections)
	if t.tls == nil {
		return &http.Client{Transport: transport}, "http://localhost"
	}
	return &http.Client{Transport: transport}, "https://" + t.address
}
