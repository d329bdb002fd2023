package wan

import (
	"bufio"
	"encoding/binary"
	"errors"
	"os"
	"sync"
	"time"
)

const (
	// snapLength covers the IP and TCP headers with their options.
	snapLength = 80
	// timeToLiveOffset is that field's position in an IPv4 header.
	timeToLiveOffset = 8
)

// Capture writes packet headers in the pcap format. A dropped packet has a time to live of 0.
type Capture struct {
	mutex  sync.Mutex
	file   *os.File
	writer *bufio.Writer
}

// CreateCapture replaces the file at path.
func CreateCapture(path string) (*Capture, error) {
	const magic, version, linkTypeRaw = 0xa1b2c3d4, 4<<16 | 2, 101
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	c := &Capture{file: file, writer: bufio.NewWriterSize(file, 1<<20)}
	return c, binary.Write(c.writer, binary.LittleEndian, []uint32{magic, version, 0, 0, snapLength, linkTypeRaw})
}

// addPacket modifies data. Close reports a failed write.
func (c *Capture) addPacket(at time.Time, data []byte, isDropped bool) {
	if isDropped {
		data[timeToLiveOffset] = 0
	}
	size := min(len(data), snapLength)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_ = binary.Write(c.writer, binary.LittleEndian, []uint32{uint32(at.Unix()), uint32(at.Nanosecond() / 1000), uint32(size), uint32(len(data))})
	_, _ = c.writer.Write(data[:size])
}

// Close ends the file. Later packets are discarded.
func (c *Capture) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return errors.Join(c.writer.Flush(), c.file.Close())
}
