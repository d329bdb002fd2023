package gateway

import (
	"bufio"
	"context"
	"net"
	"net/http"

	"github.com/wilhaven/qcmesh/internal/node/api"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
)

const (
	// readBufferBytes holds about ten requests.
	readBufferBytes = 16 << 10
	// connectionBytes is the memory of a connection in either version of HTTP, without TLS.
	connectionBytes = api.HTTP1ConnectionBytes + readBufferBytes
)

// connection is an accepted connection. Callers have no identities, so each connection
// gets the shares of one for its requests.
type connection struct {
	*api.MeteredConn
	caller *api.Caller
	queue  *submissionQueue
}

func getConnection(ctx context.Context) *connection { return api.GetConn(ctx).(*connection) }

// limitedListener applies a verifier's policy. The connections themselves count toward a single account.
type limitedListener struct {
	net.Listener
	policy   *admission.Policy
	table    api.ConnectionTable
	activity *activity
}

// newServer returns a server for handler, and listener as that server must get it. Writes count toward activity.
func newServer(handler http.Handler, listener net.Listener, activity *activity) (*http.Server, net.Listener) {
	l := &limitedListener{Listener: listener, policy: admission.NewPolicy(admission.Config{ConnectionCount: api.GetConnectionLimit()}), activity: activity}
	server := api.NewServer(handler, l.table.RemoveConnection)
	api.EnableHTTP2(server)
	l.table.TrackRequests(server)
	return server, l
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		account := l.policy.NewAccount("(gateway connection)")
		buffered := bufferedSocket{accepted.(socket), bufio.NewReaderSize(accepted, readBufferBytes), l.activity}
		conn := &connection{api.NewMeteredConn(api.CoalesceWrites(buffered), account, 0), &api.Caller{Account: account}, newSubmissionQueue()}
		if l.table.AddConnection(&api.TrackedConnection{
			Conn: conn, Account: l.policy.GetAccount("(gateway)"), MemoryBytes: connectionBytes, MaxIdle: api.MaxIdleConnections, Close: func() { conn.Close() },
		}) {
			return conn, nil
		}
	}
}

// socket is a TCP or Unix connection.
type socket interface {
	net.Conn
	CloseWrite() error
}

// bufferedSocket saves the two system calls with which net/http reads each HTTP/2 frame.
type bufferedSocket struct {
	socket
	reader   *bufio.Reader
	activity *activity
}

func (s bufferedSocket) Read(buffer []byte) (int, error) { return s.reader.Read(buffer) }

func (s bufferedSocket) Write(data []byte) (int, error) {
	s.activity.beginOperation()
	defer s.activity.endOperation()
	return s.socket.Write(data)
}
