package api

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
	"sync"
)

const (
	// withheldCreditBytes exceeds the credit that net/http accumulates before it extends a stream's
	// window. More credit than net/http has counted would let the client cause a flow-control error.
	withheldCreditBytes = 8 << 10
	// creditIntervalBytes of a body are read between two checks of its stream's credit.
	creditIntervalBytes = 16 << 10
)

var frameBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// streamWindows sends the credit that net/http delays. That package queues a stream's WINDOW_UPDATE
// behind its DATA, so a client that has not read its responses yet could send no further request.
// journal/decisions/stream-windows.md compares the alternatives.
type streamWindows struct {
	output frameScanner
	// isInHeaderBlock means that the next frame must be a CONTINUATION.
	isInHeaderBlock bool
	credits         map[uint32]*streamCredit
	// pendingUpdates are frames that wait for the end of net/http's current one.
	pendingUpdates []byte
}

// streamCredit has the sums of a stream's increments.
type streamCredit struct {
	// writtenBytes is the sum of net/http's, and sentBytes of those that the client gets.
	writtenBytes, sentBytes int64
}

// raiseCredit appends the update, if any, that brings the client's credit to totalBytes.
func (c *streamCredit) raiseCredit(output []byte, streamID uint32, totalBytes int64) []byte {
	if totalBytes > c.sentBytes {
		output = appendFrameHeader(output, incrementBytes, frameTypeWindowUpdate, 0, streamID)
		output, c.sentBytes = binary.BigEndian.AppendUint32(output, uint32(totalBytes-c.sentBytes)), totalBytes
	}
	return output
}

// writeFrames writes the next data of net/http without the credit that was sent earlier, and adds pendingUpdates.
func (w *streamWindows) writeFrames(conn io.Writer, data []byte) (err error) {
	buffer := frameBuffers.Get().(*bytes.Buffer)
	defer frameBuffers.Put(buffer)
	buffer.Reset()
	for prefix, payload := range w.output.splitFrames(data) {
		if prefix != nil {
			w.isInHeaderBlock = prefix.hasHeaderFields() && !prefix.endsHeaderBlock()
			if credit := w.credits[prefix.getStreamID()]; credit != nil && prefix.isWindowUpdate() {
				credit.writtenBytes += int64(prefix.getIncrement())
				prefix = credit.raiseCredit(buffer.AvailableBuffer(), prefix.getStreamID(), credit.writtenBytes)
			}
		}
		buffer.Write(prefix)
		buffer.Write(payload)
		w.takeUpdates(buffer)
	}
	if w.takeUpdates(buffer); buffer.Len() > 0 {
		_, err = conn.Write(buffer.Bytes())
	}
	return err
}

// takeUpdates moves pendingUpdates to buffer if a frame may start there.
func (w *streamWindows) takeUpdates(buffer *bytes.Buffer) {
	if w.output.payloadBytes == 0 && !w.isInHeaderBlock {
		buffer.Write(w.pendingUpdates)
		w.pendingUpdates = w.pendingUpdates[:0]
	}
}

// manageWindow makes the credit of the stream of r follow the reads of its body, until release.
func (c *MeteredConn) manageWindow(streamID uint32, r *http.Request) (release func()) {
	if streamID == 0 {
		return func() {}
	}
	body := &creditingBody{ReadCloser: r.Body, conn: c, streamID: streamID}
	r.Body = body
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.windows.credits == nil {
		c.windows.credits = map[uint32]*streamCredit{}
	}
	c.windows.credits[streamID] = &body.credit
	return func() {
		c.writeMutex.Lock()
		defer c.writeMutex.Unlock()
		delete(c.windows.credits, streamID)
	}
}

// creditingBody is the body of a stream whose window a MeteredConn manages.
type creditingBody struct {
	io.ReadCloser
	conn     *MeteredConn
	streamID uint32
	credit   streamCredit // guarded by the writeMutex of conn
	// checkedBytes is the value of readBytes at the last check of credit.
	readBytes, checkedBytes int64
}

func (b *creditingBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if b.readBytes += int64(count); err != nil || b.readBytes < b.checkedBytes+creditIntervalBytes {
		return count, err
	}
	b.checkedBytes = b.readBytes
	b.conn.writeMutex.Lock()
	defer b.conn.writeMutex.Unlock()
	windows := &b.conn.windows
	windows.pendingUpdates = b.credit.raiseCredit(windows.pendingUpdates, b.streamID, b.readBytes-withheldCreditBytes)
	return count, windows.writeFrames(b.conn.Conn, nil)
}
