package api

import (
	"context"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

func TestWatchOverHTTP1LastsWhileItIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller, dial := startPipeServer(t, stubService{Verifier: Verifier{holdingBackend{}}})
		transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return dial(), nil }}
		service := qcmeshv1connect.NewVerifierServiceClient(&http.Client{Transport: transport}, "http://pipe")
		stream, err := service.WatchEvidence(t.Context(), new(qcmeshv1.WatchEvidenceRequest))
		meshtest.RequireNoError(t, err)
		defer stream.Close()
		for start := time.Now(); time.Since(start) < 3*writeTimeout; {
			if !stream.Receive() {
				t.Fatalf("the stream ended after %s: %v", time.Since(start), stream.Err())
			}
		}
		meshtest.RequireEqual(t, "open streams while the client reads", caller.GetHeld(admission.Streams), 1)
		time.Sleep(3 * writeTimeout)
		meshtest.RequireEqual(t, "open streams after the client stopped reading", caller.GetHeld(admission.Streams), 0)
	})
}
