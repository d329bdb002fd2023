package api

import (
	"encoding/binary"
	"iter"
)

const (
	http2Preface       = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
	frameHeaderBytes   = 9
	incrementBytes     = 4
	defaultWindowBytes = 65535
	reservedBit        = 1 << 31

	frameTypeData         = 0
	frameTypeHeaders      = 1
	frameTypeWindowUpdate = 8
	frameTypeContinuation = 9
	flagEndHeaders        = 4
)

// framePrefix is the header of a frame and, for a window update, its payload.
// A header has a length of 24 bits, a type, flags, a reserved bit and a stream ID.
type framePrefix []byte

func appendFrameHeader(output []byte, length int, frameType, flags byte, streamID uint32) []byte {
	output = binary.BigEndian.AppendUint32(output, uint32(length)<<8|uint32(frameType))
	return binary.BigEndian.AppendUint32(append(output, flags), streamID)
}

func (p framePrefix) getLength() int      { return int(binary.BigEndian.Uint32(p) >> 8) }
func (p framePrefix) getType() byte       { return p[3] }
func (p framePrefix) getStreamID() uint32 { return binary.BigEndian.Uint32(p[5:]) &^ reservedBit }

func (p framePrefix) isWindowUpdate() bool {
	return p.getType() == frameTypeWindowUpdate && p.getLength() == incrementBytes
}

func (p framePrefix) getIncrement() int {
	return int(binary.BigEndian.Uint32(p[frameHeaderBytes:]) &^ reservedBit)
}

func (p framePrefix) hasHeaderFields() bool {
	return p.getType() == frameTypeHeaders || p.getType() == frameTypeContinuation
}

func (p framePrefix) endsHeaderBlock() bool { return p.hasHeaderFields() && p[4]&flagEndHeaders != 0 }

func (p framePrefix) clearEndHeaders() { p[4] &^= flagEndHeaders }

// frameScanner follows the HTTP/2 frames of one direction of a connection.
type frameScanner struct {
	// prefix is the received part of the next frame's.
	prefix framePrefix
	// payloadBytes of the last frame precede it.
	payloadBytes int
	lastStreamID uint32
}

// splitFrames consumes the next data. It yields either a complete prefix, which is valid until
// the next iteration, or a part of the payload that follows one.
func (s *frameScanner) splitFrames(data []byte) iter.Seq2[framePrefix, []byte] {
	return func(yield func(framePrefix, []byte) bool) {
		for len(data) > 0 {
			var prefix framePrefix
			payload := data[:min(s.payloadBytes, len(data))]
			if len(payload) > 0 {
				s.payloadBytes, data = s.payloadBytes-len(payload), data[len(payload):]
			} else {
				s.prefix, data = append(s.prefix, data[0]), data[1:]
				if len(s.prefix) < frameHeaderBytes || s.prefix.isWindowUpdate() && len(s.prefix) < frameHeaderBytes+incrementBytes {
					continue
				}
				prefix, s.prefix = s.prefix, s.prefix[:0]
				s.payloadBytes = frameHeaderBytes + prefix.getLength() - len(prefix)
			}
			if !yield(prefix, payload) {
				return
			}
		}
	}
}

// frameTotals sums the frames that a frameScanner has found.
type frameTotals struct {
	newStreamCount int
	dataBytes      int
	// windowBytes is the flow-control credit for the connection as a whole.
	windowBytes int
}

// scanFrames consumes the next data. It counts a frame before the payload has arrived.
func (s *frameScanner) scanFrames(data []byte) (totals frameTotals) {
	for prefix := range s.splitFrames(data) {
		switch {
		case prefix == nil:
		case prefix.getType() == frameTypeData:
			totals.dataBytes += prefix.getLength()
		case prefix.getType() == frameTypeHeaders && prefix.getStreamID() > s.lastStreamID:
			s.lastStreamID = prefix.getStreamID()
			totals.newStreamCount++
		case prefix.isWindowUpdate() && prefix.getStreamID() == 0:
			totals.windowBytes += prefix.getIncrement()
		}
	}
	return totals
}

// prefaceScanner tells from the start of a connection's input whether that is HTTP/2.
type prefaceScanner struct {
	matchedBytes int
	hasMismatch  bool
}

// skipPreface consumes the next data, and returns the part after http2Preface.
func (s *prefaceScanner) skipPreface(data []byte) (frames []byte, isHTTP2 bool) {
	for ; len(data) > 0 && !s.hasMismatch && s.matchedBytes < len(http2Preface); data = data[1:] {
		s.hasMismatch = data[0] != http2Preface[s.matchedBytes]
		s.matchedBytes++
	}
	return data, !s.hasMismatch && s.matchedBytes == len(http2Preface)
}

// limitBuffer shortens buffer so that a read ends with the preface, if the input may have one.
func (s *prefaceScanner) limitBuffer(buffer []byte) []byte {
	if s.hasMismatch {
		return buffer
	}
	return buffer[:min(len(buffer), len(http2Preface)-s.matchedBytes)]
}
