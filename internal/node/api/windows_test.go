package api

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"testing/iotest"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestEarlyCreditIsSentOnceAndBetweenFrames(t *testing.T) {
	const streamID, otherID, earlyBytes = 3, 5, 150
	var frames bytes.Buffer
	framer := http2.NewFramer(&frames, nil)
	meshtest.RequireNoError(t, errors.Join(
		framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: []byte("ab")}), framer.WriteContinuation(streamID, true, []byte("cd")),
		framer.WriteData(streamID, false, []byte("response")), framer.WriteWindowUpdate(streamID, 100), framer.WriteWindowUpdate(otherID, 7),
		framer.WriteWindowUpdate(0, 9), framer.WriteWindowUpdate(streamID, 100)))
	for split := range frames.Len() + 1 {
		var output bytes.Buffer
		credit := new(streamCredit)
		windows := streamWindows{credits: map[uint32]*streamCredit{streamID: credit}}
		meshtest.RequireNoError(t, windows.writeFrames(&output, frames.Bytes()[:split]))
		windows.pendingUpdates = credit.raiseCredit(nil, streamID, earlyBytes)
		meshtest.RequireNoError(t, errors.Join(windows.writeFrames(&output, nil), windows.writeFrames(&output, frames.Bytes()[split:])))
		increments, content := map[uint32]uint32{}, ""
		for reader := http2.NewFramer(nil, &output); output.Len() > 0; {
			frame, err := reader.ReadFrame() // fails for a frame within a header block
			meshtest.RequireNoError(t, err)
			switch frame := frame.(type) {
			case *http2.WindowUpdateFrame:
				increments[frame.StreamID] += frame.Increment
			case *http2.DataFrame:
				content += string(frame.Data())
			case interface{ HeaderBlockFragment() []byte }:
				content += string(frame.HeaderBlockFragment())
			}
		}
		meshtest.RequireEqual(t, fmt.Sprint("output for a split at ", split), fmt.Sprint(content, increments), "abcdresponsemap[0:9 3:200 5:7]")
	}
}

func TestEveryHeaderBlockIsTaggedWithItsStreamID(t *testing.T) {
	var frames, block bytes.Buffer
	framer, encoder, streamIDs := http2.NewFramer(&frames, nil), hpack.NewEncoder(&block), []uint32{1, 3, 1<<31 - 1}
	for _, streamID := range streamIDs {
		block.Reset()
		meshtest.RequireNoError(t, errors.Join(encoder.WriteField(hpack.HeaderField{Name: "name", Value: "value"}), encoder.WriteField(hpack.HeaderField{Name: streamIDField, Value: "9"})))
		if streamID == 3 {
			meshtest.RequireNoError(t, errors.Join(
				framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes()[:1]}), framer.WriteContinuation(streamID, true, block.Bytes()[1:])))
		} else {
			meshtest.RequireNoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes(), EndHeaders: true, PadLength: 3}))
		}
	}
	var tagger streamTagger
	reader := http2.NewFramer(nil, iotest.OneByteReader(readerFunc(func(buffer []byte) (int, error) { return tagger.readTagged(iotest.OneByteReader(&frames), buffer) })))
	reader.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	for _, expectedID := range streamIDs {
		frame, err := reader.ReadFrame()
		meshtest.RequireNoError(t, err)
		header := http.Header{}
		for _, field := range frame.(*http2.MetaHeadersFrame).Fields {
			header.Add(field.Name, field.Value)
		}
		meshtest.RequireEqual(t, "stream ID", takeStreamID(header), expectedID)
		meshtest.RequireEqual(t, "other fields", fmt.Sprint(header), "map[Name:[value]]")
	}
}

// FuzzReadTagged requires that the tagger only adds tags and clears flags.
func FuzzReadTagged(f *testing.F) {
	f.Add(slices.Concat(appendStreamTag(nil, 1), appendFrameHeader(nil, 2, frameTypeData, flagEndHeaders, 1), []byte("ab")))
	f.Fuzz(func(t *testing.T, input []byte) {
		var tagger streamTagger
		source := bytes.NewReader(input)
		output, _ := io.ReadAll(readerFunc(func(buffer []byte) (int, error) { return tagger.readTagged(source, buffer) }))
		if actual, expected := new(frameScanner).scanFrames(output), new(frameScanner).scanFrames(input); actual != expected {
			t.Errorf("the output has the totals %+v, expected %+v", actual, expected)
		}
	})
}
