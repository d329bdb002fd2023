package gateway

import (
	"net/http"
	"os"
	"testing"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

func TestWatchEvidenceOutlastsVerifiersAndEndsOnShutdown(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	committee, gateway := mesh.RegisterCommittee("eur"), startGateway(t, mesh)
	httpClient, protocols := newHTTPClient(gateway), new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	httpClient.Transport.(*http.Transport).Protocols = protocols
	service := qcmeshv1connect.NewVerifierServiceClient(httpClient, "http://localhost", connect.WithGRPC())
	stream, err := service.WatchEvidence(meshtest.NewContext(t), new(qcmeshv1.WatchEvidenceRequest))
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "first Receive", stream.Receive(), true)
	for _, node := range mesh.ListOwners(0) {
		mesh.KillNodes(node)
		mesh.StartNodes(node)
	}
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	mesh.RequireConflictRefused(committee, 1)
	proofCount := 0
	for proofCount < 3 && stream.Receive() {
		proofCount += len(stream.Msg().Evidence)
	}
	meshtest.RequireNoError(t, stream.Err())
	meshtest.RequireNoError(t, gateway.Process.Signal(os.Interrupt))
	for stream.Receive() {
		proofCount += len(stream.Msg().Evidence)
	}
	meshtest.RequireEqual(t, "proof count", proofCount, 3)
	meshtest.RequireEqual(t, "code after the shutdown", connect.CodeOf(stream.Err()), connect.CodeUnavailable)
}
