package gateway

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/grpc"

	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// isolatedNode is a verifier that never learns of its revocation. It alone has a record of every key.
type isolatedNode struct {
	qcmeshv1connect.UnimplementedVerifierServiceHandler
}

func (isolatedNode) GetRecord(context.Context, *qcmeshv1.GetRecordRequest) (*qcmeshv1.GetRecordResponse, error) {
	return new(qcmeshv1.GetRecordResponse), nil
}

func (isolatedNode) GetTopology(context.Context, *qcmeshv1.GetTopologyRequest) (*qcmeshv1.GetTopologyResponse, error) {
	return new(qcmeshv1.GetTopologyResponse), nil
}

// startIsolatedNode serves isolatedNode with the key of node-4, and adds it to the client's endpoints.
func startIsolatedNode(t *testing.T, mesh *meshtest.Mesh) {
	directory := config.GetNodeDirectory(mesh.Directory, 4)
	keyPair, err := tls.LoadX509KeyPair(filepath.Join(directory, "cert.pem"), filepath.Join(directory, "key.pem"))
	meshtest.RequireNoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	meshtest.RequireNoError(t, err)
	_, handler := qcmeshv1connect.NewVerifierServiceHandler(isolatedNode{})
	server := &http.Server{Handler: handler, TLSConfig: &tls.Config{Certificates: []tls.Certificate{keyPair}}, ErrorLog: log.New(io.Discard, "", 0)}
	go func() { _ = server.ServeTLS(listener, "", "") }()
	t.Cleanup(func() { server.Close() })
	_, endpoints := mesh.OpenClient()
	content, err := json.Marshal(client.Config{Endpoints: append(endpoints, listener.Addr().String())})
	meshtest.RequireNoError(t, err)
	meshtest.RequireNoError(t, os.WriteFile(filepath.Join(meshdirectory.GetClientDirectory(mesh.Directory), "config.json"), content, 0o600))
}

func TestGatewayTakesNoReadFromARevokedNode(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	signed := meshtest.SignFirst(mesh.RegisterCommittee("eur"), 1)
	startIsolatedNode(t, mesh)
	readFromIsolatedNode := func(conn *grpc.ClientConn) error {
		return conn.Invoke(t.Context(), qcmeshv1connect.VerifierServiceGetRecordProcedure, &qcmeshv1.GetRecordRequest{Committee: "unregistered"}, new(qcmeshv1.GetRecordResponse))
	}
	mesh.KillNodes(0, 1, 2, 3, 4)
	conn := dialGateway(t, startGateway(t, mesh))
	meshtest.WaitUntil(t, func() error { return readFromIsolatedNode(conn) })
	mesh.StartNodes(0, 1, 2, 3, 4)
	mesh.KillNodes(4)
	mesh.RunCommand(0, "identity", "revoke", "node-4", "--force")

	meshtest.WaitUntil(t, func() error {
		waitForReason(t, conn, signed, qcmeshv1.Reason_REASON_QUORUM_MET)
		if readFromIsolatedNode(conn) == nil {
			return errors.New("the revoked node answers on its open connection")
		}
		return nil
	})
	for range 10 { // each start chooses its first verifier at random
		if readFromIsolatedNode(dialGateway(t, startGateway(t, mesh))) == nil {
			t.Fatal("the revoked node answers the first read of a new gateway")
		}
	}
}

func TestReadsFollowTheReplacementOfAllNodes(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	signed := meshtest.SignFirst(mesh.RegisterCommittee("usd"), 1)
	conn := dialGateway(t, startGateway(t, mesh))
	waitForRead(t, conn, qcmeshv1connect.VerifierServiceGetTopologyProcedure, new(qcmeshv1.GetTopologyRequest), new(qcmeshv1.GetTopologyResponse))
	for _, node := range meshtest.ListOwners(0) {
		mesh.KillNodes(node)
		mesh.RunCommand(0, "topology", "replace", node.String(), "--host", "127.0.0.2")
		mesh.StartNodes(node)
		waitForReason(t, conn, signed, qcmeshv1.Reason_REASON_QUORUM_MET)
	}
	// The gateway has a verdict from the new addresses, so its next read must use them too.
	meshtest.RequireNoError(t, conn.Invoke(t.Context(), qcmeshv1connect.VerifierServiceGetTopologyProcedure, new(qcmeshv1.GetTopologyRequest), new(qcmeshv1.GetTopologyResponse)))
}
