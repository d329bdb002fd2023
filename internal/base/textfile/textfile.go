// Package textfile reads the text files that users write, whichever editor
// saved them.
package textfile

import (
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// StandardInput is the path that selects standard input.
const StandardInput = "-"

const maxBytes = 256 << 20

// Open returns the unchanged bytes of path, which may be StandardInput.
func Open(path string) (io.ReadCloser, error) {
	if path == StandardInput {
		return io.NopCloser(os.Stdin), nil
	}
	return os.Open(path)
}

// Read returns the content of path as UTF-8. It removes a byte order mark, and
// converts from UTF-16 if the mark says so.
func Read(path string) ([]byte, error) {
	file, err := Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return Decode(path, file)
}

// NewReader converts source as Read does, for a file of any size.
func NewReader(source io.Reader) io.Reader {
	return transform.NewReader(source, unicode.BOMOverride(transform.Nop))
}

// Decode is Read for the bytes of source. Errors refer to it as name.
func Decode(name string, source io.Reader) ([]byte, error) {
	content, err := io.ReadAll(io.LimitReader(NewReader(source), maxBytes+1))
	if len(content) > maxBytes {
		return nil, fmt.Errorf("%s: size exceeds the limit of %d MiB", name, maxBytes>>20)
	}
	return content, err
}
