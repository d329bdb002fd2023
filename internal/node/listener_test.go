package node

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"testing"

	"github.com/wilhaven/qcmesh/internal/node/eventloop"
	"github.com/wilhaven/qcmesh/internal/rpc/transport"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// http.Server repeats the handshake of a *tls.Conn, finds it complete, and serves its buffered requests, although it has no admission.
func TestHandshakeThatCompletesAsItTimesOutIsNotServed(t *testing.T) {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	leaf, err := x509.CreateCertificate(rand.Reader, new(x509.Certificate), new(x509.Certificate), publicKey, privateKey)
	require.NoError(t, err)
	certificates := []tls.Certificate{{Certificate: [][]byte{leaf}, PrivateKey: privateKey}}
	inner, err := transport.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer inner.Close()
	go func() {
		dialer := tls.Dialer{Config: &tls.Config{Certificates: certificates, InsecureSkipVerify: true}}
		if conn, err := dialer.DialContext(t.Context(), "tcp", inner.Addr().String()); err == nil {
			context.AfterFunc(t.Context(), func() { conn.Close() })
		}
	}()
	socket, err := inner.Accept()
	require.NoError(t, err)
	defer socket.Close()

	handshakeContext, endHandshake := context.WithCancel(t.Context())
	defer endHandshake()
	limiter := transport.NewHandshakeLimiter(1, func(context.Context) error { return nil })
	l := &protocolListener{ctx: handshakeContext, server: &server{loop: &eventloop.Loop{Handshakes: limiter}}, accepted: make(chan acceptResult, 1)}
	// The client sends its last flight in one write, so the rest of the handshake is buffered when VerifyConnection runs.
	conn := tls.Server(socket, &tls.Config{
		Certificates: certificates, ClientAuth: tls.RequireAnyClientCert, SessionTicketsDisabled: true,
		VerifyConnection: func(tls.ConnectionState) error {
			endHandshake()
			l.ctx = t.Context() // As after a timeout, the listener stays open.
			return nil
		},
	})
	l.dispatchConnection(conn)
	require.Equal(t, "the handshake is complete", conn.ConnectionState().HandshakeComplete, true)
	require.Equal(t, "the connections for http.Server", len(l.accepted), 0)
}
