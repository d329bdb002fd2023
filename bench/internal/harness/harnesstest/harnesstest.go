// Package harnesstest runs a benchmark command from its own test binary.
package harnesstest

import (
	"encoding/json"
	"os"
	"os/exec"
	"testing"

	"github.com/wilhaven/qcmesh/bench/internal/harness"
)

const commandVariable = "QCMESH_BENCH_RUN_MAIN"

// RunMain calls main in a descendant of NewCommand, and otherwise runs the tests.
func RunMain(m *testing.M, main func()) {
	if os.Getenv(commandVariable) == "" {
		os.Exit(m.Run())
	}
	main()
}

// NewCommand returns an invocation of the command under test.
func NewCommand(t *testing.T, arguments ...string) *exec.Cmd {
	command := harness.NewCommand(t.Context(), "", os.Args[0], arguments...)
	command.Env, command.Stderr = append(os.Environ(), commandVariable+"=1"), t.Output()
	return command
}

// RunLoad runs the command, and fails the test unless it reports expectedCount
// acceptances and no unresolved request. It may be called on any goroutine.
func RunLoad(t *testing.T, expectedCount int, arguments ...string) (result harness.Result) {
	t.Helper()
	output, err := NewCommand(t, arguments...).Output()
	if err == nil {
		err = json.Unmarshal(output, &result)
	}
	if err != nil || result.AcceptedCount != expectedCount || result.UnresolvedCount != 0 || result.P50Ms <= 0 {
		t.Errorf("%v: error %v and output %s, expected %d acceptances", arguments, err, output, expectedCount)
	}
	return result
}
