package gateway

import (
	"fmt"
	"net"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/internal/protocol/collector"
	"github.com/wilhaven/qcmesh/internal/rpc/router"
)

const (
	// A verifier that hangs keeps one connection for votes and one for reads.
	descriptorsPerVerifier = 2
	// reservedDescriptors covers the runtime's files, the listener and reloaded credentials.
	reservedDescriptors = 10
	// minVerifierCount applies while the mesh's size is unknown, and to any smaller mesh.
	minVerifierCount = 5
)

// descriptorLimit is the value of RLIMIT_NOFILE at the gateway's start.
type descriptorLimit uint64

func readDescriptorLimit() (descriptorLimit, error) {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return 0, fmt.Errorf("get RLIMIT_NOFILE: %w", err)
	}
	return descriptorLimit(limit.Cur), descriptorLimit(limit.Cur).checkMeshSize(minVerifierCount)
}

// checkMeshSize fails for a limit at which hung verifiers could keep the gateway from
// a group's majority. Callers may take 3/8 of the limit.
func (l descriptorLimit) checkMeshSize(verifierCount int) error {
	own := reservedDescriptors + descriptorsPerVerifier*max(verifierCount, minVerifierCount)
	if minimum := descriptorLimit(own*8+4) / 5; l < minimum {
		return fmt.Errorf("the file descriptor limit RLIMIT_NOFILE is %d, expected at least %d for %d verifiers", l, minimum, verifierCount)
	}
	return nil
}

// checkDescriptorLimit compares the limit with the verifiers of the last topology that are not retired.
func (r *reader) checkDescriptorLimit() error {
	return r.descriptorLimit.checkMeshSize(len(slices.Concat(r.listGroups()...)))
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
