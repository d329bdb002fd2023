package transport

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
)

// frameList is a Handler that keeps the payloads.
type frameList struct {
	Handler
	payloads [][]byte
}

func (l *frameList) HandleFrame(payload []byte) error {
	l.payloads = append(l.payloads, bytes.Clone(payload))
	return nil
}

// FuzzReadFrames compares the splitter with a parser that sees all input at once.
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
		for _, chunkSize := range []int{1, 3, 700, max(len(input), 1)} {
			var splitter frameSplitter
			var actual frameList
			var err error
			for chunk := range slices.Chunk(input, chunkSize) {
				if err = splitter.splitFrames(chunk, limit, &actual); err != nil {
					break
				}
			}
			if !slices.EqualFunc(actual.payloads, expected, bytes.Equal) || (err != nil) != isOversized {
				t.Fatalf("read %d frames with error %v, expected %d frames and oversized %t", len(actual.payloads), err, len(expected), isOversized)
			}
		}
	})
}
