package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/bench/internal/fleet"
	"github.com/wilhaven/qcmesh/bench/internal/harness"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// testFleet has one directory per machine in data and in results.
type testFleet struct {
	*testing.T
	directory string
}

func (f testFleet) getPath(elements ...string) string {
	return filepath.Join(append([]string{f.directory}, elements...)...)
}

func (f testFleet) newStep(step, host string, arguments ...string) *exec.Cmd {
	common := []string{step, "--host", host, "--data", f.getPath("data", host), "--output", f.getPath("results", host)}
	command := harness.NewCommand(f.Context(), "", f.getPath("kit", "fleet"), append(common, arguments...)...)
	command.Stderr = f.Output()
	return command
}

// runVerifiers returns when the verifiers of all hosts are ready.
func (f testFleet) runVerifiers(hosts []string) (stop func()) {
	var commands []*exec.Cmd
	stop = sync.OnceFunc(func() {
		for _, command := range commands {
			require.NoError(f, command.Process.Signal(syscall.SIGTERM))
			require.NoError(f, command.Wait())
		}
	})
	for _, host := range hosts {
		require.NoError(f, os.RemoveAll(f.getPath("results", host, "up.log")))
		command := f.newStep("verifiers", host)
		require.NoError(f, command.Start())
		commands = append(commands, command)
	}
	deadline := time.Now().Add(2 * time.Minute)
	for _, host := range hosts {
		for log := []byte{}; !strings.Contains(string(log), "2 of 2 nodes are ready"); time.Sleep(20 * time.Millisecond) {
			if log, _ = os.ReadFile(f.getPath("results", host, "up.log")); time.Now().After(deadline) {
				stop()
				f.Fatalf("the verifiers of %s are not ready: %s", host, log)
			}
		}
	}
	return stop
}

func (f testFleet) runReport() (report fleet.Report, err error) {
	output, err := harness.CaptureOutput(exec.CommandContext(f.Context(), f.getPath("kit", "fleet"), "report", "--json", "--phases=first:0-1", f.getPath("results")))
	require.NoError(f, json.Unmarshal(output, &report))
	return report, err
}

func TestProcedure(t *testing.T) {
	f, hosts := testFleet{t, t.TempDir()}, []string{"127.0.9.1", "127.0.9.2", "127.0.9.3"}
	require.NoError(t, os.WriteFile(f.getPath("hosts"), fmt.Appendf(nil, "%s a\n%s b\n%s c\n", hosts[0], hosts[1], hosts[2]), 0o600))
	require.NoError(t, fleet.CreateKit(t.Context(), f.getPath("kit"), f.getPath("hosts"), 6, 6100))
	f.runVerifiers(hosts)()
	defer f.runVerifiers(hosts)() // A restart needs no operator.

	var loaders sync.WaitGroup
	startAt := fmt.Sprint(time.Now().Unix() + 15)
	for index := range 2 {
		loaders.Go(func() {
			if err := f.newStep("load", fmt.Sprint("load-", index), "--index", fmt.Sprint(index), "--machines=2", "--processes=2", "--", "--start-at", startAt,
				"--rate=200", "--duration=2s", "--committees=20", "--signers=100", "--conflict-rate=2").Run(); err != nil {
				t.Errorf("load machine %d: %v", index, err)
			}
		})
	}
	loaders.Wait()
	for _, host := range hosts {
		require.NoError(t, f.newStep("collect", host).Run())
	}

	report, err := f.runReport()
	require.NoError(t, err)
	if report.AcceptedCount != 400 || report.ConflictToStored.Count == 0 || !strings.Contains(report.String(), "signer equivocated") {
		t.Errorf("expected 400 acceptances, stored evidence and the verifiers' warning:\n%s", &report)
	}
	require.Equal(t, "rows of resources", len(report.Resources), 4)
	if verifiers := report.Resources[0]; verifiers.ProcessCPUMicroseconds == 0 || verifiers.MeanResidentMiB == 0 {
		t.Errorf("the verifiers' resources are %+v, expected CPU time and memory", verifiers)
	}

	require.NoError(t, os.RemoveAll(f.getPath("results", "load-1")))
	_, err = f.runReport()
	require.ErrorContains(t, err, "2 shards are missing")
}
