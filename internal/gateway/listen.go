package gateway

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"strings"
	"sync"
	"syscall"

	"github.com/gofrs/flock"

	"github.com/wilhaven/qcmesh/internal/base/endpoint"

	"github.com/wilhaven/qcmesh/internal/base/fileowner"
)

const (
	socketMode = 0o600
	// maxSocketPathBytes excludes the terminating zero byte.
	maxSocketPathBytes = len(syscall.RawSockaddrUnix{}.Path) - 1
)

// ErrOpenToLocalUsers means that another user of this machine could listen on an address
// while the gateway is down, and answer "accept" to its callers.
var ErrOpenToLocalUsers = errors.New("another local user could answer in the gateway's place")

// Listen listens on address, which is unix:PATH or a loopback HOST:PORT. Unless trustsLocalUsers, it
// returns ErrOpenToLocalUsers for a port, and for a path whose directory other users can change.
func Listen(address string, trustsLocalUsers bool) (net.Listener, error) {
	if path, isUnix := strings.CutPrefix(address, "unix:"); isUnix {
		return listenUnix(path, trustsLocalUsers)
	}
	host, port, err := net.SplitHostPort(address)
	if err != nil || port == "" {
		return nil, fmt.Errorf("listen address is %q, expected unix:PATH or a loopback HOST:PORT", address)
	}
	ip, isLoopback := endpoint.ParseLoopbackHost(host)
	if !isLoopback {
		return nil, fmt.Errorf("listen host is %q, expected localhost or a loopback IP address: the gateway has no TLS or authentication", host)
	}
	if !trustsLocalUsers {
		return nil, fmt.Errorf("every local user can call or bind the port %s: %w", address, ErrOpenToLocalUsers)
	}
	return net.Listen("tcp", net.JoinHostPort(ip.String(), port))
}

// lockedListener holds the lock on its socket's path until it is closed.
type lockedListener struct {
	net.Listener
	close func() error
}

func (l lockedListener) Close() error { return l.close() }

// newLockedListener makes Close remove the socket file at path, and then release lock. The lock does not
// protect a path whose directory was recreated, so the file stays if it is another gateway's by then.
func newLockedListener(listener net.Listener, path string, lock *flock.Flock) (net.Listener, error) {
	created, err := os.Lstat(path)
	if err != nil {
		return nil, errors.Join(err, listener.Close(), lock.Unlock())
	}
	return lockedListener{listener, sync.OnceValue(func() error {
		current, err := os.Lstat(path)
		listener.(*net.UnixListener).SetUnlinkOnClose(err == nil && os.SameFile(created, current))
		return errors.Join(listener.Close(), lock.Unlock())
	})}, nil
}

func listenUnix(path string, trustsLocalUsers bool) (net.Listener, error) {
	switch {
	case path == "" || path[0] == '@':
		return nil, fmt.Errorf("socket path is %q, expected a file name: an abstract socket has no permissions", path)
	case len(path) > maxSocketPathBytes:
		return nil, fmt.Errorf("socket path %s has %d bytes, expected at most %d", path, len(path), maxSocketPathBytes)
	}
	if !trustsLocalUsers {
		if err := checkSocketDirectory(path); err != nil {
			return nil, fmt.Errorf("socket %s: %w", path, err)
		}
	}
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() != fs.ModeSocket {
		return nil, fmt.Errorf("%s exists and is not a socket", path)
	}
	// Without the lock, two gateways could both find a stale socket, and the second
	// would remove the new socket of the first. The lock file is never removed,
	// because its removal would have the same race.
	lock := fileowner.NewLock(path + ".lock")
	isLocked, err := lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("lock socket %s: %w", path, err)
	}
	if !isLocked {
		return nil, fmt.Errorf("socket %s is in use by another gateway", path)
	}
	listener, err := replaceSocket(path)
	if err != nil {
		return nil, errors.Join(err, lock.Unlock())
	}
	return newLockedListener(listener, path, lock)
}

// replaceSocket removes the socket that a killed process left at path, and listens there.
func replaceSocket(path string) (net.Listener, error) {
	conn, err := net.Dial("unix", path)
	if err == nil {
		conn.Close()
		return nil, fmt.Errorf("socket %s is in use by another process", path)
	}
	if errors.Is(err, syscall.ECONNREFUSED) {
		err = os.Remove(path)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("replace socket %s: %w", path, err)
	}
	// On Linux, bind creates the file with the mode of the descriptor. A chmod after
	// bind would leave an interval in which other users can connect.
	config := net.ListenConfig{Control: func(_, _ string, conn syscall.RawConn) error {
		var chmodErr error
		err := conn.Control(func(descriptor uintptr) { chmodErr = syscall.Fchmod(int(descriptor), socketMode) })
		return errors.Join(err, os.NewSyscallError("fchmod", chmodErr))
	}}
	return config.Listen(context.Background(), "unix", path)
}
