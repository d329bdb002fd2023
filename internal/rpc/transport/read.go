package transport

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
)

// RecordBuffers lends memory to each connection for the time of a read.
type RecordBuffers interface {
	LendTo(conn *tls.Conn)
	ReclaimFrom(conn *tls.Conn)
}

// readBuffers is the memory with which a reader reads its connections.
type readBuffers struct {
	plaintext []byte
	// records is nil if each connection keeps its own.
	records RecordBuffers
}

// receive decrypts ciphertext and passes its frames to the handler. Only the connection's reader calls it.
func (c *Conn) receive(ciphertext []byte, buffers *readBuffers) error {
	defer c.handler.HandleIdle()
	c.socket.input = ciphertext
	if buffers.records != nil {
		buffers.records.LendTo(c.tls)
	}
	previousFrameCount := c.splitter.frameCount
	for plaintext := buffers.plaintext; ; {
		count, readErr := c.tls.Read(plaintext)
		c.socket.records.subtractPlaintext(count)
		if err := c.splitter.splitFrames(plaintext[:count], c.protocol.MaxFrameBytes, c.handler); err != nil {
			return err
		}
		if errors.Is(readErr, errNoInput) {
			if buffers.records != nil {
				buffers.records.ReclaimFrom(c.tls)
			}
			if c.socket.records.unreadBytes > 0 {
				c.transmitControlMessages()
			}
			return c.retainInput(c.splitter.frameCount > previousFrameCount)
		}
		if readErr != nil {
			return readErr
		}
	}
}

// frameSplitter cuts a byte stream into frames. It copies only a frame that spans several calls.
type frameSplitter struct {
	partial    pooledBuffer
	frameCount uint64
}

// splitFrames passes handler each frame that data completes.
func (s *frameSplitter) splitFrames(data []byte, maxFrameBytes int, handler Handler) error {
	for len(data) > 0 {
		frame := data
		if len(s.partial.data) > 0 {
			count := min(getFrameSize(s.partial.data)-int64(len(s.partial.data)), int64(len(data)))
			s.partial.appendBytes(data[:count])
			frame, data = s.partial.data, data[count:]
		} else if size := getFrameSize(data); size <= int64(len(data)) {
			frame, data = data[:size], data[size:]
		} else {
			s.partial.appendBytes(data)
			data = nil
		}
		size := getFrameSize(frame)
		if size-headerSize > int64(maxFrameBytes) {
			return fmt.Errorf("frame has %d bytes, at most %d are allowed", size-headerSize, maxFrameBytes)
		}
		if size == int64(len(frame)) {
			if err := handler.HandleFrame(frame[headerSize:]); err != nil {
				return err
			}
			s.partial.release()
			s.frameCount++
		}
	}
	return nil
}

// getFrameSize returns the size of the frame that starts with prefix, header included.
// It is headerSize while the header is incomplete.
func getFrameSize(prefix []byte) int64 {
	if len(prefix) < headerSize {
		return headerSize
	}
	return headerSize + int64(binary.LittleEndian.Uint32(prefix))
}
