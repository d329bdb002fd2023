package client_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/rpc/router"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

func TestServiceClosesAConnectionWhosePacketsAreLost(t *testing.T) {
	t.Parallel()
	listener, service, authority := listenForService(t)
	node, err := authority.NewCredentials(credentials.FromName("node-0"), "127.0.0.1")
	require.NoError(t, err)
	_, handler := qcmeshv1connect.NewVerifierServiceHandler(statusService{})
	accepted := make(chan net.Conn, 8)
	server := &http.Server{
		Handler: handler, ErrorLog: log.New(io.Discard, "", 0), TLSConfig: &tls.Config{GetCertificate: node.ServerConfig().GetCertificate},
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			accepted <- conn.(*tls.Conn).NetConn()
			return ctx
		},
	}
	go func() { _ = server.ServeTLS(listener, "", "") }()
	defer server.Close()
	_, err = service.GetStatus(t.Context(), new(qcmeshv1.GetStatusRequest))
	require.NoError(t, err)

	socket, err := (<-accepted).(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(descriptor uintptr) {
		dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll))
	}))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second) // an HTTP/2 ping fails after 25 s
	defer cancel()
	_, err = service.GetStatus(ctx, new(qcmeshv1.GetStatusRequest))
	require.Equal(t, "the code of the call on the silent connection", connect.CodeOf(err), connect.CodeUnavailable)
}

func TestServiceKeepsAConnectionWhoseVerifierDoesNotRead(t *testing.T) {
	t.Parallel()
	listener, _, authority := listenForService(t)
	node, err := authority.NewCredentials(credentials.FromName("node-0"), "127.0.0.1")
	require.NoError(t, err)
	identity, err := authority.NewCredentials(credentials.FromName("client"))
	require.NoError(t, err)
	verifier, err := client.New(client.Config{Endpoints: []string{listener.Addr().String()}, TLS: identity.ClientConfig()})
	require.NoError(t, err)
	defer verifier.Close()
	go func() {
		if socket, err := listener.Accept(); err == nil {
			defer socket.Close()
			_ = tls.Server(socket, &tls.Config{GetCertificate: node.ServerConfig().GetCertificate}).HandshakeContext(t.Context())
			<-t.Context().Done()
		}
	}()
	conn, err := router.GetClientInternals(verifier).HTTP.Transport.(*http.Transport).DialTLSContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	require.NoError(t, conn.SetWriteDeadline(time.Now().Add(4*time.Second)))
	for buffer := make([]byte, 1<<16); err == nil; {
		_, err = conn.Write(buffer)
	}
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the write failed with %v, expected it to block until its deadline", err)
	}
}
