package registryfile

import (
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/wilhaven/qcmesh/certificate"
)

// object reads typed fields from a JSON object and keeps the first error.
//
// Unmarshaling with encoding/json would match names in any case, let the last
// duplicate win and treat null as absent. Each could turn a typing mistake into
// a permanent fact: "throughRound": null would seal a whole epoch.
type object struct {
	path   string
	names  []string
	values []gjson.Result
	err    error
}

func readObject(path string, value gjson.Result, knownNames ...string) *object {
	o := &object{path: path}
	if !value.IsObject() {
		o.err = fmt.Errorf("%s is %s, expected an object", path, describeValue(value))
		return o
	}
	value.ForEach(func(name, value gjson.Result) bool {
		if !slices.Contains(knownNames, name.Str) {
			o.err = fmt.Errorf("%s has the unknown field %s, expected only %s", path, describeValue(name), strings.Join(knownNames, ", "))
		} else if o.hasField(name.Str) {
			o.rejectField(name.Str, "appears twice")
		}
		o.names, o.values = append(o.names, name.Str), append(o.values, value)
		return o.err == nil
	})
	return o
}

// describeValue returns a short, printable form of a value for an error message.
func describeValue(value gjson.Result) string {
	const maxLength = 64
	truncateText := func(text string) string {
		if len(text) > maxLength {
			return text[:maxLength] + "..."
		}
		return text
	}
	switch {
	case value.IsObject():
		return "an object"
	case value.IsArray():
		return "an array"
	case value.Type == gjson.String:
		return strconv.Quote(truncateText(value.Str))
	}
	return truncateText(value.Raw)
}

func (o *object) rejectField(field, format string, arguments ...any) {
	o.err = cmp.Or(o.err, fmt.Errorf("%s.%s %s", o.path, field, fmt.Sprintf(format, arguments...)))
}

func (o *object) hasField(field string) bool { return slices.Contains(o.names, field) }

func (o *object) requireField(field string) gjson.Result {
	if index := slices.Index(o.names, field); index >= 0 {
		return o.values[index]
	}
	o.rejectField(field, "is missing")
	return gjson.Result{}
}

func (o *object) convertName(field string, value gjson.Result) string {
	if value.Type != gjson.String {
		o.rejectField(field, "is %s, expected a string", describeValue(value))
	} else if err := certificate.ValidateName(field, value.Str); err != nil && o.err == nil {
		o.err = fmt.Errorf("%s.%w", o.path, err)
	}
	return value.Str
}

func (o *object) readName(field string) string { return o.convertName(field, o.requireField(field)) }

func (o *object) readNames(field string) []string {
	value := o.requireField(field)
	if !value.IsArray() {
		o.rejectField(field, "is %s, expected an array of strings", describeValue(value))
		return nil
	}
	var names []string
	value.ForEach(func(_, element gjson.Result) bool {
		names = append(names, o.convertName(field+"["+strconv.Itoa(len(names))+"]", element))
		return o.err == nil
	})
	return names
}

// readInteger accepts decimal digits as a JSON number or in a JSON string.
func (o *object) readInteger(field string, minimum, maximum uint64) uint64 {
	value := o.requireField(field)
	integer, err := strconv.ParseUint(cmp.Or(value.Str, value.Raw), 10, 64)
	if err != nil || integer < minimum || integer > maximum {
		o.rejectField(field, "is %s, expected an integer from %d to %d", describeValue(value), minimum, maximum)
	}
	return integer
}

func (o *object) readPublicKey(field string) certificate.PublicKey {
	var zero certificate.PublicKey
	value := o.requireField(field)
	decoded, err := base64.StdEncoding.Strict().DecodeString(value.Str)
	// No message repeats a string value: it may be a private key pasted by mistake.
	switch {
	case value.Type != gjson.String:
		o.rejectField(field, "is %s, expected a base64 string", describeValue(value))
	case len(decoded) != len(zero) && isHexadecimalKey(value.Str):
		o.rejectField(field, "is hexadecimal, expected %d bytes in base64", len(zero))
	case err != nil:
		o.rejectField(field, "is not standard base64 with padding: %v", err)
	case len(decoded) != len(zero):
		o.rejectField(field, "has %d bytes, expected %d bytes in base64", len(decoded), len(zero))
	case certificate.PublicKey(decoded) == zero:
		o.rejectField(field, "is all zeros, expected an Ed25519 public key")
	default:
		return certificate.PublicKey(decoded)
	}
	return zero
}

func isHexadecimalKey(text string) bool {
	decoded, err := hex.DecodeString(strings.TrimPrefix(text, "0x"))
	return err == nil && len(decoded) == len(certificate.PublicKey{})
}
