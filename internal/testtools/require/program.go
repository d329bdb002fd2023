package require

import (
	"os"
	"os/exec"
	"testing"
)

// Program ends the test unless the named program is installed. The test is skipped, except
// that it fails if the environment variable CI is set, because .ci/run installs every program.
func Program(t testing.TB, name string) {
	t.Helper()
	_, err := exec.LookPath(name)
	Available(t, err)
}

// Available is Program for err, the error of a feature that a machine may lack.
func Available(t testing.TB, err error) {
	t.Helper()
	if err != nil && os.Getenv("CI") == "" {
		t.Skip(err)
	}
	NoError(t, err)
}
