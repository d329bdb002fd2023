package transport

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/reuse"
)

// The read buffer starts small, because most client connections are nearly
// idle, and grows to the size of a TLS record under load.
const (
	minReadBufferBytes  = 2 << 10
	busyReadBufferBytes = 32 << 10
)

// readFrames passes each frame's payload to handle until either fails.
func readFrames(reader io.Reader, maxFrameBytes int, handle func([]byte) error) error {
	buffer := make([]byte, 0, minReadBufferBytes)
	for {
		count, readErr := reader.Read(buffer[len(buffer):cap(buffer)])
		rest := buffer[:len(buffer)+count]
		capacity := cap(buffer)
		if len(rest) == capacity && capacity < busyReadBufferBytes {
			capacity = min(2*capacity, busyReadBufferBytes)
		}
		for len(rest) >= headerSize {
			length := int(binary.LittleEndian.Uint32(rest))
			if length > maxFrameBytes {
				return fmt.Errorf("frame has %d bytes, at most %d are allowed", length, maxFrameBytes)
			}
			if len(rest) < headerSize+length {
				capacity = max(capacity, headerSize+length)
				break
			}
			if err := handle(rest[headerSize : headerSize+length]); err != nil {
				return err
			}
			rest = rest[headerSize+length:]
		}
		switch {
		case readErr != nil:
			return readErr
		case capacity != cap(buffer):
			buffer = append(make([]byte, 0, capacity), rest...)
		case len(rest) == len(buffer)+count:
			buffer = rest
		case len(rest) == 0 && capacity > busyReadBufferBytes:
			buffer = slices.Grow(reuse.Reset(buffer[:len(buffer)+count]), busyReadBufferBytes)
		default:
			buffer = append(buffer[:0], rest...)
		}
	}
}
