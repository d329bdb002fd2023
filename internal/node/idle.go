package node

import (
	"container/list"
	"crypto/tls"
	"net"
	"net/http"
	"sync"

	"github.com/wilhaven/qcmesh/internal/node/eventloop"
)

// maxIdleConnections is per identity. The limits on calls and streams bound the others.
const maxIdleConnections = 1024

// idleConnections closes the oldest idle connection of an identity that has too
// many. A framed connection always counts, since a Go client needs only one.
type idleConnections struct {
	mutex sync.Mutex
	// byIdentity never removes an entry: there is one per identity that the CA issued.
	byIdentity map[string]*list.List
	byConn     map[net.Conn]idleEntry
}

type idleEntry struct {
	list    *list.List
	element *list.Element
}

func (i *idleConnections) addConnection(identity string, conn net.Conn) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.byConn == nil {
		i.byIdentity, i.byConn = make(map[string]*list.List), make(map[net.Conn]idleEntry)
	}
	idle := i.byIdentity[identity]
	if idle == nil {
		idle = list.New()
		i.byIdentity[identity] = idle
	}
	if i.byConn[conn] = (idleEntry{idle, idle.PushBack(conn)}); idle.Len() > maxIdleConnections {
		oldest := idle.Remove(idle.Front()).(net.Conn)
		delete(i.byConn, oldest)
		go oldest.Close() // writing the TLS alert may block
	}
}

func (i *idleConnections) removeConnection(conn net.Conn) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if entry, isIdle := i.byConn[conn]; isIdle {
		entry.list.Remove(entry.element)
		delete(i.byConn, conn)
	}
}

// trackConnection follows the state of each connection to the API port.
func (s *server) trackConnection(conn net.Conn, state http.ConnState) {
	s.idleConnections.removeConnection(conn)
	switch state {
	case http.StateNew:
		s.clientConnectionCount.Add(1)
	case http.StateIdle:
		if caller, err := eventloop.GetPeerIdentity(new(conn.(*tls.Conn).ConnectionState())); err == nil {
			s.idleConnections.addConnection(caller.Name, conn)
		}
	case http.StateClosed:
		s.clientConnectionCount.Add(-1)
		s.expiringConnections.removeConnection(conn)
	}
}
