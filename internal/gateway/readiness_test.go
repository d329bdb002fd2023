package gateway

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/collector"
	"github.com/wilhaven/qcmesh/internal/rpc/router"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestStatusCallsShareOneDialToAStalledOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dialCount atomic.Int64
		transport := &http.Transport{DialTLSContext: func(context.Context, string, string) (net.Conn, error) {
			dialCount.Add(1)
			<-t.Context().Done()
			return nil, net.ErrClosed
		}}
		r := &reader{http: &router.CheckedHTTPClient{Client: &http.Client{Transport: transport}, Directory: collector.NewDirectory(nil, 0)}}
		for range 100 {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
			if _, err := r.findReadyMajority(ctx, []string{"127.0.0.1:1"}, new(atomic.Pointer[verifierStatus])); err == nil {
				t.Error("a stalled owner is ready, expected an error")
			}
			cancel()
		}
		require.Equal(t, "dial count", dialCount.Load(), 1)
	})
}
