package api

import (
	"errors"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/admission"
)

// costPerRead is the CPU time for the smallest TLS record or HTTP/2 frame.
const costPerRead = 2 * time.Microsecond

// MeteredConn charges an HTTP connection's bytes to an account, and delivers none while
// that is in debt. It thus also bounds what net/http handles without a handler: pings,
// resets, headers and discarded bodies.
type MeteredConn struct {
	net.Conn
	account     *admission.Account
	costPerByte time.Duration
	// writeMutex is held during a write.
	writeMutex  sync.Mutex
	closed      chan struct{}
	closeOnce   sync.Once
	headerLines headerLineCounter

	isHTTP2       atomic.Bool
	preface       prefaceScanner
	input, output frameScanner
	tagger        streamTagger
	windows       streamWindows // guarded by writeMutex
	// unserved counts the streams that have reached no handler. net/http answers invalid headers
	// itself, on a goroutine that waits until the client reads the error.
	unserved backlog
	// unread counts the bytes of bodies for which net/http has not returned flow-control credit.
	unread backlog
	// ungrantedBytes is the part of the connection's window that net/http has yet to announce. That credit returns no data.
	ungrantedBytes int
}

// NewMeteredConn charges costPerByte for each received byte.
func NewMeteredConn(conn net.Conn, account *admission.Account, costPerByte time.Duration) *MeteredConn {
	return &MeteredConn{
		Conn: conn, account: account, costPerByte: costPerByte, closed: make(chan struct{}), ungrantedBytes: connectionWindowBytes - defaultWindowBytes,
		unserved: backlog{account: account, resource: admission.Rejections, freeAmount: 1, timeout: time.Second},
		unread:   backlog{account: account, resource: admission.UnreadBodies, freeAmount: 2 * maxFrameBytes, timeout: ReadTimeout},
	}
}

func (c *MeteredConn) Read(buffer []byte) (int, error) {
	if c.isHTTP2.Load() {
		return c.tagger.readTagged(readerFunc(c.readMetered), buffer)
	}
	return c.readMetered(c.preface.limitBuffer(buffer))
}

func (c *MeteredConn) readMetered(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if count > 0 {
		sleep(c.closed, c.account.Charge(time.Now(), costPerRead+time.Duration(count)*c.costPerByte))
		c.waitForWrite()
	}
	if err := c.admitInput(buffer[:count]); err != nil {
		return 0, err
	}
	return count, err
}

// admitInput waits until the account has room for what net/http will hold because of data.
func (c *MeteredConn) admitInput(data []byte) error {
	frames, isHTTP2 := c.preface.skipPreface(data)
	if !isHTTP2 {
		if !c.headerLines.addInput(data) {
			return errTooManyHeaderLines
		}
		return nil
	}
	c.isHTTP2.Store(true)
	totals := c.input.scanFrames(frames)
	// net/http starts a goroutine for each stream, and would read on for a whole time slice. The event loop
	// would then wait behind hundreds of them. journal/bugs/flood-of-streams.md has the measurements.
	if totals.newStreamCount > 0 && c.account.IsContended(time.Now()) {
		runtime.Gosched()
	}
	return errors.Join(c.unserved.add(totals.newStreamCount), c.unread.add(totals.dataBytes))
}

func (c *MeteredConn) getMetered() *MeteredConn { return c }

// getMeteredConn returns the MeteredConn that conn is or embeds, or nil.
func getMeteredConn(conn net.Conn) *MeteredConn {
	if embedding, isMetered := conn.(interface{ getMetered() *MeteredConn }); isMetered {
		return embedding.getMetered()
	}
	return nil
}

// reportRequests tells the connection of each request that it has reached a handler.
func reportRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn := getMeteredConn(GetConn(r.Context()))
		if r.ProtoMajor == 2 {
			conn.unserved.remove(1)
			if streamID := takeStreamID(r.Header); isStreamProcedure(r.URL.Path) {
				defer conn.manageWindow(streamID, r)()
			}
		} else {
			defer conn.headerLines.exemptBody()()
		}
		next.ServeHTTP(w, r)
	})
}

// waitForWrite blocks while a write does. It thus stops reading from a client that does not read
// its replies, which would otherwise accumulate.
func (c *MeteredConn) waitForWrite() {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
}

func (c *MeteredConn) Write(data []byte) (int, error) {
	c.account.Charge(time.Now(), time.Duration(len(data))*admission.CostCopiedByte)
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if !c.isHTTP2.Load() {
		return c.Conn.Write(data)
	}
	creditBytes := c.output.scanFrames(data).windowBytes
	c.unread.remove(creditBytes - c.ungrantedBytes)
	c.ungrantedBytes = max(c.ungrantedBytes-creditBytes, 0)
	if err := c.windows.writeFrames(c.Conn, data); err != nil {
		return 0, err
	}
	return len(data), nil
}

// CloseWrite lets net/http end a response cleanly while the client is still sending.
func (c *MeteredConn) CloseWrite() error { return closeWrite(c.Conn) }

func closeWrite(conn net.Conn) error {
	if halfCloser, canClose := conn.(interface{ CloseWrite() error }); canClose {
		return halfCloser.CloseWrite()
	}
	return nil
}

// Close also ends a pause.
func (c *MeteredConn) Close() error {
	c.closeOnce.Do(func() { close(c.closed) })
	c.unserved.close()
	c.unread.close()
	return c.Conn.Close()
}
