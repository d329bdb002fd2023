package isolation

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

func TestWatchEndsWithUnavailableAtTheExpiryOfItsCertificate(t *testing.T) {
	const maxMargin = 2 * time.Second
	mesh := meshtest.StartMesh(t, replicas)
	_, endpoints := mesh.OpenClient()
	var identity *credentials.Credentials
	meshtest.WaitUntil(t, func() (err error) {
		directory := t.TempDir()
		mesh.RunCommand(0, "identity", "issue", "watcher", "--output", directory, "--validity", "6s")
		identity, err = credentials.LoadCredentials(directory)
		meshtest.RequireNoError(t, err)
		if remaining := time.Until(identity.NotAfter()); remaining < 2*maxMargin {
			return fmt.Errorf("the new certificate expires in %v, expected at least %v", remaining, 2*maxMargin)
		}
		return nil
	})
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: identity.ClientConfig(), ForceAttemptHTTP2: true}}
	defer httpClient.CloseIdleConnections()
	service := qcmeshv1connect.NewVerifierServiceClient(httpClient, "https://"+endpoints[0], connect.WithGRPC())
	stream, err := service.WatchEvidence(meshtest.NewContext(t), new(qcmeshv1.WatchEvidenceRequest))
	meshtest.RequireNoError(t, err)
	defer stream.Close()
	for stream.Receive() {
		meshtest.RequireEqual(t, "the number of proofs", len(stream.Msg().Evidence), 0)
	}
	if margin := time.Until(identity.NotAfter()); margin > maxMargin {
		t.Errorf("the stream ended %v before the expiry, expected at most %v", margin, maxMargin)
	}
	if err := stream.Err(); connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), "certificate of this connection expires") {
		t.Errorf("the stream ended with %v, expected code unavailable and the cause", err)
	}
}
