package client_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/operations/ca"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

type statusService struct {
	qcmeshv1connect.UnimplementedVerifierServiceHandler
}

func (statusService) GetStatus(context.Context, *qcmeshv1.GetStatusRequest) (*qcmeshv1.GetStatusResponse, error) {
	return new(qcmeshv1.GetStatusResponse), nil
}

// listenForService returns a listener, a client of its address, and the CA that this client trusts.
func listenForService(t *testing.T) (net.Listener, qcmeshv1connect.VerifierServiceClient, *ca.CA) {
	authority, err := ca.New()
	require.NoError(t, err)
	identity, err := authority.NewCredentials(credentials.FromName("client"))
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	verifier, err := client.New(client.Config{Endpoints: []string{listener.Addr().String()}, TLS: identity.ClientConfig()})
	require.NoError(t, err)
	t.Cleanup(func() { verifier.Close() })
	return listener, verifier.Service(listener.Addr().String()), authority
}

func TestServiceReplacesAConnectionWhoseServerCertificateExpires(t *testing.T) {
	t.Parallel()
	listener, service, authority := listenForService(t)
	var handshakeCount atomic.Int64
	_, handler := qcmeshv1connect.NewVerifierServiceHandler(statusService{})
	server := &http.Server{Handler: handler, ErrorLog: log.New(io.Discard, "", 0), TLSConfig: &tls.Config{
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			handshakeCount.Add(1)
			node, err := authority.WithValidity(2*time.Second).NewCredentials(credentials.FromName("node-0"), "127.0.0.1")
			if err != nil {
				return nil, err
			}
			return node.ServerConfig().GetCertificate(hello)
		},
	}}
	go func() { _ = server.ServeTLS(listener, "", "") }()
	defer server.Close()
	const expectedCount = 4 // above the client's limit of connections
	meshtest.WaitUntil(t, func() error {
		if _, err := service.GetStatus(t.Context(), new(qcmeshv1.GetStatusRequest)); err != nil {
			return err
		}
		if count := handshakeCount.Load(); count < expectedCount {
			return fmt.Errorf("handshake count is %d, expected %d", count, expectedCount)
		}
		return nil
	})
}

func TestCallsToAHungVerifierShareTheirDials(t *testing.T) {
	t.Parallel()
	listener, service, _ := listenForService(t)
	var acceptedCount atomic.Int64
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			acceptedCount.Add(1)
			context.AfterFunc(t.Context(), func() { conn.Close() })
		}
	}()
	const callCount = 100
	for range callCount {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Millisecond)
		_, err := service.GetStatus(ctx, new(qcmeshv1.GetStatusRequest))
		cancel()
		require.Equal(t, "the call failed", err != nil, true)
	}
	// Each dial that reaches its timeout of 10 s permits another.
	if count := acceptedCount.Load(); count > callCount/10 {
		t.Errorf("%d calls opened %d connections, expected at most %d", callCount, count, callCount/10)
	}
}
