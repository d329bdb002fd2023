package gateway

import (
	"bufio"
	"context"
	"math"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/wilhaven/qcmesh/internal/node/api"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
)

const (
	// readBufferBytes holds about ten requests.
	readBufferBytes = 16 << 10
	// connectionBytes is the memory of a connection in either version of HTTP, without TLS.
	connectionBytes = api.HTTP1ConnectionBytes + readBufferBytes
	// minIdleTime covers the gaps within a call, and between a caller's consecutive calls.
	minIdleTime            = 500 * time.Millisecond
	admissionRetryInterval = 5 * time.Millisecond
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
	turnover turnover
	isClosed atomic.Bool
}

// newServer returns a server for handler, and listener as that server must get it. Writes count toward activity.
func newServer(handler http.Handler, listener net.Listener, activity *activity) (*http.Server, net.Listener) {
	l := &limitedListener{Listener: listener, policy: admission.NewPolicy(admission.Config{ConnectionCount: api.GetConnectionLimit()}), activity: activity}
	server := api.NewServer(l.turnover.wrapHandler(handler), l.table.RemoveConnection)
	api.EnableHTTP2(server)
	l.table.TrackRequests(server)
	return server, l
}

// Accept waits at the limit until a connection ends or can be replaced, so the rest of an HTTP/1.1
// burst stays in the kernel's backlog. Idle connections have no lower limit, because all of a
// burst's connections are idle just before their requests.
func (l *limitedListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	account := l.policy.NewAccount("(gateway connection)")
	buffered := &bufferedSocket{socket: accepted.(socket), reader: bufio.NewReaderSize(accepted, readBufferBytes), activity: l.activity}
	conn := &connection{api.NewMeteredConn(api.CoalesceWrites(buffered), account, 0), api.NewCaller(account), newSubmissionQueue()}
	tracked := &api.TrackedConnection{
		Conn: conn, Account: l.policy.GetAccount("(gateway)"), MemoryBytes: connectionBytes, MaxIdle: math.MaxInt, Close: func() { conn.Close() },
		// api.ReadTimeout ends a connection that sends nothing.
		IsExpectingRequest: func(idleTime time.Duration) bool {
			firstInputAt := buffered.firstInputAt.Load()
			return firstInputAt == nil || min(idleTime, time.Since(*firstInputAt)) < minIdleTime
		},
	}
	for !l.table.TryAddConnection(tracked) {
		if l.isClosed.Load() {
			conn.Close()
			return nil, net.ErrClosed
		}
		l.turnover.recordWait()
		time.Sleep(admissionRetryInterval)
	}
	return conn, nil
}

func (l *limitedListener) Close() error {
	l.isClosed.Store(true)
	return l.Listener.Close()
}

// socket is a TCP or Unix connection.
type socket interface {
	net.Conn
	CloseWrite() error
}

// bufferedSocket saves the two system calls with which net/http reads each HTTP/2 frame.
type bufferedSocket struct {
	socket
	reader       *bufio.Reader
	firstInputAt atomic.Pointer[time.Time]
	activity     *activity
}

func (s *bufferedSocket) Read(buffer []byte) (int, error) {
	count, err := s.reader.Read(buffer)
	if count > 0 && s.firstInputAt.Load() == nil {
		s.firstInputAt.Store(new(time.Now()))
	}
	return count, err
}

func (s *bufferedSocket) Write(data []byte) (int, error) {
	s.activity.beginOperation()
	defer s.activity.endOperation()
	return s.socket.Write(data)
}
