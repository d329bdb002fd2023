package node

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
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

var errCertificateExpired = errors.New("the client's certificate has expired")

// framedProtocols describes the verifier's end of each protocol of package clientwire.
var framedProtocols = map[string]*transport.Protocol{
	clientwire.VoteProtocol:   {Name: clientwire.VoteProtocol, MaxFrameBytes: clientwire.MaxRequestBytes, MaxQueuedBytes: maxQueuedResponseBytes},
	clientwire.VerifyProtocol: {Name: clientwire.VerifyProtocol, MaxFrameBytes: clientwire.MaxRequestBytes, MaxQueuedBytes: maxQueuedResponseBytes},
}

// framedConnection is what the sessions of both framed protocols share. Their methods run on the event loop.
type framedConnection struct {
	server *server
	caller identity.Identity
	// notAfter is the expiry time of the caller's certificate.
	notAfter  time.Time
	tls       *tls.Conn
	conn      *transport.Conn
	shedCount int
}

// serveFrames hands conn to the event loop.
func (s *server) serveFrames(ctx context.Context, conn *tls.Conn) {
	state := conn.ConnectionState()
	caller, err := eventloop.GetPeerIdentity(&state)
	if err != nil {
		conn.Close()
		return
	}
	s.trackConnection(conn, http.StateNew)
	s.idleConnections.addConnection(caller.Name, conn)
	framed := &framedConnection{
		server: s, caller: caller, notAfter: state.PeerCertificates[0].NotAfter,
		tls: conn, conn: s.loop.NewConn(framedProtocols[state.NegotiatedProtocol]),
	}
	if state.NegotiatedProtocol == clientwire.VoteProtocol {
		framed.conn.Serve(ctx, conn, voteSession{framed})
	} else {
		framed.conn.Serve(ctx, conn, &verifySession{framedConnection: framed})
	}
}

// checkExpiry catches a step of the wall clock, which the connection's timer misses.
func (f *framedConnection) checkExpiry(now time.Time) error {
	if now.After(f.notAfter) {
		return errCertificateExpired
	}
	return nil
}

func (f *framedConnection) recordLoad(load clientwire.Load) {
	if load == clientwire.LoadShed {
		f.shedCount++
	}
}

// HandleIdle implements transport.Handler.
func (f *framedConnection) HandleIdle() {
	f.conn.PauseReading(min(time.Duration(f.shedCount)*pausePerShedRequest, maxPause))
	f.shedCount = 0
}

// HandleClose implements transport.Handler.
func (f *framedConnection) HandleClose(error) { f.server.trackConnection(f.tls, http.StateClosed) }
