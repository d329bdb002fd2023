package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/iotest"
)

// FuzzReadFrames compares the buffered reader with a parser that sees all input at once.
func FuzzReadFrames(f *testing.F) {
	const limit = 5000
	f.Add([]byte{2, 0, 0, 0, 'a', 'b', 0, 0, 0, 0, 9, 0, 0, 0, 'c'})
	f.Add([]byte{255, 255, 255, 255})
	f.Add(append([]byte{0, 16, 0, 0}, make([]byte, 4200)...))
	f.Fuzz(func(t *testing.T, input []byte) {
		var expected [][]byte
		isOversized := false
		for rest := input; len(rest) >= headerSize; {
			length := int(binary.LittleEndian.Uint32(rest))
			if isOversized = length > limit; isOversized || len(rest) < headerSize+length {
				break
			}
			expected, rest = append(expected, rest[headerSize:][:length]), rest[headerSize+length:]
		}
		for _, reader := range []io.Reader{iotest.DataErrReader(bytes.NewReader(input)), iotest.OneByteReader(bytes.NewReader(input))} {
			var actual [][]byte
			err := readFrames(reader, limit, func(payload []byte) error {
				actual = append(actual, bytes.Clone(payload))
				return nil
			})
			if !slices.EqualFunc(actual, expected, bytes.Equal) || errors.Is(err, io.EOF) == isOversized {
				t.Fatalf("read %d frames with error %v, expected %d frames and oversized %t", len(actual), err, len(expected), isOversized)
			}
		}
	})
}
