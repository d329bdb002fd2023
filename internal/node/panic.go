package node

import (
	"fmt"
	"log/slog"
	"runtime/debug"

	"github.com/wilhaven/qcmesh/internal/rpc/transport"
)

// panicGuard gives a framed connection what net/http gives the others: a panic while
// a client's frame is decoded is logged, and closes only that connection. Otherwise a
// client that retried such a frame at each owner would stop its whole group.
//
// The other handler methods share state with the event loop, so their panics end the process.
type panicGuard struct {
	transport.Handler
	logger *slog.Logger
	caller string
}

func (g panicGuard) HandleFrame(payload []byte) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v", cause)
			g.logger.Error("a request caused a panic", "client", g.caller, "error", err, "stack", string(debug.Stack()))
		}
	}()
	return g.Handler.HandleFrame(payload)
}
