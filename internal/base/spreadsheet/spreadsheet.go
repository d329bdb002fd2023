// Package spreadsheet prepares CSV cells for programs that guess a cell's type.
package spreadsheet

import (
	"regexp"
	"strconv"
)

// maxExactInteger has the 15 significant digits that spreadsheet programs keep.
const maxExactInteger = 999_999_999_999_999

// convertible matches the text that a spreadsheet program evaluates or converts: a
// formula, a Boolean, or a number, date or time. It also matches a leading apostrophe,
// so that removing one always restores the text.
var convertible = regexp.MustCompile(`(?i)^[=+\-@'\s]|^(true|false)$|` +
	`^((jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*|[.:/\-])*\d([\d.:/\-etz]|[ap]m?|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*)*$`)

// FormatText returns text, after an apostrophe if it would not stay text otherwise.
func FormatText(text string) string {
	if convertible.MatchString(text) {
		return "'" + text
	}
	return text
}

// FormatInteger returns value in decimal, as text if a number would be rounded.
func FormatInteger(value uint64) string {
	text := strconv.FormatUint(value, 10)
	if value > maxExactInteger {
		return FormatText(text)
	}
	return text
}
