package chaos_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/chaos"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/testlock"
)

func TestMain(m *testing.M) { meshtest.RunMain(m, testlock.Faults) }

func TestShortRunKeepsEveryPromise(t *testing.T) {
	for name, flags := range map[string][]string{
		"groups of five":     {"--nodes=10", "--seed=1"},
		"groups of six":      {"--nodes=12", "--seed=1"},
		"declared anchors":   {"--nodes=12", "--seed=13"},                        // This seed has a rollback that only the anchors reveal.
		"undeclared anchors": {"--nodes=12", "--seed=8", "--undeclared-anchors"}, // This seed rolls back all machines.
	} {
		t.Run(name, func(t *testing.T) { checkShortRun(t, flags) })
	}
}

func checkShortRun(t *testing.T, flags []string) {
	var report chaos.Report
	// The command's progress rule bounds each step. A run has two stages, a restore and a final start.
	meshtest.RunLongCommand(t, 4*meshtest.Timeout, 0, append([]string{"chaos", "--json", "--duration=8s", "--rate=100"}, flags...)...).DecodeJSON(&report)
	// The checker allows a new certificate's refusal only in a range that the run has sealed.
	if report.AcceptedCount+report.RefusedCount != 800 || report.AcceptedCount == 0 || len(report.Faults) == 0 || report.ConflictToStored.Count == 0 {
		t.Errorf("expected 800 decided certificates, acceptances, faults and stored evidence:\n%s", &report)
	}
	if !slices.ContainsFunc(report.Faults, func(fault *chaos.Fault) bool { return strings.HasPrefix(fault.Kind, "rollback") }) {
		t.Errorf("expected a rollback:\n%s", &report)
	}
}

func TestInvalidSettingsAreNamed(t *testing.T) {
	meshtest.RunCommand(t, 2, "chaos", "--nodes=1000").RequireText("node count is 1000")
	meshtest.RunCommand(t, 2, "chaos", "--duration=0s").RequireText("duration is 0s")
}
