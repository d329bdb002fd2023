package gateway

import (
	"fmt"
	"net"

	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/internal/protocol/collector"
	"github.com/wilhaven/qcmesh/internal/rpc/router"
)

// minDescriptorLimit covers the runtime's files, a caller, and a group's connections for votes and reads.
const minDescriptorLimit = 32

// checkDescriptorLimit fails for a limit at which health checks could succeed while no vote can connect.
func checkDescriptorLimit() error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return fmt.Errorf("get RLIMIT_NOFILE: %w", err)
	}
	if limit.Cur < minDescriptorLimit {
		return fmt.Errorf("the file descriptor limit RLIMIT_NOFILE is %d, expected at least %d", limit.Cur, minDescriptorLimit)
	}
	return nil
}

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
