package meshclient

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// pausedTransport never answers.
type pausedTransport struct{}

func (pausedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	<-request.Context().Done()
	return nil, context.Cause(request.Context())
}

func TestRevocationSurveyHasOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		observer := &Observer{
			Options:   Options{Timeout: 8 * time.Second, ReportProgress: t.Logf},
			Addresses: topology.AddressBook{Nodes: []topology.Address{{API: "127.0.0.1:1"}}}, HTTP: &http.Client{Transport: pausedTransport{}},
		}
		start := time.Now()
		if _, err := observer.LearnRevocations(t.Context(), 1, true); err == nil || time.Since(start) != observer.Timeout {
			t.Errorf("learnRevocations returned %v after %s, expected an error after %s", err, time.Since(start), observer.Timeout)
		}
	})
}
