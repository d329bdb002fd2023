package client_test

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// oversizedVerifier has a node's key, and exceeds the size limit of every response.
type oversizedVerifier struct {
	qcmeshv1connect.UnimplementedVerifierServiceHandler
}

func (oversizedVerifier) GetStatus(context.Context, *qcmeshv1.GetStatusRequest) (*qcmeshv1.GetStatusResponse, error) {
	return &qcmeshv1.GetStatusResponse{NodeId: strings.Repeat("a", 4<<20)}, nil
}

func TestOversizedResponsesAreRejected(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "mesh")
	meshtest.RunCommand(t, 0, "init", "--directory", directory, "--nodes", "5")
	nodeCredentials, err := credentials.LoadCredentials(config.GetNodeDirectory(directory, 0))
	meshtest.RequireNoError(t, err)
	_, handler := qcmeshv1connect.NewVerifierServiceHandler(oversizedVerifier{})
	tlsConfig := nodeCredentials.ServerConfig()
	tlsConfig.NextProtos = []string{"h2", clientwire.VerifyProtocol}
	listener, err := tls.Listen("tcp", "127.0.0.1:0", tlsConfig)
	meshtest.RequireNoError(t, err)
	server := &http.Server{Handler: handler, Protocols: new(http.Protocols)}
	server.Protocols.SetHTTP2(true)
	server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		clientwire.VerifyProtocol: func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
			_ = binary.Write(conn, binary.LittleEndian, uint32(clientwire.MaxRequestBytes+1))
			_, _ = io.Copy(io.Discard, conn)
		},
	}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Close() })
	endpoint := listener.Addr().String()
	clientConfig, err := client.LoadConfig(meshdirectory.GetClientDirectory(directory))
	meshtest.RequireNoError(t, err)
	clientConfig.Endpoints = []string{endpoint}
	verifier, err := client.New(clientConfig)
	meshtest.RequireNoError(t, err)
	t.Cleanup(func() { verifier.Close() })

	_, err = verifier.Service(endpoint).GetStatus(meshtest.NewContext(t), new(qcmeshv1.GetStatusRequest))
	meshtest.RequireEqual(t, "the code of "+fmt.Sprint(err), connect.CodeOf(err), connect.CodeResourceExhausted)

	_, err = verifier.VerifyAt(meshtest.NewContext(t), endpoint, meshtest.SignFirst(demo.NewCommittee("local", "eur"), 1))
	if expected := strconv.Itoa(clientwire.MaxRequestBytes + 1); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("VerifyAt has error %v, expected one that names the frame's %s bytes", err, expected)
	}
}
