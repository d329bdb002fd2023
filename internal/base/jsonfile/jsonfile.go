// Package jsonfile reads the JSON configuration files that users edit.
package jsonfile

import (
	"bytes"
	"cmp"
	standardjson "encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"sigs.k8s.io/json"

	"github.com/wilhaven/qcmesh/internal/base/textfile"
)

// Read decodes the one JSON value in the file at path into target. A field that is invalid, unknown,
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
	if err != nil {
		if names, cause := findInvalidField(content, nil, reflect.TypeOf(target).Elem()); cause != nil {
			return fmt.Errorf("%s: field %q: %w", path, strings.Join(names, "."), cause)
		}
	}
	if err := cmp.Or(err, cmp.Or(fieldErrors...)); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// findInvalidField decodes each field of the object at parents alone, because the errors of
// base64 and of a type's own decoder name no field. It returns the path of the first that fails.
func findInvalidField(object []byte, parents []string, target reflect.Type) ([]string, error) {
	const maxDepth = 4
	var fields map[string]standardjson.RawMessage
	if len(parents) < maxDepth {
		_ = standardjson.Unmarshal(object, &fields) // Any other value than an object has no fields.
	}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		names := append(slices.Clip(parents), name)
		var isolated any = fields[name]
		for _, parent := range slices.Backward(names) {
			isolated = map[string]any{parent: isolated}
		}
		content, err := standardjson.Marshal(isolated)
		if err = cmp.Or(err, json.UnmarshalCaseSensitivePreserveInts(content, reflect.New(target).Interface())); err != nil {
			if inner, cause := findInvalidField(fields[name], names, target); cause != nil {
				return inner, cause
			}
			return names, err
		}
	}
	return nil, nil
}
