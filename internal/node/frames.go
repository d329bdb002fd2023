package node

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/wilhaven/qcmesh/internal/node/eventloop"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/rpc/identity"
	"github.com/wilhaven/qcmesh/internal/rpc/transport"
)

// A connection is not read for a moment after its client exceeds its share.
// Otherwise a client that retries at once would turn all CPU into holds.
const (
	pausePerShedRequest = 200 * time.Microsecond
	maxPause            = 25 * time.Millisecond
)

const maxQueuedResponseBytes = 32 << 20

// framedProtocols describes the verifier's end of each protocol of package clientwire.
var framedProtocols = map[string]*transport.Protocol{
	clientwire.VoteProtocol:   {Name: clientwire.VoteProtocol, MaxFrameBytes: clientwire.MaxRequestBytes, MaxQueuedBytes: maxQueuedResponseBytes},
	clientwire.VerifyProtocol: {Name: clientwire.VerifyProtocol, MaxFrameBytes: clientwire.MaxRequestBytes, MaxQueuedBytes: maxQueuedResponseBytes},
}

// framedConnection is what the sessions of both framed protocols share.
type framedConnection struct {
	server    *server
	caller    identity.Identity
	leaf      *x509.Certificate
	conn      *transport.Conn
	shedCount atomic.Int64
}

func (s *server) serveFrames(ctx context.Context, conn *tls.Conn) {
	defer conn.Close()
	s.trackConnection(conn, http.StateNew)
	defer s.trackConnection(conn, http.StateClosed)
	state := conn.ConnectionState()
	caller, err := eventloop.GetPeerIdentity(&state)
	if err != nil {
		return
	}
	s.idleConnections.addConnection(caller.Name, conn)
	framed := &framedConnection{
		server: s, caller: caller, leaf: state.PeerCertificates[0], conn: transport.NewConn(framedProtocols[state.NegotiatedProtocol]),
	}
	var session transport.Handler
	if state.NegotiatedProtocol == clientwire.VoteProtocol {
		session = &voteSession{framedConnection: framed}
	} else {
		session = &verifySession{framedConnection: framed}
	}
	framed.conn.Serve(ctx, conn, panicGuard{session, s.logger, caller.Name})
}

// checkExpiry catches a step of the wall clock, which the connection's timer misses.
func (f *framedConnection) checkExpiry(now time.Time) error { return identity.CheckExpiry(f.leaf, now) }

func (f *framedConnection) recordLoad(load clientwire.Load) {
	if load == clientwire.LoadShed {
		f.shedCount.Add(1)
	}
}

func (f *framedConnection) pauseAfterShedding() {
	time.Sleep(min(time.Duration(f.shedCount.Swap(0))*pausePerShedRequest, maxPause))
}

func (*framedConnection) HandleClose(error) {}
