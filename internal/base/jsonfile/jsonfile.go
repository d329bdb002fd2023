// Package jsonfile reads the JSON configuration files that users edit.
package jsonfile

import (
	"bytes"
	"cmp"
	"fmt"

	"sigs.k8s.io/json"

	"github.com/wilhaven/qcmesh/internal/base/textfile"
)

// Read decodes the one JSON value in the file at path into target. A field that is unknown,
// repeated or spelled in another case is an error that names the file and the field. A
// syntax error names its line.
func Read(path string, target any) error {
	content, err := textfile.Read(path)
	if err != nil {
		return err
	}
	fieldErrors, err := json.UnmarshalStrict(content, target)
	if isSyntaxError, offset := json.SyntaxErrorOffset(err); isSyntaxError {
		return fmt.Errorf("%s: line %d: %w", path, 1+bytes.Count(content[:max(offset-1, 0)], []byte("\n")), err)
	}
	if err := cmp.Or(err, cmp.Or(fieldErrors...)); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
