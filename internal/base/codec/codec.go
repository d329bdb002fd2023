// Package codec is the binary encoding of peer messages and stored values.
//
// A type describes its layout once, in a Code method that serves both
// directions, so an encoder and its decoder cannot disagree. Fields follow each
// other without tags:
//
//	Uint    unsigned varint
//	Uint64  8 bytes, little-endian
//	Bool    1 byte, 0 or 1
//	Array   the bytes
//	Bytes   varint length | bytes (String too)
//	Slice   varint count | elements
//
// The container (a connection's protocol name, a store's format record) carries
// the format version.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed encoding")

// maxPreallocatedElements bounds what a false count can make Slice allocate.
const maxPreallocatedElements = 4096

// Value is a type with a binary layout.
type Value interface {
	// Code passes each field to c, in layout order. It must not modify the
	// value while c encodes.
	Code(c *Coder)
}

// Coder encodes or decodes one value at a time. Reusing one avoids an
// allocation per value. After a decoding error all further calls do nothing.
type Coder struct {
	buffer   []byte // the output so far, or the remaining input
	decoding bool
	err      error
}

// Append appends the encoding of value to buffer.
func Append(buffer []byte, value Value) []byte { return new(Coder).Append(buffer, value) }

// Decode fills value from all of data. Bytes fields alias data.
func Decode(data []byte, value Value) error { return new(Coder).Decode(data, value) }

// Append is the package's Append on a reused Coder.
func (c *Coder) Append(buffer []byte, value Value) []byte {
	*c = Coder{buffer: buffer}
	value.Code(c)
	return c.buffer
}

// Decode is the package's Decode on a reused Coder.
func (c *Coder) Decode(data []byte, value Value) error {
	*c = Coder{buffer: data, decoding: true}
	value.Code(c)
	if len(c.buffer) > 0 {
		c.Fail("%d trailing bytes", len(c.buffer))
	}
	return c.err
}

// IsDecoding reports the direction.
func (c *Coder) IsDecoding() bool { return c.decoding }

// HasInput reports whether c decodes, and has bytes left.
func (c *Coder) HasInput() bool { return c.decoding && len(c.buffer) > 0 }

// Fail rejects the input. While encoding it panics, because the program built
// a value that no decoder would accept.
func (c *Coder) Fail(format string, arguments ...any) {
	if c.err != nil {
		return
	}
	c.buffer, c.err = nil, fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
	if !c.decoding {
		panic(c.err)
	}
}

func (c *Coder) consume(length int) []byte {
	if length > len(c.buffer) {
		c.Fail("field of %d bytes, but %d remain", length, len(c.buffer))
		return nil
	}
	field := c.buffer[:length:length]
	c.buffer = c.buffer[length:]
	return field
}

// Integer is a type that Uint can code. Signed values must not be negative.
type Integer interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int32 | ~int64
}

// Uint codes a non-negative integer as a varint.
func Uint[T Integer](c *Coder, value *T) {
	if !c.decoding {
		c.buffer = binary.AppendUvarint(c.buffer, uint64(*value))
		return
	}
	decoded, length := binary.Uvarint(c.buffer)
	if length <= 0 || T(decoded) < 0 || uint64(T(decoded)) != decoded {
		*value = 0
		c.Fail("varint is truncated or overflows %T", *value)
		return
	}
	*value, c.buffer = T(decoded), c.buffer[length:]
}

// Version codes the format version that starts a stored value, and fails on any other than expected.
func Version(c *Coder, expected uint8) {
	version := expected
	if Uint(c, &version); version != expected {
		c.Fail("the value has format version %d, this release reads version %d", version, expected)
	}
}

// Uint64 codes an integer whose high bits are usually set, such as a hash.
func Uint64[T ~uint64](c *Coder, value *T) {
	if !c.decoding {
		c.buffer = binary.LittleEndian.AppendUint64(c.buffer, uint64(*value))
	} else if field := c.consume(8); field != nil {
		*value = T(binary.LittleEndian.Uint64(field))
	}
}

// Bool codes a Boolean.
func (c *Coder) Bool(value *bool) {
	var encoded uint8
	if *value {
		encoded = 1
	}
	Uint(c, &encoded)
	if encoded > 1 {
		c.Fail("Boolean has value %d", encoded)
	}
	if c.decoding {
		*value = encoded == 1
	}
}

// Array codes bytes of fixed length. Decoding copies into value.
func (c *Coder) Array(value []byte) {
	if c.decoding {
		copy(value, c.consume(len(value)))
	} else {
		c.buffer = append(c.buffer, value...)
	}
}

// Raw codes bytes whose length follows from earlier fields. Decoding aliases
// the input.
func (c *Coder) Raw(value *[]byte, length int) {
	switch {
	case c.decoding:
		*value = c.consume(length)
	case len(*value) != length:
		c.Fail("field has %d bytes, expected %d", len(*value), length)
	default:
		c.buffer = append(c.buffer, *value...)
	}
}

// Bytes codes bytes with their length. Decoding aliases the input.
func (c *Coder) Bytes(value *[]byte) {
	length := len(*value)
	Uint(c, &length)
	c.Raw(value, length)
}

// String codes a string with its length.
func (c *Coder) String(value *string) {
	length := len(*value)
	Uint(c, &length)
	if !c.decoding {
		c.buffer = append(c.buffer, *value...)
	} else if field := c.consume(length); *value != string(field) { // an equal string needs no allocation
		*value = string(field)
	}
}

// TrailingString codes the last field of a value, and omits it if it is empty. A decoder without that field then still accepts the value.
func (c *Coder) TrailingString(value *string) {
	if c.HasInput() || !c.decoding && *value != "" {
		if c.String(value); *value == "" {
			c.Fail("a trailing string is empty, expected it to be omitted")
		}
	} else if c.decoding {
		*value = ""
	}
}

// TrailingBool is TrailingString for a Boolean, which it omits if it is false.
func (c *Coder) TrailingBool(value *bool) {
	if c.HasInput() || !c.decoding && *value {
		if c.Bool(value); !*value {
			c.Fail("a trailing Boolean is false, expected it to be omitted")
		}
	} else if c.decoding {
		*value = false
	}
}

// Slice codes a count and each element, which must take at least one byte.
// Decoding reuses the capacity of values.
func Slice[T any](c *Coder, values *[]T, codeElement func(*T, *Coder)) {
	count := len(*values)
	Uint(c, &count)
	Elements(c, values, count, codeElement)
}

// Elements is Slice for a count that follows from earlier fields.
func Elements[T any](c *Coder, values *[]T, count int, codeElement func(*T, *Coder)) {
	if !c.decoding {
		for index := range *values {
			codeElement(&(*values)[index], c)
		}
		return
	}
	if count > len(c.buffer) {
		c.Fail("%d elements, but %d bytes remain", count, len(c.buffer))
		return
	}
	*values = (*values)[:0]
	if cap(*values) < count {
		*values = make([]T, 0, min(count, maxPreallocatedElements))
	}
	for index := 0; index < count && c.err == nil; index++ {
		var zero T
		*values = append(*values, zero)
		codeElement(&(*values)[index], c)
	}
}

// FixedSlice is Slice for elements that all encode to size bytes, at a fraction
// of the cost.
func FixedSlice[T any](c *Coder, values *[]T, size int, encode, decode func(element *T, data []byte)) {
	count := uint32(len(*values))
	Uint(c, &count)
	var data []byte
	length, convert := int(count)*size, encode
	if c.decoding {
		data, convert = c.consume(length), decode
		*values = slices.Grow((*values)[:0], len(data)/size)[:len(data)/size]
	} else {
		c.buffer = slices.Grow(c.buffer, length)[:len(c.buffer)+length]
		data = c.buffer[len(c.buffer)-length:]
	}
	for index := range *values {
		convert(&(*values)[index], data[index*size:][:size])
	}
}
