package supervisor

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"syscall"

	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
)

// Temporary meshes take blocks of ports below Linux's ephemeral range, which
// starts at 32768, so no outgoing connection can occupy the port of a stopped
// node. A listener on a block's lock port reserves the block across processes.
const (
	firstBlockPort = 12000
	portsPerBlock  = 100
	portBlockCount = 200
	firstLockPort  = firstBlockPort + portBlockCount*portsPerBlock
)

// PortRange is a reservation of consecutive loopback ports.
type PortRange struct {
	BasePort int
	locks    []net.Listener
}

// ReservePorts finds free ports for nodeCount nodes. No other call, in any
// process, returns them until Release is called or this process exits.
func ReservePorts(nodeCount int) (*PortRange, error) {
	portCount := nodeCount * meshdirectory.PortsPerNode
	blockCount := (portCount + portsPerBlock - 1) / portsPerBlock
	for _, firstBlock := range rand.Perm(max(0, portBlockCount-blockCount+1)) {
		ports := &PortRange{BasePort: firstBlockPort + firstBlock*portsPerBlock}
		if ports.tryAcquire(firstBlock, blockCount) {
			return ports, nil
		}
		ports.Release()
	}
	return nil, fmt.Errorf("found no %d consecutive free ports from %d to %d", portCount, firstBlockPort, firstLockPort-1)
}

func (r *PortRange) tryAcquire(firstBlock, blockCount int) bool {
	for offset := range blockCount {
		lock, err := openListener(formatLoopbackEndpoint(firstLockPort + firstBlock + offset))
		if err != nil {
			return false
		}
		r.locks = append(r.locks, lock)
	}
	for offset := range blockCount * portsPerBlock {
		if CheckEndpointFree(formatLoopbackEndpoint(r.BasePort+offset)) != nil {
			return false
		}
	}
	return true
}

// Release ends the reservation.
func (r *PortRange) Release() {
	for _, lock := range r.locks {
		_ = lock.Close()
	}
	r.locks = nil
}

func formatLoopbackEndpoint(port int) string {
	return net.JoinHostPort(meshdirectory.LoopbackHost, strconv.Itoa(port))
}

func openListener(endpoint string) (net.Listener, error) {
	return new(net.ListenConfig).Listen(context.Background(), "tcp", endpoint)
}

// CheckEndpointFree returns an error if no server could listen on endpoint.
func CheckEndpointFree(endpoint string) error {
	listener, err := openListener(endpoint)
	if err != nil {
		return err
	}
	return CloseListener(listener)
}

// CloseListener frees the port of a TCP listener at once. Close alone does not while a child
// process between fork and exec shares the socket.
func CloseListener(listener net.Listener) error {
	var shutdownErr error
	connection, err := listener.(syscall.Conn).SyscallConn()
	if err == nil {
		err = connection.Control(func(descriptor uintptr) { shutdownErr = syscall.Shutdown(int(descriptor), syscall.SHUT_RDWR) })
	}
	return errors.Join(err, shutdownErr, listener.Close())
}
