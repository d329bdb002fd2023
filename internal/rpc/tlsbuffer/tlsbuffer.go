// Package tlsbuffer lets a verifier's idle connections share their TLS buffers. No public package may import it.
//
// A tls.Conn keeps two private buffers at their largest size: 4 KiB after the handshake, and
// up to 36 KiB after one full record. That would be most of an idle connection's memory, and
// crypto/tls has no way to release them. A Lender therefore replaces them while they are
// empty. If a release of Go lacks the fields, connections only take more memory, and a test fails.
// journal/decisions/client-connections.md has the measurements.
package tlsbuffer

import (
	"bytes"
	"crypto/tls"
	"reflect"
	"unsafe"
)

var recordBufferField, handshakeBufferField = findBufferField("rawInput"), findBufferField("hand")

// bufferField is a bytes.Buffer in tls.Conn that only Read and Handshake use.
type bufferField struct {
	offset uintptr
	exists bool
}

func findBufferField(name string) bufferField {
	field, exists := reflect.TypeFor[tls.Conn]().FieldByName(name)
	return bufferField{field.Offset, exists && len(field.Index) == 1 && field.Type == reflect.TypeFor[bytes.Buffer]()}
}

// moveIfEmpty gives conn the memory of replacement, and returns conn's own. It changes
// nothing, and returns replacement, if the field has content.
func (f bufferField) moveIfEmpty(conn *tls.Conn, replacement bytes.Buffer) bytes.Buffer {
	if !f.exists {
		return replacement
	}
	buffer := (*bytes.Buffer)(unsafe.Add(unsafe.Pointer(conn), f.offset))
	if buffer.Len() == 0 {
		*buffer, replacement = replacement, *buffer
	}
	return replacement
}

// Lender implements transport.RecordBuffers for one Poller. The zero value is ready for use.
type Lender struct {
	// records is empty. A connection keeps its memory while it has an incomplete record.
	records bytes.Buffer
}

// LendTo precedes the reads of conn.
func (l *Lender) LendTo(conn *tls.Conn) {
	l.records = recordBufferField.moveIfEmpty(conn, l.records)
}

// ReclaimFrom requires that the last Read of conn failed, so that no plaintext is left in the record buffer.
func (l *Lender) ReclaimFrom(conn *tls.Conn) {
	if reclaimed := recordBufferField.moveIfEmpty(conn, bytes.Buffer{}); reclaimed.Cap() > l.records.Cap() {
		l.records = reclaimed
	}
	handshakeBufferField.moveIfEmpty(conn, bytes.Buffer{})
}
