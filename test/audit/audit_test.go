// Package audit runs a short black-box audit. README.md describes the full one.
package audit

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	"github.com/wilhaven/qcmesh/internal/testtools/testlock"
)

func TestMain(m *testing.M) { meshtest.RunMain(m, testlock.Faults) }

func TestPromisesHoldUnderFaults(t *testing.T) {
	require.Program(t, "node")
	if runtime.GOOS != "linux" {
		t.Skip("the audit reads /proc to confirm that a node is paused")
	}
	// The test cache tracks only what this process opens, not what node reads.
	for _, directory := range []string{".", "relay"} {
		_, err := os.ReadDir(directory)
		meshtest.RequireNoError(t, err)
	}

	for name, flags := range map[string][]string{
		"groups of five":                        {"--nodes", "10", "--replicas", "5"},
		"groups of six":                         {"--nodes", "12"},
		"groups of six with undeclared anchors": {"--nodes", "12", "--undeclared-anchors"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runAudit(t, flags)
		})
	}
}

func runAudit(t *testing.T, flags []string) {
	command := exec.CommandContext(t.Context(), "node", "audit.mjs",
		"--binary", meshtest.GetExecutable(t), "--output", filepath.Join(t.TempDir(), "audit"),
		"--seed", "1", "--duration", "6", "--rate", "100", "--spray", "300")
	command.Args = append(command.Args, flags...)
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	output, err := command.CombinedOutput()
	t.Logf("%s\n%s", command, output)
	meshtest.RequireNoError(t, err)
}
