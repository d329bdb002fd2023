package client_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/rpc/transport"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// openWithOneSeed returns a client whose configuration has only node 0, and no group size.
func openWithOneSeed(t *testing.T, mesh *meshtest.Mesh, isCoordinated bool) *client.Client {
	config, err := client.LoadConfig(meshdirectory.GetClientDirectory(mesh.Directory))
	meshtest.RequireNoError(t, err)
	opened, err := client.New(client.Config{Endpoints: config.Endpoints[:1], TLS: config.TLS, Coordinated: isCoordinated})
	meshtest.RequireNoError(t, err)
	t.Cleanup(func() { opened.Close() })
	return opened
}

func requireAcceptance(t *testing.T, verifier *client.Client, signed *certificate.Certificate) {
	t.Helper()
	result, err := verifier.Verify(meshtest.NewContext(t), signed)
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "the reason", result.Reason, certificate.ReasonQuorumMet)
}

func TestClientLearnsANewEpochAfterItsOnlySeedDies(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	first := mesh.RegisterCommittee("first")
	clients := []*client.Client{openWithOneSeed(t, mesh, false), openWithOneSeed(t, mesh, true)}
	for _, verifier := range clients {
		requireAcceptance(t, verifier, meshtest.SignFirst(first, mesh.FindRound(first, 0)))
	}
	mesh.KillNodes(0)
	second := mesh.RegisterCommittee("second")
	for _, verifier := range clients {
		requireAcceptance(t, verifier, meshtest.SignFirst(second, mesh.FindRound(second, 1)))
	}
}

func TestCanceledContextSendsNothing(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	committee := mesh.RegisterCommittee("payments")
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	for index, isCoordinated := range []bool{false, true} {
		verifier, round := openWithOneSeed(t, mesh, isCoordinated), uint64(index)
		meshtest.RequireNoError(t, verifier.Connect(meshtest.NewContext(t)))
		_, err := verifier.Verify(canceled, meshtest.SignFirst(committee, round))
		requireError(t, "Verify", err, context.Canceled)
		// The first certificate would precede this one on the same connections, and conflict with it.
		requireAcceptance(t, verifier, meshtest.SignConflict(committee, round))
	}
}

// acceptingSession accepts every certificate. It implements transport.Handler.
type acceptingSession struct {
	conn         *transport.Conn
	requestCount *atomic.Int64
}

func (s acceptingSession) HandleFrame(payload []byte) error {
	request := clientwire.Request{Certificate: new(certificate.Certificate)}
	if err := codec.Decode(payload, &request); err != nil {
		return err
	}
	s.requestCount.Add(1)
	response := &clientwire.Response{ID: request.ID, Result: &certificate.Result{Verdict: certificate.VerdictAccept}}
	s.conn.Send(func(frame []byte) []byte { return codec.Append(frame, response) })
	return nil
}

func (s acceptingSession) HandleIdle()     { s.conn.Flush() }
func (acceptingSession) HandleClose(error) {}

// startImpostor serves with the key in nodeDirectory. Unlike a real node, it does not
// exit when that key is revoked.
func startImpostor(t *testing.T, nodeDirectory string) (endpoint string, requestCount *atomic.Int64) {
	tlsCredentials, err := credentials.LoadCredentials(nodeDirectory)
	meshtest.RequireNoError(t, err)
	config := tlsCredentials.ServerConfig()
	config.NextProtos = []string{clientwire.VerifyProtocol}
	listener, err := transport.Listen(t.Context(), "127.0.0.1:0")
	meshtest.RequireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	protocol := &transport.Protocol{Name: clientwire.VerifyProtocol, MaxFrameBytes: clientwire.MaxRequestBytes, MaxQueuedBytes: 1 << 20}
	requestCount = new(atomic.Int64)
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			established := tls.Server(accepted, config)
			if established.HandshakeContext(t.Context()) != nil {
				accepted.Close()
				continue
			}
			conn := transport.NewConn(protocol)
			conn.Serve(t.Context(), established, acceptingSession{conn, requestCount})
		}
	}()
	return listener.Addr().String(), requestCount
}

func TestRevokedKeyIsDistrustedOnOpenAndNewConnections(t *testing.T) {
	t.Parallel()
	for _, command := range [][]string{{"identity", "revoke", "node-4", "--force"}, {"topology", "replace", "node-4"}} {
		t.Run(command[1], func(t *testing.T) {
			t.Parallel()
			mesh := meshtest.StartMesh(t, 5)
			signed := meshtest.SignFirst(mesh.RegisterCommittee("payments"), 0)
			mesh.KillNodes(4)
			endpoint, requestCount := startImpostor(t, config.GetNodeDirectory(mesh.Directory, 4))
			verifier, _ := mesh.OpenClient()
			requireAcceptance(t, verifier, signed)
			_, err := verifier.VerifyAt(meshtest.NewContext(t), endpoint, signed)
			meshtest.RequireNoError(t, err)

			// Only the votes of ordinary calls tell the client.
			mesh.RunCommand(0, command...)
			requireDistrust := func() error {
				result, err := verifier.VerifyAt(meshtest.NewContext(t), endpoint, signed)
				if err == nil || !strings.Contains(err.Error(), "the key of node-4 is revoked") {
					return fmt.Errorf("VerifyAt returned %+v and %w, expected a revoked key", result, err)
				}
				return nil
			}
			meshtest.WaitUntil(t, func() error {
				requireAcceptance(t, verifier, signed)
				return requireDistrust()
			})
			earlierCount := requestCount.Load()
			meshtest.RequireNoError(t, requireDistrust())
			meshtest.RequireEqual(t, "the number of requests to the revoked key", requestCount.Load(), earlierCount)
		})
	}
}
