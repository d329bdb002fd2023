package node

import (
	"context"
	"crypto/tls"
	"net"
	"slices"

	"github.com/wilhaven/qcmesh/internal/node/api"
)

// protocolListener completes the TLS handshakes of the API port. It passes a framed
// connection to the event loop, and returns any other from Accept.
type protocolListener struct {
	net.Listener
	ctx         context.Context // ends with Close
	cancel      context.CancelFunc
	config      *tls.Config
	server      *server
	serveFrames func(*tls.Conn)
	accepted    chan acceptResult
}

type acceptResult struct {
	conn net.Conn
	err  error
}

func newProtocolListener(inner net.Listener, config *tls.Config, s *server, serveFrames func(*tls.Conn)) net.Listener {
	ctx, cancel := context.WithCancel(context.Background())
	l := &protocolListener{inner, ctx, cancel, config, s, serveFrames, make(chan acceptResult)}
	go l.acceptConnections()
	return l
}

func (l *protocolListener) acceptConnections() {
	for l.ctx.Err() == nil {
		if conn, err := l.Listener.Accept(); err != nil {
			l.deliverResult(acceptResult{err: err}) // http.Server backs off or stops
		} else {
			go l.dispatchConnection(tls.Server(conn, l.config))
		}
	}
}

// dispatchConnection completes the handshake of conn, and passes it to the event loop or to
// http.Server. A failed handshake goes to http.Server too, which logs it.
func (l *protocolListener) dispatchConnection(conn *tls.Conn) {
	ctx, cancel := context.WithTimeout(l.ctx, api.ReadTimeout)
	defer cancel()
	var accepted net.Conn = conn
	if l.server.loop.Handshakes.Handshake(ctx, conn) == nil {
		if slices.Contains(framedProtocolNames, conn.ConnectionState().NegotiatedProtocol) {
			l.serveFrames(conn)
			return
		}
		accepted = l.server.admitHTTPConnection(conn)
	} else if conn.ConnectionState().HandshakeComplete {
		// It completed as ctx ended. http.Server would see no error, and serve the buffered requests without admission.
		conn.NetConn().Close()
		return
	}
	if !l.deliverResult(acceptResult{conn: accepted}) {
		accepted.Close()
	}
}

func (l *protocolListener) deliverResult(result acceptResult) (isDelivered bool) {
	select {
	case l.accepted <- result:
		return true
	case <-l.ctx.Done():
		return false
	}
}

func (l *protocolListener) Accept() (net.Conn, error) {
	select {
	case result := <-l.accepted:
		return result.conn, result.err
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *protocolListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}
