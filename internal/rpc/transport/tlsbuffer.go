package transport

import (
	"bytes"
	"crypto/tls"
	"reflect"
	"unsafe"
)

// A tls.Conn keeps two private buffers at their largest size: 4 KiB after the handshake, and
// up to 36 KiB after one full record. That would be most of an idle connection's memory, and
// crypto/tls has no way to release them. The reader therefore replaces them while they are
// empty. If a release of Go lacks the fields, connections only take more memory, and a test fails.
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

// readBuffers is the memory that a reader lends to the connection that it is reading.
type readBuffers struct {
	plaintext []byte
	// records is empty. A connection keeps its memory while it has an incomplete record.
	records bytes.Buffer
}

func (b *readBuffers) lendTo(conn *tls.Conn) {
	b.records = recordBufferField.moveIfEmpty(conn, b.records)
}

// reclaimFrom requires that the last Read of conn failed, so that no plaintext is left in the record buffer.
func (b *readBuffers) reclaimFrom(conn *tls.Conn) {
	if reclaimed := recordBufferField.moveIfEmpty(conn, bytes.Buffer{}); reclaimed.Cap() > b.records.Cap() {
		b.records = reclaimed
	}
	handshakeBufferField.moveIfEmpty(conn, bytes.Buffer{})
}
