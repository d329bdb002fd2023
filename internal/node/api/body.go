package api

import (
	"bytes"
	"errors"
	"io"
	"net/http"

	"github.com/wilhaven/qcmesh/internal/protocol/admission"
)

const (
	// memoryPerBodyByte covers a body and the response, which grows with it.
	memoryPerBodyByte = residentPerLiveByte * 2
	// bodyOverheadBytes is for a gRPC envelope, and for gzip's framing of incompressible data.
	bodyOverheadBytes = 1 << 10
	// initialBodyBytes takes a usual request in one read. Over HTTP/2, each read wakes the
	// goroutine of the connection.
	initialBodyBytes = 2 << 10
)

var errMemoryDenied = errors.New("the identity's share of memory is used")

// bufferedBody replays the body of a call, and then the error that ended it.
type bufferedBody struct {
	caller      *Caller
	content     bytes.Reader
	err         error
	memoryBytes int
	// isDenied means that the body exceeded the caller's share of memory.
	isDenied bool
}

// readBody reads no further than a message of maxBytes can reach. The result holds
// memory of the caller until release.
func (c *Caller) readBody(source io.ReadCloser, maxBytes int) *bufferedBody {
	body := &bufferedBody{caller: c}
	limited := http.MaxBytesReader(nil, source, int64(maxBytes+bodyOverheadBytes))
	content := bytes.NewBuffer(make([]byte, 0, initialBodyBytes))
	_, err := content.ReadFrom(readerFunc(func(buffer []byte) (int, error) {
		count, err := limited.Read(buffer)
		if count > 0 && !c.Acquire(admission.Memory, memoryPerBodyByte*count) {
			return 0, errMemoryDenied
		}
		body.memoryBytes += memoryPerBodyByte * count
		return count, err
	}))
	body.content.Reset(content.Bytes())
	body.err, body.isDenied = err, errors.Is(err, errMemoryDenied)
	return body
}

// getChunkMemory returns the memory that net/http allocates for the first byte of a body over HTTP/2,
// which follows the declared length.
func getChunkMemory(r *http.Request) int {
	if r.ProtoMajor != 2 {
		return 0
	}
	return residentPerLiveByte * int(min(2*max(r.ContentLength, 0), maxFrameBytes))
}

// discardUnreadBody frees what net/http has buffered of a body over HTTP/2, up to
// maxStreamWindowBytes, and makes it drop the rest. Over HTTP/1.1 that rest stays in the socket.
func discardUnreadBody(r *http.Request) {
	if r.ProtoMajor == 2 {
		_ = r.Body.Close() // cannot fail
	}
}

func (b *bufferedBody) Read(buffer []byte) (int, error) {
	if b.content.Len() == 0 && b.err != nil {
		return 0, b.err
	}
	return b.content.Read(buffer)
}

func (*bufferedBody) Close() error { return nil }

func (b *bufferedBody) release() { b.caller.Release(admission.Memory, b.memoryBytes) }

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }
