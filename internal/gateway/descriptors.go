package gateway

import (
	"net"

	"github.com/wilhaven/qcmesh/internal/protocol/collector"
	"github.com/wilhaven/qcmesh/internal/rpc/router"
)

// evictingListener closes idle connections to verifiers when a caller's connection finds no file
// descriptor. http.Server repeats the Accept.
type evictingListener struct {
	net.Listener
	client router.ClientInternals
}

func (l evictingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if collector.IsDescriptorError(err) {
		l.client.Router.CloseIdleLink()
		go l.client.HTTP.CloseIdleConnections()
	}
	return conn, err
}
