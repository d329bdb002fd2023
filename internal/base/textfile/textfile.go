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

// Read returns the content of path as UTF-8. It removes a byte order mark, and
// converts from UTF-16 if the mark says so.
func Read(path string) ([]byte, error) {
	file := os.Stdin
	if path != StandardInput {
		var err error
		file, err = os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
	}
	content, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), maxBytes+1))
	if len(content) > maxBytes {
		return nil, fmt.Errorf("%s: size exceeds the limit of %d MiB", path, maxBytes>>20)
	}
	return content, err
}
