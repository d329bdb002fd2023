package meshclient

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/rpc/dial"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func TestSilentConnectionFailsBeforeTheDefaultTimeout(t *testing.T) {
	server := httptest.NewUnstartedServer(nil) // It only provides the certificates.
	server.EnableHTTP2 = true
	server.StartTLS()
	server.Close()
	synctest.Test(t, func(t *testing.T) {
		local, remote := net.Pipe()
		defer remote.Close()
		go func() { _, _ = io.Copy(io.Discard, tls.Server(remote, server.TLS)) }()
		observer := &Observer{Addresses: topology.AddressBook{Nodes: []topology.Address{{API: "127.0.0.1"}}}, HTTP: newHTTPClient(server.Client().Transport.(*http.Transport).TLSClientConfig)}
		transport := observer.HTTP.Transport.(*http.Transport)
		transport.DialTLSContext = func(ctx context.Context, _, address string) (net.Conn, error) {
			return dial.NewTLSHandshake(address, transport.TLSClientConfig.Clone())(ctx, local)
		}
		ctx, cancel := context.WithTimeout(t.Context(), DefaultTimeout)
		defer cancel()
		start := time.Now()
		_, err := observer.GetNodeClient(0).GetStatus(ctx, new(qcmeshv1.GetStatusRequest))
		if elapsed := time.Since(start); err == nil || elapsed == 0 || elapsed >= DefaultTimeout {
			t.Errorf("error is %v after %s, expected a lost connection within %s", err, elapsed, DefaultTimeout)
		}
	})
}
