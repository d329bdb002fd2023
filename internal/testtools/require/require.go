// Package require has the assertions that end a test. It imports nothing from this module,
// so the tests of every layer can use it.
package require

import (
	"reflect"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
)

var includeUnexported = cmp.Exporter(func(reflect.Type) bool { return true })

// NoError ends the test if err is not nil.
func NoError(t testing.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

// ErrorContains ends the test unless err has fragment in its message.
func ErrorContains(t testing.TB, err error, fragment string) {
	if err == nil || !strings.Contains(err.Error(), fragment) {
		t.Helper()
		t.Fatalf("error is %v, expected one that contains %q", err, fragment)
	}
}

// Equal ends the test unless actual is deeply equal to expected. It uses go-cmp only to describe the
// difference, because cmp.Equal defers to Equal methods and is too slow for the exhaustive tests.
func Equal[T any](t testing.TB, name string, actual, expected T) {
	if !reflect.DeepEqual(actual, expected) {
		t.Helper()
		t.Fatalf("%s differs (-expected +actual):\n%s", name, cmp.Diff(expected, actual, includeUnexported))
	}
}
