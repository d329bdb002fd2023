package api

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// One stream whose call does not fit would fail each call that the client has queued.
func TestCallsOnAllStreamsOfAConnectionFitTheShareOfMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller := NewCaller(admission.NewPolicy(admission.Config{}).GetAccount("client"))
		var openCount atomic.Int64
		handler := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			openCount.Add(1)
			<-r.Context().Done()
		})
		body := make([]byte, 3500)
		for range maxConnectionStreams {
			request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, qcmeshv1connect.VerifierServiceVerifyProcedure, bytes.NewReader(body))
			request.ProtoMajor = 2
			request.Header.Set("Content-Type", "application/json")
			go caller.Serve(handler, httptest.NewRecorder(), request, len(body))
			synctest.Wait()
		}
		time.Sleep(2 * maxPermitWait)
		if count := openCount.Load(); count != maxConnectionStreams {
			t.Errorf("%d calls are open, expected %d", count, maxConnectionStreams)
		}
	})
}
