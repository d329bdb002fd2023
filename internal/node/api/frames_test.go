package api

import (
	"bytes"
	"slices"
	"testing"

	"golang.org/x/net/http2"
)

func TestFrameTotalsDoNotDependOnFragmentation(t *testing.T) {
	var input bytes.Buffer
	framer := http2.NewFramer(&input, nil)
	for _, streamID := range []uint32{1, 1, 5} { // the second is a trailer
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: []byte{frameTypeHeaders}})
		_ = framer.WriteSettingsAck()
		_ = framer.WriteDataPadded(streamID, false, make([]byte, 90), make([]byte, 9))
		_ = framer.WriteWindowUpdate(streamID, 7)
		_ = framer.WriteWindowUpdate(0, 70_000)
	}
	for fragmentBytes := 1; fragmentBytes <= input.Len(); fragmentBytes++ {
		var scanner frameScanner
		var actual frameTotals
		for fragment := range slices.Chunk(input.Bytes(), fragmentBytes) {
			totals := scanner.scanFrames(fragment)
			actual = frameTotals{actual.newStreamCount + totals.newStreamCount, actual.dataBytes + totals.dataBytes, actual.windowBytes + totals.windowBytes}
		}
		if expected := (frameTotals{newStreamCount: 2, dataBytes: 300, windowBytes: 210_000}); actual != expected {
			t.Fatalf("fragments of %d bytes give %+v, expected %+v", fragmentBytes, actual, expected)
		}
	}
}
