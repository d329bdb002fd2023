package node

import (
	"container/list"
	"crypto/x509"
	"fmt"
	"hash/maphash"
	"net"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/internal/protocol/admission"
)

// getConnectionLimit leaves a quarter of the file descriptors to storage and to peers.
// It returns 0 if their number is unknown.
func getConnectionLimit() int {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return 0
	}
	return int(min(limit.Cur, 1<<30) / 4 * 3)
}

// connectionTable charges every accepted connection to an account. When an account is at its
// share, a new connection replaces that account's oldest idle one, so a client that leaks
// connections can still connect.
type connectionTable struct {
	mutex  sync.Mutex
	idle   map[*admission.Account]*list.List
	byConn map[net.Conn]*trackedConnection
}

type trackedConnection struct {
	conn    net.Conn
	account *admission.Account
	maxIdle int
	// leaf is nil for a connection without an identity.
	leaf *x509.Certificate
	// close must not wait for the other end.
	close func()
	// idleElement is nil while the connection has open requests.
	idleElement *list.Element
}

// addConnection registers an idle connection, or closes it and returns false.
func (t *connectionTable) addConnection(added *trackedConnection) (isAdded bool) {
	t.mutex.Lock()
	if t.byConn == nil {
		t.idle, t.byConn = make(map[*admission.Account]*list.List), make(map[net.Conn]*trackedConnection)
	}
	if t.idle[added.account] == nil {
		t.idle[added.account] = list.New()
	}
	var closed []*trackedConnection
	isAdded = added.account.Acquire(admission.Connections, 1)
	for !isAdded && t.idle[added.account].Len() > 0 {
		closed = append(closed, t.removeOldest(added.account))
		isAdded = added.account.Acquire(admission.Connections, 1)
	}
	if isAdded {
		t.byConn[added.conn] = added
		closed = append(closed, t.markIdle(added)...)
	} else {
		closed = append(closed, added)
	}
	t.mutex.Unlock()
	closeConnections(closed)
	return isAdded
}

// setIdle ignores a connection that is not in the table.
func (t *connectionTable) setIdle(conn net.Conn, isIdle bool) {
	t.mutex.Lock()
	var closed []*trackedConnection
	if tracked := t.byConn[conn]; tracked != nil {
		t.markBusy(tracked)
		if isIdle {
			closed = t.markIdle(tracked)
		}
	}
	t.mutex.Unlock()
	closeConnections(closed)
}

// removeConnection ignores a connection that is not in the table.
func (t *connectionTable) removeConnection(conn net.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if tracked := t.byConn[conn]; tracked != nil {
		t.remove(tracked)
	}
}

// markIdle returns the connection that the caller must close, if there is one.
func (t *connectionTable) markIdle(tracked *trackedConnection) []*trackedConnection {
	idle := t.idle[tracked.account]
	tracked.idleElement = idle.PushBack(tracked)
	if idle.Len() > tracked.maxIdle {
		return []*trackedConnection{t.removeOldest(tracked.account)}
	}
	return nil
}

func (t *connectionTable) markBusy(tracked *trackedConnection) {
	if tracked.idleElement != nil {
		t.idle[tracked.account].Remove(tracked.idleElement)
		tracked.idleElement = nil
	}
}

func (t *connectionTable) removeOldest(account *admission.Account) *trackedConnection {
	oldest := t.idle[account].Front().Value.(*trackedConnection)
	t.remove(oldest)
	return oldest
}

func (t *connectionTable) remove(tracked *trackedConnection) {
	t.markBusy(tracked)
	delete(t.byConn, tracked.conn)
	tracked.account.Release(admission.Connections, 1)
}

func closeConnections(connections []*trackedConnection) {
	for _, tracked := range connections {
		tracked.close()
	}
}

var addressSeed = maphash.MakeSeed()

// getAddressAccountName names the account of a connection that has no identity. Addresses
// share a fixed number of accounts per port. No identity's name has parentheses.
func getAddressAccountName(port, address string) string {
	host, _, _ := net.SplitHostPort(address)
	return fmt.Sprintf("(%s, address group %d)", port, maphash.String(addressSeed, host)%addressAccountsPerPort)
}

// anonymousListener adds each connection to the table, under the account of its address.
// It does so in Accept, so that no backlog of new connections can take more descriptors.
type anonymousListener struct {
	net.Listener
	server  *server
	port    string
	maxIdle int
}

func (l anonymousListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		account := l.server.policy.GetAccount(getAddressAccountName(l.port, conn.RemoteAddr().String()))
		if l.server.connections.addConnection(&trackedConnection{conn: conn, account: account, maxIdle: l.maxIdle, close: func() { conn.Close() }}) {
			return conn, nil
		}
	}
}
