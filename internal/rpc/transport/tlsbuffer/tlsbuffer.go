// Package tlsbuffer makes the connections of each reader of package transport share one TLS record buffer.
// Importing it enables that for the whole process. It writes private fields of crypto/tls, so only
// the qcmesh binary may link it, and no public package does.
//
// A tls.Conn keeps two private buffers at their largest size: 4 KiB after the handshake, and
// up to 36 KiB after one full record. That would be most of an idle connection's memory, at the
// sender's choice, and crypto/tls has no way to release them. The reader therefore replaces them while
// they are empty. If a release of Go lacks the fields, connections only take more memory, and a test fails.
package tlsbuffer

import (
	"bytes"
	"crypto/tls"
	"reflect"
	"unsafe"

	"github.com/wilhaven/qcmesh/internal/rpc/transport"
)

func init() {
	transport.RegisterRecordBuffer(func() transport.RecordBuffer { return new(sharedBuffer) })
}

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

// sharedBuffer implements transport.RecordBuffer.
type sharedBuffer struct {
	// records is empty. A connection keeps its memory while it has an incomplete record.
	records bytes.Buffer
}

func (b *sharedBuffer) AttachBuffer(conn *tls.Conn) {
	b.records = recordBufferField.moveIfEmpty(conn, b.records)
}

func (b *sharedBuffer) DetachBuffer(conn *tls.Conn) {
	if reclaimed := recordBufferField.moveIfEmpty(conn, bytes.Buffer{}); reclaimed.Cap() > b.records.Cap() {
		b.records = reclaimed
	}
	handshakeBufferField.moveIfEmpty(conn, bytes.Buffer{})
}
