package api

import (
	"io"
	"net/http"
	"strconv"
)

const (
	streamIDField  = "qcmesh-stream-id"
	streamIDHeader = "Qcmesh-Stream-Id"
)

// streamTagger appends streamIDField to each header block that a client sends, since net/http does
// not tell a handler the ID of its stream. A client that disguises the field disturbs only its own windows.
type streamTagger struct {
	// pending is the unread part of storage, which has a frame header or a whole tag.
	pending []byte
	storage [64]byte
	// payloadBytes of the client's frame follow pending.
	payloadBytes int
	// untaggedID, unless it is 0, is the stream whose header block that frame ends.
	untaggedID uint32
}

// readTagged reads from frames, which must start with a frame. An error is final.
func (t *streamTagger) readTagged(frames io.Reader, buffer []byte) (count int, err error) {
	switch {
	case len(t.pending) > 0:
	case t.payloadBytes > 0:
		count, err = frames.Read(buffer[:min(len(buffer), t.payloadBytes)])
		t.payloadBytes -= count
		return count, err
	case t.untaggedID != 0:
		t.pending, t.untaggedID = appendStreamTag(t.storage[:0], t.untaggedID), 0
	default:
		header := framePrefix(t.storage[:frameHeaderBytes])
		if _, err := io.ReadFull(frames, header); err != nil {
			return 0, err
		}
		if t.pending, t.payloadBytes = header, header.getLength(); header.endsHeaderBlock() {
			header.clearEndHeaders()
			t.untaggedID = header.getStreamID()
		}
	}
	count = copy(buffer, t.pending)
	t.pending = t.pending[count:]
	return count, nil
}

// appendStreamTag appends a CONTINUATION frame with an HPACK literal that leaves the dynamic table unchanged.
func appendStreamTag(output []byte, streamID uint32) []byte {
	const literalName = "\x00" + string(rune(len(streamIDField))) + streamIDField
	value := strconv.AppendUint(make([]byte, 0, 10), uint64(streamID), 10)
	output = appendFrameHeader(output, len(literalName)+1+len(value), frameTypeContinuation, flagEndHeaders, streamID)
	return append(append(append(output, literalName...), byte(len(value))), value...)
}

// takeStreamID removes the tag from the header of a request. It returns 0 if there is none.
func takeStreamID(header http.Header) uint32 {
	values := header[streamIDHeader]
	if delete(header, streamIDHeader); len(values) == 0 {
		return 0
	}
	streamID, _ := strconv.ParseUint(values[len(values)-1], 10, 31) // 0 after a syntax error
	return uint32(streamID)
}
