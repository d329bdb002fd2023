package loadgen_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/history"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestCheckReportsADeploymentOverShards(t *testing.T) {
	t.Parallel()
	paths := runShards(t, meshtest.StartMesh(t, 5), "--deploy-share=0.5", "--deploy-at=200ms", "--deploy-period=200ms")
	var counts []int
	for _, shards := range [][]string{paths[:1], paths[1:], paths} {
		var report history.Report
		meshtest.RunCommand(t, 0, append([]string{"check", "--json"}, shards...)...).DecodeJSON(&report)
		if d := report.Deployment; d == nil || d.NewClients.AcceptedCount == 0 || d.RunningClients.AcceptedCount == 0 {
			t.Fatalf("expected acceptances at new and at running clients in %v:\n%s", shards, &report)
		}
		counts = append(counts, report.Deployment.NewClients.Timeline[0].Count)
	}
	meshtest.RequireEqual(t, "merged request count of the new clients", counts[2], counts[0]+counts[1])
}

func TestDeploymentOfAllClientsCountsSecondsFromTheirStart(t *testing.T) {
	t.Parallel()
	report := runLoad(t, meshtest.StartMesh(t, 5), 400, "--duration=2s", "--deploy-share=1", "--deploy-at=1200ms")
	if d := report.Deployment; d == nil || d.NewClients.Timeline[0].Count <= d.RunningClients.Count {
		t.Errorf("expected most requests in second 0 of a new client:\n%s", &report)
	}
}

func TestLoadReportsALackOfDescriptors(t *testing.T) {
	t.Parallel()
	output, err := exec.CommandContext(t.Context(), "prlimit", "--nofile=100", meshtest.GetExecutable(t), "load",
		"--directory", meshtest.StartMesh(t, 5).Directory, "--rate=100", "--duration=500ms", "--warm-up=0s", "--timeout=200ms",
		"--committees=20", "--signers=100", "--clients=40").CombinedOutput()
	if !strings.Contains(string(output), "Out of file descriptors") {
		t.Errorf("the output does not name the lack of descriptors (error: %v):\n%s", err, output)
	}
}
