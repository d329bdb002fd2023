package frame

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

// reencodeFrames returns the encoding of the frames that parse from data.
func reencodeFrames(data []byte) (encoded []byte, err error) {
	err = readFrames(iotest.OneByteReader(bytes.NewReader(data)), func(id uint64, payload []byte) error {
		encoded = appendFrame(encoded, id, payload)
		return nil
	})
	return encoded, err
}

func TestFramesSurviveFragmentation(t *testing.T) {
	var expected []byte
	for id, length := range []int{0, 700, MaxPayloadBytes, 1} {
		expected = appendFrame(expected, uint64(id), bytes.Repeat([]byte{byte(id)}, length))
	}
	if actual, err := reencodeFrames(expected); !errors.Is(err, io.EOF) || !bytes.Equal(actual, expected) {
		t.Fatalf("read %d bytes of frames and error %v, expected the %d written bytes and EOF", len(actual), err, len(expected))
	}
}

func TestOversizedPayloadIsRejected(t *testing.T) {
	if _, err := reencodeFrames(appendFrame(nil, 1, make([]byte, MaxPayloadBytes+1))); !strings.Contains(err.Error(), "at most") {
		t.Fatalf("error is %q, expected it to name the limit", err)
	}
}

func FuzzReadFrames(f *testing.F) {
	f.Add(appendFrame(appendFrame(nil, 1, []byte("record")), 2, nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if encoded, _ := reencodeFrames(data); !bytes.HasPrefix(data, encoded) {
			t.Fatalf("frames encode to %x, expected a prefix of %x", encoded, data)
		}
	})
}
