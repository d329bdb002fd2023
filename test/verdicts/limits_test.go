package verdicts

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func TestUnfinishedBodyTimesOutWhileIdleConnectionsStayOpen(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 5)
	signed := meshtest.SignFirst(mesh.RegisterCommittee("timeouts"), 1)
	idle := []verifyFunc{connectGRPCStream(t, mesh, 0), connectGRPCUnary(t, mesh, 0), connectGoClient(t, mesh, 0)}
	requireAcceptances := func() {
		for _, verify := range idle {
			requireResult(t, retryHolds(t, verify, signed), certificate.ReasonQuorumMet, demo.Threshold)
		}
	}
	requireAcceptances()

	var requests errgroup.Group
	for _, httpVersion := range []int{1, 2} {
		transport := &http.Transport{TLSClientConfig: loadTLSConfig(t, mesh.getClientDirectory()), ForceAttemptHTTP2: httpVersion == 2}
		defer transport.CloseIdleConnections()
		body, bodyWriter := io.Pipe()
		context.AfterFunc(meshtest.NewContext(t), func() { bodyWriter.Close() })
		requests.Go(func() error {
			client := &http.Client{Transport: transport, Timeout: meshtest.Timeout}
			response, err := client.Post("https://"+mesh.endpoints[0]+servicePath+"Verify", "application/json", io.MultiReader(strings.NewReader("{"), body))
			if err != nil {
				return err
			}
			defer response.Body.Close()
			defer bodyWriter.Close()
			content, err := io.ReadAll(response.Body)
			if response.ProtoMajor != httpVersion || !strings.Contains(string(content), "deadline_exceeded") {
				return fmt.Errorf("%s response is %q, expected deadline_exceeded over HTTP/%d", response.Proto, content, httpVersion)
			}
			return err
		})
	}
	meshtest.RequireNoError(t, requests.Wait())
	requireAcceptances()
}

func TestOpenStreamsOfAnIdentityAreLimited(t *testing.T) {
	t.Parallel()
	const maxOpenStreams = 256
	mesh := startMesh(t, 5)
	connection := dialGRPC(t, mesh, 0)
	openStream := func() (grpc.ClientStream, error) {
		stream := openVerifyStream(t, connection)
		_ = stream.SendMsg(new(qcmeshv1.VerifyStreamRequest)) // RecvMsg reports a failure
		return stream, stream.RecvMsg(new(qcmeshv1.VerifyStreamResponse))
	}
	var last grpc.ClientStream
	for range maxOpenStreams {
		var err error
		last, err = openStream()
		meshtest.RequireNoError(t, err)
	}
	// The limit covers all connections of the identity.
	connection = dialGRPC(t, mesh, 0)
	if _, err := openStream(); status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), "256 open streams") {
		t.Fatalf("error is %v, expected code unavailable and the limit", err)
	}
	signed := meshtest.SignFirst(mesh.RegisterCommittee("limits"), 1)
	requireResult(t, retryHolds(t, connectGRPCUnary(t, mesh, 0), signed), certificate.ReasonQuorumMet, demo.Threshold)

	meshtest.RequireNoError(t, last.CloseSend())
	meshtest.WaitUntil(t, func() error {
		_, err := openStream()
		return err
	})
}
