package meshclient

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func TestCheckThatPassesAfterCancellationEndsTheWaitWithAnError(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	observer := &Observer{Options: Options{Timeout: DefaultTimeout}}
	require.ErrorContains(t, observer.WaitUntil(ctx, func() error {
		cancel()
		return nil
	}), context.Canceled.Error())
}

// statusTransport answers as the ready node that the request's host names, while isRunning is true for it.
type statusTransport func(node string) (isRunning bool)

func (isRunning statusTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !isRunning(request.URL.Host) {
		return nil, errors.New("connection refused")
	}
	body, err := proto.Marshal(&qcmeshv1.GetStatusResponse{NodeId: request.URL.Host, Ready: true})
	recorder := httptest.NewRecorder()
	recorder.Header().Set("Content-Type", "application/proto")
	recorder.Body.Write(body)
	return recorder.Result(), err
}

func TestFreshWaitCountsNoNodeThatHasStoppedSinceItsAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		transport := statusTransport(func(node string) bool {
			elapsed := time.Since(start)
			if node == "node-0" {
				return elapsed < time.Minute || elapsed >= 3*time.Minute
			}
			return elapsed >= 2*time.Minute
		})
		observer := &Observer{
			Options:   Options{Timeout: time.Hour, ReportProgress: func(string, ...any) {}},
			Addresses: buildEndpointBook("node-0", "node-1"), HTTP: &http.Client{Transport: transport},
		}
		statuses, err := observer.WaitForFreshStatuses(t.Context(), []topology.NodeID{0, 1}, CheckReady)
		require.NoError(t, err)
		require.Equal(t, "the duration of the wait", time.Since(start).Truncate(time.Minute), 3*time.Minute)
		require.Equal(t, "the answering nodes", ListAnswering(statuses), []topology.NodeID{0, 1})
	})
}
