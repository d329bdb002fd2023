package node

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/wilhaven/qcmesh/internal/node/api"
	"github.com/wilhaven/qcmesh/internal/node/eventloop"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/rpc/transport"
)

var errCertificateExpired = errors.New("the client's certificate has expired")

// framedProtocolNames are those of package clientwire, in order of preference.
var framedProtocolNames = []string{clientwire.VoteProtocol, clientwire.VerifyProtocol, clientwire.OutdatedVoteProtocol, clientwire.OutdatedVerifyProtocol}

// framedConnection is what the sessions of all framed protocols share. Their methods run on the event loop.
type framedConnection struct {
	server *server
	caller credentials.Identity
	// notAfter is the expiry time of the caller's certificate.
	notAfter time.Time
	tls      *tls.Conn
	conn     *transport.Conn
	account  *admission.Account
}

// serveFrames hands conn to the event loop.
func (s *server) serveFrames(ctx context.Context, conn *tls.Conn) {
	state := conn.ConnectionState()
	caller, err := eventloop.GetPeerIdentity(&state)
	if err != nil {
		conn.Close()
		return
	}
	framed := &framedConnection{
		server: s, caller: caller, account: s.policy.GetAccount(caller.Name), notAfter: transport.GetChainExpiry(&state),
		tls: conn, conn: s.loop.NewConn(&transport.Protocol{Name: state.NegotiatedProtocol, MaxFrameBytes: clientwire.MaxRequestBytes, MaxQueuedBytes: maxQueuedResponseBytes}),
	}
	framed.conn.SetLimits(framed)
	refusal := s.admitConnection(&api.TrackedConnection{
		Conn: conn, Leaf: bytes.Clone(state.PeerCertificates[0].Raw), Account: framed.account, MaxIdle: api.MaxIdleConnections, Close: framed.conn.Close,
	})
	s.clientConnectionCount.Add(1)
	if refusal != nil {
		framed.conn.Send(func(frame []byte) []byte { return clientwire.AppendRefusal(frame, refusal.Error()) })
		framed.conn.Serve(ctx, conn, refusedSession{framed})
		return
	}
	switch state.NegotiatedProtocol {
	case clientwire.VoteProtocol:
		framed.conn.Serve(ctx, conn, newVoteSession(framed))
	case clientwire.VerifyProtocol:
		framed.conn.Serve(ctx, conn, &verifySession{framedConnection: framed})
	default:
		framed.conn.Serve(ctx, conn, outdatedSession{framed, state.NegotiatedProtocol})
	}
}

// refusedSession ignores the requests of a refused client. Closing its connection at once could discard the reason.
type refusedSession struct{ *framedConnection }

func (s refusedSession) HandleFrame([]byte) error {
	s.chargeRejection()
	return nil
}

// checkExpiry returns an error if the caller's certificate has expired. A timer normally closes
// the connection before that, but it does not follow a step of the wall clock.
func (f *framedConnection) checkExpiry(now time.Time) error {
	if now.After(f.notAfter) {
		return errCertificateExpired
	}
	return nil
}

// chargeRejection slows a client whose requests never reach admission.
func (f *framedConnection) chargeRejection() { f.account.ChargeAlways(time.Now(), admission.CostShed) }

// GetReadDelay implements transport.Limits.
func (f *framedConnection) GetReadDelay() time.Duration {
	delay := time.Until(f.account.GetResumeTime())
	if delay <= 0 {
		return 0
	}
	return delay + rand.N(time.Duration(max(f.account.GetHeld(admission.Connections), 1))*resumeInterval)
}

// ResizeBuffers implements transport.Limits.
func (f *framedConnection) ResizeBuffers(addedBytes int) bool {
	if addedBytes > 0 {
		return f.account.Acquire(admission.Memory, addedBytes)
	}
	f.account.Release(admission.Memory, -addedBytes)
	return true
}

// HandleIdle implements transport.Handler.
func (f *framedConnection) HandleIdle() { f.conn.PauseReading(f.GetReadDelay()) }

// HandleClose implements transport.Handler.
func (f *framedConnection) HandleClose(error) {
	f.server.connections.RemoveConnection(f.tls)
	f.server.clientConnectionCount.Add(-1)
}
