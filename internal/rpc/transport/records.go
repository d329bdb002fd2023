package transport

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"net"
)

// A TLS 1.3 record is:
//
//	type | 2-byte version | uint16 big-endian length | content | content type | 16-byte tag
const (
	recordHeaderSize  = 5
	recordTrailerSize = 17
	// maxRecordBytes is the largest content of one record.
	maxRecordBytes = 16 << 10
	// maxControlBytes has room for 50 KeyUpdate messages. crypto/tls itself sends none.
	maxControlBytes = 256
	// maxTicketBytes is a dialer's additional room for session tickets, which a TLS proxy sends unasked.
	maxTicketBytes = 16 << 10
)

var errControlMessages = fmt.Errorf("received more than %d bytes of TLS messages other than application data", maxControlBytes)

// recordCounter follows the record boundaries in the ciphertext that crypto/tls reads. That package
// does not report what it holds: an incomplete record, or up to 256 KiB of a handshake message.
// It also answers any number of KeyUpdate messages.
type recordCounter struct {
	header [recordHeaderSize]byte
	// partialBytes is what has arrived of an incomplete record.
	partialBytes int
	// unreadBytes is the content of complete records, less the application data that came out of them.
	// Whenever crypto/tls asks for more input, it is therefore the size of the other messages.
	unreadBytes int
	isLimited   bool
	// allowedTicketBytes is 0 on an accepted connection.
	allowedTicketBytes int
}

func (r *recordCounter) addCiphertext(data []byte) {
	for len(data) > 0 {
		if r.partialBytes < recordHeaderSize {
			count := copy(r.header[r.partialBytes:], data)
			r.partialBytes += count
			data = data[count:]
			continue
		}
		length := int(binary.BigEndian.Uint16(r.header[3:]))
		count := min(recordHeaderSize+length-r.partialBytes, len(data))
		r.partialBytes += count
		data = data[count:]
		if r.partialBytes == recordHeaderSize+length {
			r.partialBytes = 0
			r.unreadBytes += length - recordTrailerSize
		}
	}
}

// subtractPlaintext ignores the data of records that arrived before startLimit.
func (r *recordCounter) subtractPlaintext(byteCount int) {
	r.unreadBytes = max(r.unreadBytes-byteCount, 0)
}

// startLimit counts toward maxControlBytes from zero. The handshake must be complete.
func (r *recordCounter) startLimit() { r.isLimited, r.unreadBytes = true, 0 }

func (r *recordCounter) isOverLimit() bool {
	return r.isLimited && r.unreadBytes > maxControlBytes+r.allowedTicketBytes
}

// LimitControlMessages wraps an established connection from Listen that does not carry frames. Its Read
// fails after maxControlBytes without application data. Unlike on a framed connection, the count
// restarts with each Read, because other TLS libraries may pad their records.
func LimitControlMessages(conn *tls.Conn) net.Conn { return controlLimitedConn{conn} }

type controlLimitedConn struct{ *tls.Conn }

func (c controlLimitedConn) Read(buffer []byte) (int, error) {
	c.NetConn().(*socket).records.startLimit()
	return c.Conn.Read(buffer)
}
