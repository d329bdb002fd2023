package api

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"strconv"
)

// jsonScanner reads a subset of JSON in one pass. Each read method skips leading white
// space, and reports whether the expected value follows. Only after readToken has
// returned false is the scanner still usable.
type jsonScanner struct{ input []byte }

func (s *jsonScanner) skipSpace() {
	for len(s.input) > 0 && (s.input[0] == ' ' || s.input[0] == '\n' || s.input[0] == '\r' || s.input[0] == '\t') {
		s.input = s.input[1:]
	}
}

func (s *jsonScanner) readToken(token string) (isParsed bool) {
	s.skipSpace()
	s.input, isParsed = bytes.CutPrefix(s.input, []byte(token))
	return isParsed
}

// readSequence reads the comma-separated elements of an array or an object.
func (s *jsonScanner) readSequence(opening, closing string, readElement func() bool) (isParsed bool) {
	if !s.readToken(opening) {
		return false
	}
	if s.readToken(closing) {
		return true
	}
	for readElement() {
		if !s.readToken(",") {
			return s.readToken(closing)
		}
	}
	return false
}

// readObject calls readField for the value of each member, and fails if a field is repeated.
func (s *jsonScanner) readObject(readField func(name []byte) (fieldNumber int, isParsed bool)) (isParsed bool) {
	var seenFields uint
	return s.readSequence("{", "}", func() bool {
		name, isParsed := s.readString()
		if !isParsed || !s.readToken(":") {
			return false
		}
		fieldNumber, isParsed := readField(name)
		isRepeated := seenFields&(1<<fieldNumber) != 0
		seenFields |= 1 << fieldNumber
		return isParsed && !isRepeated
	})
}

// readString does not check for control characters or invalid UTF-8, so its callers must
// accept only printable ASCII. It fails at an escaped quotation mark.
func (s *jsonScanner) readString() (content []byte, isParsed bool) {
	s.skipSpace()
	literal := s.input
	if !s.readToken(`"`) {
		return nil, false
	}
	content, s.input, isParsed = bytes.Cut(s.input, []byte(`"`))
	if !isParsed || bytes.IndexByte(content, '\\') < 0 {
		return content, isParsed
	}
	var unescaped string // PHP escapes the / of base64, and .NET escapes the +
	err := json.Unmarshal(literal[:len(content)+len(`""`)], &unescaped)
	return []byte(unescaped), err == nil
}

// readPlainText reads a string for which isPlainText holds.
func (s *jsonScanner) readPlainText(target *string) (isParsed bool) {
	content, isParsed := s.readString()
	*target = string(content)
	return isParsed && isPlainText(*target)
}

// isPlainText reports whether text is printable ASCII that JSON need not escape.
func isPlainText(text string) bool {
	for _, character := range []byte(text) {
		if character < ' ' || character > '~' || character == '"' || character == '\\' {
			return false
		}
	}
	return true
}

// readUint64 reads decimal digits without leading zeros, as a number or a string.
func (s *jsonScanner) readUint64(target *uint64) (isParsed bool) {
	isQuoted := s.readToken(`"`)
	rest := bytes.TrimLeft(s.input, "0123456789")
	digits := string(s.input[:len(s.input)-len(rest)])
	s.input, isParsed = rest, true
	if isQuoted {
		s.input, isParsed = bytes.CutPrefix(rest, []byte(`"`))
	}
	var err error
	*target, err = strconv.ParseUint(digits, 10, 64)
	return isParsed && err == nil && (digits == "0" || digits[0] != '0')
}

// readBase64 reads the standard alphabet, with padding.
func (s *jsonScanner) readBase64(target *[]byte) (isParsed bool) {
	content, isParsed := s.readString()
	var err error
	*target, err = base64.StdEncoding.AppendDecode(nil, content)
	// The lengths differ if the decoder has skipped line breaks.
	return isParsed && err == nil && base64.StdEncoding.EncodedLen(len(*target)) == len(content)
}
