// Package release tests what integrators receive: the installed binary, the
// client module, the examples and the documented test vector.
package release

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestMain(m *testing.M) { meshtest.Main(m) }

func getRepositoryPath(t *testing.T, relativePath string) string {
	path, err := filepath.Abs(filepath.Join("../..", relativePath))
	meshtest.RequireNoError(t, err)
	return path
}

// runProgram runs commandLine in directory and returns its standard output. It
// skips the test if the program is not installed.
func runProgram(t *testing.T, directory string, expectedStatus int, commandLine ...string) string {
	t.Helper()
	require.Program(t, commandLine[0])
	command := exec.CommandContext(t.Context(), commandLine[0], commandLine[1:]...)
	var stderr strings.Builder
	command.Dir, command.Stderr = directory, &stderr
	stdout, err := command.Output()
	if command.ProcessState.ExitCode() != expectedStatus {
		t.Fatalf("%s: error %v, expected exit status %d\nstdout: %s\nstderr: %s", command, err, expectedStatus, stdout, &stderr)
	}
	return string(stdout)
}

func requireContains(t *testing.T, output, fragment string) {
	t.Helper()
	if !strings.Contains(output, fragment) {
		t.Fatalf("output lacks %q:\n%s", fragment, output)
	}
}
