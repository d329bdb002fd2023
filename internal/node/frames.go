package node

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/node/eventloop"
	"github.com/wilhaven/qcmesh/internal/protocol/coordinator"
	"github.com/wilhaven/qcmesh/internal/rpc/identity"
	"github.com/wilhaven/qcmesh/internal/rpc/routing"
	"github.com/wilhaven/qcmesh/internal/rpc/transport"
)

// A connection is not read for a moment after its client exceeds its share.
// Otherwise a client that retries at once would turn all CPU into holds.
const (
	pausePerShedRequest = 200 * time.Microsecond
	maxPause            = 25 * time.Millisecond
)

// frameSession serves the protocol of package routing on one connection.
type frameSession struct {
	server    *server
	caller    identity.Identity
	leaf      *x509.Certificate
	conn      *transport.Conn
	shedCount atomic.Int64

	// Owned by the reader goroutine.
	decoder    codec.Coder
	request    routing.Request
	received   []*coordinator.Request
	receivedAt time.Time

	// Guarded by the lock that conn.Send holds.
	encoder  codec.Coder
	response routing.Response
}

func (s *server) serveFrames(ctx context.Context, conn *tls.Conn) {
	defer conn.Close()
	s.trackConnection(conn, http.StateNew)
	defer s.trackConnection(conn, http.StateClosed)
	if caller, err := eventloop.GetPeerIdentity(new(conn.ConnectionState())); err == nil {
		s.idleConnections.addConnection(caller.Name, conn)
		session := &frameSession{server: s, caller: caller, leaf: conn.ConnectionState().PeerCertificates[0], conn: transport.NewConn(routing.Protocol)}
		session.conn.Serve(ctx, conn, panicGuard{session, s.logger, caller.Name})
	}
}

func (f *frameSession) HandleFrame(payload []byte) error {
	if len(f.received) == 0 {
		f.receivedAt = time.Now()
		// The connection's timer misses a step of the wall clock.
		if err := identity.CheckExpiry(f.leaf, f.receivedAt); err != nil {
			return err
		}
	}
	v := f.server.newVerification(f.caller.Name, f, f.receivedAt)
	f.request.Certificate = &v.Certificate
	if err := f.decoder.Decode(payload, &f.request); err != nil {
		return err
	}
	if err := f.checkRequest(); err != nil {
		f.send(routing.Response{ID: f.request.ID, Rejection: err.Error()})
		f.conn.ScheduleFlush()
		return nil //nolint:nilerr // A rejected request leaves the connection open.
	}
	if v.id = f.request.ID; f.request.Client != "" {
		v.Client, v.isForwarded = f.request.Client, true
	}
	f.received = append(f.received, &v.Request)
	return nil
}

func (f *frameSession) checkRequest() error {
	if f.request.Client != "" && f.caller.Role != identity.RoleNode {
		return fmt.Errorf("identity %q is not a node, so it cannot forward", f.caller.Name)
	}
	if err := f.server.loop.CheckCaller(f.caller); err != nil {
		return err
	}
	// A forwarding node that started from an old disk may not know the revocation yet.
	if f.request.Client != "" && identity.FromName(f.request.Client).Role != identity.RoleNode {
		if err := f.server.loop.CheckRevocation(f.request.Client); err != nil {
			return err
		}
	}
	return f.request.Certificate.Validate()
}

func (f *frameSession) HandleIdle() {
	if len(f.received) > 0 {
		f.server.loop.Verify(f.received...)
		clear(f.received)
		f.received, f.request = f.received[:0], routing.Request{}
	}
	time.Sleep(min(time.Duration(f.shedCount.Swap(0))*pausePerShedRequest, maxPause))
}

func (*frameSession) HandleClose(error) {}

func (f *frameSession) send(response routing.Response) (needsFlush bool) {
	return f.conn.Send(func(frame []byte) []byte {
		f.response = response
		return f.encoder.Append(frame, &f.response)
	})
}

func (f *frameSession) deliverOnLoop(v *verification, result *certificate.Result) {
	load := routing.LoadNormal
	if v.IsOverClientLimit {
		load = routing.LoadShed
		f.shedCount.Add(1)
	} else if v.IsCongested {
		load = routing.LoadCongested
	}
	if f.send(routing.Response{ID: v.id, Result: result, Load: load}) {
		f.server.loop.FlushLater(f.conn)
	}
}

func (f *frameSession) deliver(id uint64, result *certificate.Result) {
	if f.send(routing.Response{ID: id, Result: result, IsForwarded: true}) {
		f.conn.ScheduleFlush()
	}
}
