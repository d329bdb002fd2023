package api

import (
	"container/list"
	"context"
	"crypto/x509"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/internal/protocol/admission"
)

// MaxIdleConnections keeps a leak from taking an identity's whole share of connections.
const MaxIdleConnections = 1024

// The memory for the goroutines and the TLS and HTTP buffers of a connection.
const (
	HTTP1ConnectionBytes = 32 << 10
	HTTP2ConnectionBytes = 80 << 10
)

// GetConnectionLimit leaves a quarter of the file descriptors to files and to dialed connections.
// It returns 0 if their number is unknown.
func GetConnectionLimit() int {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return 0
	}
	return int(min(limit.Cur, 1<<30) / 4 * 3)
}

// ConnectionTable charges every accepted connection to an account. When an account is at its
// share, a new connection replaces that account's oldest idle one, so a client that leaks
// connections can still connect. A connection is idle unless it has a stream, or a call that
// has arrived whole. The zero value is ready for use, and the methods are safe for concurrent use.
type ConnectionTable struct {
	mutex  sync.Mutex
	idle   map[*admission.Account]*list.List
	byConn map[net.Conn]*TrackedConnection
}

// TrackedConnection is an entry of a ConnectionTable.
type TrackedConnection struct {
	Conn        net.Conn
	Account     *admission.Account
	MemoryBytes int
	// MaxIdle bounds the idle connections of Account.
	MaxIdle int
	// Leaf is nil for a connection without an identity.
	Leaf *x509.Certificate
	// Close must not wait for the other end.
	Close func()

	requestCount int
	// idleElement is nil while requestCount is positive.
	idleElement *list.Element
}

// AddConnection registers an idle connection, or closes it and returns false.
func (t *ConnectionTable) AddConnection(added *TrackedConnection) (isAdded bool) {
	t.mutex.Lock()
	if t.byConn == nil {
		t.idle, t.byConn = make(map[*admission.Account]*list.List), make(map[net.Conn]*TrackedConnection)
	}
	if t.idle[added.Account] == nil {
		t.idle[added.Account] = list.New()
	}
	closed, isAdded := t.acquireByEviction(added.Account, admission.Connections, 1)
	if isAdded && added.MemoryBytes > 0 {
		var evicted []*TrackedConnection
		evicted, isAdded = t.acquireByEviction(added.Account, admission.Memory, added.MemoryBytes)
		closed = append(closed, evicted...)
		if !isAdded {
			added.Account.Release(admission.Connections, 1)
		}
	}
	if isAdded {
		t.byConn[added.Conn] = added
		closed = append(closed, t.markIdle(added)...)
	} else {
		closed = append(closed, added)
	}
	t.mutex.Unlock()
	closeConnections(closed)
	return isAdded
}

// acquireByEviction removes the oldest idle connections of account, for as long as they hold any of
// resource, until account gets amount of it. The caller must close them.
func (t *ConnectionTable) acquireByEviction(account *admission.Account, resource admission.Resource, amount int) (evicted []*TrackedConnection, isAcquired bool) {
	for !account.Acquire(resource, amount) {
		oldest := t.idle[account].Front()
		if oldest == nil || resource == admission.Memory && oldest.Value.(*TrackedConnection).MemoryBytes == 0 {
			return evicted, false
		}
		evicted = append(evicted, t.removeOldest(account))
	}
	return evicted, true
}

// RemoveConnection ignores a connection that is not in the table.
func (t *ConnectionTable) RemoveConnection(conn net.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if tracked := t.byConn[conn]; tracked != nil {
		t.remove(tracked)
	}
}

// CloseByCertificate closes the authenticated connections whose certificate isRejected.
func (t *ConnectionTable) CloseByCertificate(isRejected func(*x509.Certificate) bool) {
	t.mutex.Lock()
	all := slices.Collect(maps.Values(t.byConn))
	t.mutex.Unlock()
	for _, tracked := range all {
		if tracked.Leaf != nil && isRejected(tracked.Leaf) {
			tracked.Close()
		}
	}
}

// ListCertificates returns the distinct certificates of the authenticated connections.
func (t *ConnectionTable) ListCertificates() []*x509.Certificate {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	bySignature := map[string]*x509.Certificate{}
	for _, tracked := range t.byConn {
		if tracked.Leaf != nil {
			bySignature[string(tracked.Leaf.Signature)] = tracked.Leaf
		}
	}
	return slices.Collect(maps.Values(bySignature))
}

type tableKey struct{}

// TrackRequests makes Caller.Serve report the open requests of server, which comes from NewServer.
func (t *ConnectionTable) TrackRequests(server *http.Server) {
	server.BaseContext = func(net.Listener) context.Context { return context.WithValue(context.Background(), tableKey{}, t) }
}

// beginRequest keeps the connection of a request's ctx from being idle until endRequest.
func beginRequest(ctx context.Context) (endRequest func()) {
	t, isTracked := ctx.Value(tableKey{}).(*ConnectionTable)
	if !isTracked {
		return func() {}
	}
	conn := GetConn(ctx)
	t.addRequests(conn, 1)
	return func() { t.addRequests(conn, -1) }
}

// addRequests ignores a connection that is not in the table.
func (t *ConnectionTable) addRequests(conn net.Conn, count int) {
	t.mutex.Lock()
	var closed []*TrackedConnection
	if tracked := t.byConn[conn]; tracked != nil {
		t.markBusy(tracked)
		tracked.requestCount += count
		if tracked.requestCount == 0 {
			closed = t.markIdle(tracked)
		}
	}
	t.mutex.Unlock()
	closeConnections(closed)
}

// markIdle returns the connection that the caller must close, if there is one.
func (t *ConnectionTable) markIdle(tracked *TrackedConnection) []*TrackedConnection {
	idle := t.idle[tracked.Account]
	tracked.idleElement = idle.PushBack(tracked)
	if idle.Len() > tracked.MaxIdle {
		return []*TrackedConnection{t.removeOldest(tracked.Account)}
	}
	return nil
}

func (t *ConnectionTable) markBusy(tracked *TrackedConnection) {
	if tracked.idleElement != nil {
		t.idle[tracked.Account].Remove(tracked.idleElement)
		tracked.idleElement = nil
	}
}

func (t *ConnectionTable) removeOldest(account *admission.Account) *TrackedConnection {
	oldest := t.idle[account].Front().Value.(*TrackedConnection)
	t.remove(oldest)
	return oldest
}

func (t *ConnectionTable) remove(tracked *TrackedConnection) {
	t.markBusy(tracked)
	delete(t.byConn, tracked.Conn)
	tracked.Account.Release(admission.Connections, 1)
	tracked.Account.Release(admission.Memory, tracked.MemoryBytes)
}

func closeConnections(connections []*TrackedConnection) {
	for _, tracked := range connections {
		tracked.Close()
	}
}
