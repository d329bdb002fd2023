package transport

import (
	"context"
	"runtime"
)

// groupDials keeps the redials after an outage from delaying the requests of the whole process.
var groupDials = NewHandshakeLimiter(max(runtime.GOMAXPROCS(0)/2, 1), func(context.Context) error {
	runtime.Gosched()
	return nil
})

// Group makes connections that share a reader, so that frames which arrive together
// wake one thread. The groups of a process share a few readers, which run only
// while they have connections.
type Group struct{ reader reader }

// NewGroup returns a group without connections. It needs no cleanup.
func NewGroup() Group { return Group{chooseReader()} }

// NewConn returns a connection that is not established yet.
func (g Group) NewConn(protocol *Protocol) *Conn {
	return &Conn{protocol: protocol, reader: g.reader, dials: groupDials}
}
