package node

import (
	"fmt"
	"runtime/debug"
)

// recoverPanic gives a framed connection what net/http gives the others: a panic while
// a client's frame is decoded is logged, and closes only that connection. Otherwise a
// client that retried such a frame at each owner would stop its whole group.
//
// Defer it only in a function that changes no state of the verifier, whose panics must end the process.
func (f *framedConnection) recoverPanic(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("panic: %v", cause)
		f.server.logger.Error("a request caused a panic", "client", f.caller.Name, "error", *err, "stack", string(debug.Stack()))
	}
}
