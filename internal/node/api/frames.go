package api

import "encoding/binary"

const (
	http2Preface       = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
	frameHeaderBytes   = 9
	defaultWindowBytes = 65535

	frameTypeData         = 0
	frameTypeHeaders      = 1
	frameTypeWindowUpdate = 8
)

// frameScanner follows the HTTP/2 frames of one direction of a connection.
type frameScanner struct {
	// prefix is the received part of the next frame's header and, for a window update, of its payload.
	prefix []byte
	// skippedBytes of the last frame precede it.
	skippedBytes int
	lastStreamID uint32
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
	for len(data) > 0 {
		if s.skippedBytes > 0 {
			count := min(s.skippedBytes, len(data))
			s.skippedBytes, data = s.skippedBytes-count, data[count:]
			continue
		}
		s.prefix, data = append(s.prefix, data[0]), data[1:]
		if len(s.prefix) >= frameHeaderBytes {
			s.parsePrefix(&totals)
		}
	}
	return totals
}

func (s *frameScanner) parsePrefix(totals *frameTotals) {
	// A header has a length of 24 bits, a type, flags, a reserved bit and a stream ID.
	const incrementBytes, reservedBit = 4, 1 << 31
	length, frameType := int(binary.BigEndian.Uint32(s.prefix)>>8), s.prefix[3]
	streamID, payload := binary.BigEndian.Uint32(s.prefix[5:])&^reservedBit, s.prefix[frameHeaderBytes:]
	switch {
	case frameType == frameTypeData:
		totals.dataBytes += length
	case frameType == frameTypeHeaders && streamID > s.lastStreamID:
		s.lastStreamID = streamID
		totals.newStreamCount++
	case frameType == frameTypeWindowUpdate && streamID == 0 && length == incrementBytes:
		if len(payload) < incrementBytes {
			return
		}
		totals.windowBytes += int(binary.BigEndian.Uint32(payload) &^ reservedBit)
	}
	s.skippedBytes, s.prefix = length-len(payload), s.prefix[:0]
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
