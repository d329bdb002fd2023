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
	if err != nil && os.Getenv("CI") == "" {
		t.Skip(err)
	}
	NoError(t, err)
}
