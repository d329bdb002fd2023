package gateway

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/wilhaven/qcmesh/internal/node/api"
)

// A gateway is idle after idleSampleCount samples without activity. Several short sleeps, unlike
// one long one, give net/http time to write its last frames also when the process lacks CPU.
const (
	idleSampleCount    = 10
	idleSampleInterval = 2 * time.Millisecond
)

// activity counts the handlers and the socket writes of a server.
type activity struct{ beginCount, endCount atomic.Uint64 }

func (a *activity) beginOperation() { a.beginCount.Add(1) }

func (a *activity) endOperation() { a.endCount.Add(1) }

func (a *activity) waitUntilIdle(ctx context.Context) {
	for idleCount := 0; idleCount < idleSampleCount && ctx.Err() == nil; {
		endCount := a.endCount.Load()
		time.Sleep(idleSampleInterval)
		idleCount++
		if a.beginCount.Load() != endCount {
			idleCount = 0
		}
	}
}

// shutDownServer returns once the open calls are answered. By itself net/http keeps an HTTP/2
// connection for another second, for a slow network, and a supervisor starts no successor until then.
func shutDownServer(server *http.Server, activity *activity) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	server.RegisterOnShutdown(func() {
		activity.waitUntilIdle(ctx)
		cancel()
	})
	api.Shutdown(ctx, server)
}
