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
	"time"

	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/internal/protocol/admission"
)

// MaxIdleConnections keeps a leak from taking an identity's whole share of connections.
const MaxIdleConnections = 1024

// maxEvictingConnections is the number of connections below which an account may replace the idle
// HTTP connections of others. A leak thus soon replaces only its own.
const maxEvictingConnections = 16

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

// ConnectionTable charges every accepted connection to an account. When an account is at its share,
// a new connection replaces an idle one, so neither its own leak nor idle HTTP clients keep it from
// connecting. A connection is idle unless it has a stream, or a call that has arrived whole.
// The zero value is ready for use, and the methods are safe for concurrent use.
type ConnectionTable struct {
	mutex sync.Mutex
	idle  map[*admission.Account]*list.List
	// idleHTTP has the idle connections with MemoryBytes of all accounts, oldest first.
	idleHTTP list.List
	byConn   map[net.Conn]*TrackedConnection
}

// TrackedConnection is an entry of a ConnectionTable.
type TrackedConnection struct {
	Conn    net.Conn
	Account *admission.Account
	// Reserve, if set, replaces Account when that has no room.
	Reserve *admission.Account
	// IsAnonymous is set if Account is that of an address.
	IsAnonymous bool
	// MemoryBytes is set for a connection that carries the API over HTTP.
	MemoryBytes int
	// MaxIdle bounds the idle connections of Account.
	MaxIdle int
	// IsExpectingRequest, if set, keeps an idle connection from being replaced by one of Account while it returns true.
	IsExpectingRequest func(idleTime time.Duration) bool
	// Leaf is the DER of the client's certificate, or nil without one. Parsed, it would be almost half of an idle connection's memory.
	Leaf []byte
	// Close must not wait for the other end.
	Close func()

	requestCount int
	idleSince    time.Time
	// The elements are nil while requestCount is positive.
	idleElement, idleHTTPElement *list.Element
}

// AddConnection registers an idle connection, or closes it and returns false.
func (t *ConnectionTable) AddConnection(added *TrackedConnection) (isAdded bool) {
	if isAdded = t.TryAddConnection(added); !isAdded {
		added.Close()
	}
	return isAdded
}

// TryAddConnection is AddConnection that leaves added open if it does not fit.
func (t *ConnectionTable) TryAddConnection(added *TrackedConnection) (isAdded bool) {
	t.mutex.Lock()
	if t.byConn == nil {
		t.idle, t.byConn = make(map[*admission.Account]*list.List), make(map[net.Conn]*TrackedConnection)
	}
	closed, isAdded := t.acquireByEviction(added)
	if isAdded {
		t.byConn[added.Conn] = added
		closed = append(closed, t.markIdle(added)...)
	}
	t.mutex.Unlock()
	closeConnections(closed)
	return isAdded
}

// acquireByEviction removes idle connections until added fits. The caller must close them.
func (t *ConnectionTable) acquireByEviction(added *TrackedConnection) (evicted []*TrackedConnection, isAcquired bool) {
	for !added.acquireResources() {
		switch replaced := t.chooseReplaced(added); {
		case added.Reserve != nil:
			added.Account, added.Reserve = added.Reserve, nil
		case replaced == nil:
			return evicted, false
		default:
			t.remove(replaced)
			evicted = append(evicted, replaced)
		}
	}
	return evicted, true
}

func (c *TrackedConnection) acquireResources() (isAcquired bool) {
	if !c.Account.Acquire(admission.Connections, 1) {
		return false
	}
	resource, amount := c.getMemoryCharge()
	isAcquired = amount == 0 || c.Account.Acquire(resource, amount)
	if !isAcquired {
		c.Account.Release(admission.Connections, 1)
	}
	return isAcquired
}

// getMemoryCharge returns what c holds besides one of admission.Connections.
func (c *TrackedConnection) getMemoryCharge() (resource admission.Resource, amount int) {
	if c.IsAnonymous {
		return admission.AnonymousConnections, 1
	}
	return admission.ConnectionMemory, c.MemoryBytes
}

// chooseReplaced returns nil if added may replace no connection. A framed one of another account
// is never chosen, because it counts as idle also while it is in use.
func (t *ConnectionTable) chooseReplaced(added *TrackedConnection) *TrackedConnection {
	if added.Leaf != nil && added.Account.GetHeld(admission.Connections) < maxEvictingConnections {
		for element := t.idleHTTP.Front(); element != nil; element = element.Next() {
			if oldest := element.Value.(*TrackedConnection); oldest.Account.SharesPools(added.Account) {
				return oldest
			}
		}
	}
	for element := t.getIdleList(added.Account).Front(); element != nil; element = element.Next() {
		if tracked := element.Value.(*TrackedConnection); tracked.IsExpectingRequest == nil || !tracked.IsExpectingRequest(time.Since(tracked.idleSince)) {
			return tracked
		}
	}
	return nil
}

func (t *ConnectionTable) getIdleList(account *admission.Account) *list.List {
	if t.idle[account] == nil {
		t.idle[account] = list.New()
	}
	return t.idle[account]
}

// RemoveConnection ignores a connection that is not in the table.
func (t *ConnectionTable) RemoveConnection(conn net.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if tracked := t.byConn[conn]; tracked != nil {
		t.remove(tracked)
	}
}

// SetBusy keeps a connection from being replaced until the matching call with isBusy unset, after which it is the newest idle one.
func (t *ConnectionTable) SetBusy(conn net.Conn, isBusy bool) {
	if isBusy {
		t.addRequests(conn, 1)
	} else {
		t.addRequests(conn, -1)
	}
}

// CloseByCertificate closes the authenticated connections whose certificate isRejected.
func (t *ConnectionTable) CloseByCertificate(isRejected func(*x509.Certificate) bool) {
	for _, tracked := range t.listConnections() {
		if tracked.Leaf == nil {
			continue
		}
		if leaf, err := x509.ParseCertificate(tracked.Leaf); err != nil || isRejected(leaf) {
			tracked.Close()
		}
	}
}

// ListCertificates returns the distinct certificates of the authenticated connections.
func (t *ConnectionTable) ListCertificates() (certificates []*x509.Certificate) {
	isListed := map[string]bool{"": true}
	for _, tracked := range t.listConnections() {
		if !isListed[string(tracked.Leaf)] {
			isListed[string(tracked.Leaf)] = true
			if leaf, err := x509.ParseCertificate(tracked.Leaf); err == nil { // the handshake has parsed it
				certificates = append(certificates, leaf)
			}
		}
	}
	return certificates
}

func (t *ConnectionTable) listConnections() []*TrackedConnection {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Values(t.byConn))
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
	tracked.idleSince = time.Now()
	if tracked.MemoryBytes > 0 {
		tracked.idleHTTPElement = t.idleHTTP.PushBack(tracked)
	}
	idle := t.getIdleList(tracked.Account)
	tracked.idleElement = idle.PushBack(tracked)
	if idle.Len() > tracked.MaxIdle {
		oldest := idle.Front().Value.(*TrackedConnection)
		t.remove(oldest)
		return []*TrackedConnection{oldest}
	}
	return nil
}

func (t *ConnectionTable) markBusy(tracked *TrackedConnection) {
	if tracked.idleElement != nil {
		t.idle[tracked.Account].Remove(tracked.idleElement)
		tracked.idleElement = nil
	}
	if tracked.idleHTTPElement != nil {
		t.idleHTTP.Remove(tracked.idleHTTPElement)
		tracked.idleHTTPElement = nil
	}
}

func (t *ConnectionTable) remove(tracked *TrackedConnection) {
	t.markBusy(tracked)
	delete(t.byConn, tracked.Conn)
	tracked.Account.Release(admission.Connections, 1)
	tracked.Account.Release(tracked.getMemoryCharge())
}

func closeConnections(connections []*TrackedConnection) {
	for _, tracked := range connections {
		tracked.Close()
	}
}
