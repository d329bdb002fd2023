package release

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

const exitError = 2

func readRepositoryFile(t *testing.T, relativePath string) string {
	t.Helper()
	content, err := os.ReadFile(getRepositoryPath(t, relativePath))
	meshtest.RequireNoError(t, err)
	return string(content)
}

// startServer runs program until the test ends, and prints its output if the test fails.
func startServer(t *testing.T, directory string, files []*os.File, program string, arguments ...string) {
	t.Helper()
	require.Program(t, program)
	var output strings.Builder
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Dir, command.Stdout, command.Stderr, command.ExtraFiles = directory, &output, &output, files
	// SIGTERM lets the program stop its children.
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(syscall.SIGTERM) }, meshtest.Timeout
	meshtest.RequireNoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Wait()
		if t.Failed() {
			t.Logf("output of %s:\n%s", program, &output)
		}
	})
}

func listenOnLoopback(t *testing.T) *net.TCPListener {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	meshtest.RequireNoError(t, err)
	return listener
}

// buildPipeline returns the shell pipeline under a heading of docs/operations.md that writes outputName, for mesh.
func buildPipeline(t *testing.T, mesh *meshtest.Mesh, heading, outputName string) string {
	t.Helper()
	before, _, found := strings.Cut(readShellBlocks(t, "operations.md", heading), "> "+outputName)
	start := strings.LastIndex(before, "qcmesh topology")
	if !found || start < 0 {
		t.Fatalf("section %q has no qcmesh topology pipeline that writes %s", heading, outputName)
	}
	return fmt.Sprintf("qcmesh --directory %q%s > %s", mesh.Directory, strings.TrimPrefix(before[start:], "qcmesh"), outputName)
}
