package operations

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"al.essio.dev/pkg/shellescape"

	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func reserveBasePort(t *testing.T) string {
	t.Helper()
	ports, err := supervisor.ReservePorts(meshdirectory.DefaultReplicas)
	meshtest.RequireNoError(t, err)
	t.Cleanup(ports.Release)
	return strconv.Itoa(ports.BasePort)
}

// upProcess is a running `qcmesh up`.
type upProcess struct {
	*exec.Cmd
	stdout, stderr io.Reader
}

func startUp(t *testing.T, directory string, arguments ...string) upProcess {
	t.Helper()
	executable := meshtest.GetExecutable(t)
	command := exec.CommandContext(meshtest.NewContext(t), executable, append([]string{"up", "--directory", directory}, arguments...)...)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	stdout, err := command.StdoutPipe()
	meshtest.RequireNoError(t, err)
	stderr, err := command.StderrPipe()
	meshtest.RequireNoError(t, err)
	meshtest.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return upProcess{command, stdout, stderr}
}

// readLinesUntil returns the lines before the first one that contains fragment.
func readLinesUntil(t *testing.T, stream io.Reader, fragment string) (lines []string) {
	t.Helper()
	for scanner := bufio.NewScanner(stream); scanner.Scan(); lines = append(lines, scanner.Text()) {
		if strings.Contains(scanner.Text(), fragment) {
			return lines
		}
	}
	t.Fatalf("output %q lacks %q", lines, fragment)
	return nil
}

func (p upProcess) readPIDs(t *testing.T) map[string]int {
	t.Helper()
	var result struct{ PIDs map[string]int }
	if err := json.NewDecoder(p.stdout).Decode(&result); err != nil {
		stderr, _ := io.ReadAll(p.stderr)
		t.Fatalf("decode the output of up: %v\n%s", err, stderr)
	}
	return result.PIDs
}

func countReadyNodes(t *testing.T, directory string) int {
	t.Helper()
	observer, err := admin.Open(directory)
	meshtest.RequireNoError(t, err)
	defer observer.Close()
	return observer.FetchStatus(t.Context()).ReadyCount
}

func TestUpPrintsExampleCommandsThatWorkAcrossRestarts(t *testing.T) {
	t.Parallel()
	directory, basePort := filepath.Join(t.TempDir(), "user's $mesh"), reserveBasePort(t)
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM} {
		up := startUp(t, directory, "--base-port", basePort, "--mesh", "staging", "--example")
		if signal == syscall.SIGTERM { // The directory may have been rolled back since the first run.
			readLinesUntil(t, up.stderr, "run in another terminal")
			meshtest.RequireEqual(t, "ready node count without a statement", countReadyNodes(t, directory), 0)
			meshtest.RunCommand(t, exitSuccess, "resume", "--yes", "--directory", directory)
		}
		var script []string
		for _, line := range readLinesUntil(t, up.stdout, "Use a new round") {
			if strings.HasPrefix(line, "  ") {
				script = append(script, line)
			}
		}
		meshtest.RequireEqual(t, "command count", len(script), 3)
		shell := exec.Command("sh", "-e", "-c", strings.Join(script, "\n"))
		shell.Dir = t.TempDir()
		if output, err := shell.CombinedOutput(); err != nil || strings.Count(string(output), "accept (quorum_met)") != 2 {
			t.Fatalf("commands %q: error %v, expected two acceptances:\n%s", script, err, output)
		}
		meshtest.RunCommand(t, exitError, "up", "--directory", directory).RequireText("address already in use")
		meshtest.RequireNoError(t, up.Process.Signal(signal))
		meshtest.RequireNoError(t, up.Wait())
		meshtest.RequireEqual(t, "ready node count after "+signal.String(), countReadyNodes(t, directory), 0)
	}
	meshtest.RunCommand(t, exitError, "up", "--directory", directory, "--nodes", "10").RequireText("--nodes is 10", "has 6")
	meshtest.RunCommand(t, exitError, "up", "--directory", directory, "--anchor-directory", t.TempDir()).RequireText("--anchor-directory is", "omit the flag")
}

func TestUpAsksForTheStatementOnATerminal(t *testing.T) {
	t.Parallel()
	require.Program(t, "script")
	mesh := createUndeclaredMesh(t, 6, 0)
	mesh.StartNodes(mesh.ListOwners(0)...)
	mesh.StopAll()
	for _, step := range []struct{ answer, expected string }{{"n", "The nodes keep waiting"}, {"y", "6 of 6 nodes are ready"}} {
		commandLine := "exec " + shellescape.QuoteCommand([]string{mesh.Executable, "up", "--directory", mesh.Directory})
		command := exec.CommandContext(meshtest.NewContext(t), "script", "--quiet", "--command", commandLine, "/dev/null")
		stdin, err := command.StdinPipe()
		meshtest.RequireNoError(t, err)
		stdout, err := command.StdoutPipe()
		meshtest.RequireNoError(t, err)
		meshtest.RequireNoError(t, command.Start())
		readLinesUntil(t, stdout, "If one of those machines was rolled back")
		_, err = fmt.Fprintln(stdin, step.answer)
		meshtest.RequireNoError(t, err)
		readLinesUntil(t, stdout, step.expected)
		meshtest.RequireEqual(t, "ready nodes after the answer "+step.answer, countReadyNodes(t, mesh.Directory) > 0, step.answer == "y")
		_, err = fmt.Fprint(stdin, "\x03") // Ctrl-C
		meshtest.RequireNoError(t, err)
		_, err = io.Copy(io.Discard, stdout)
		meshtest.RequireNoError(t, errors.Join(err, command.Wait()))
	}
}

func TestUpSurvivesANodeAndItsNodesDieWithIt(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("the parent-death signal requires Linux")
	}
	directory := t.TempDir()
	up := startUp(t, directory, "--base-port", reserveBasePort(t), "--json", "--example")
	pid := up.readPIDs(t)["node-0"]
	meshtest.RequireEqual(t, "node-0 has a PID", pid > 0, true)
	meshtest.RequireNoError(t, syscall.Kill(pid, syscall.SIGKILL))
	readLinesUntil(t, up.stderr, "node-0 exited (signal: killed)")
	meshtest.RunCommand(t, exitSuccess, "verify", "--directory", directory, filepath.Join(directory, "example", "certificate.json"))
	meshtest.RequireEqual(t, "ready node count", countReadyNodes(t, directory), 5)

	meshtest.RequireNoError(t, up.Process.Kill())
	meshtest.WaitUntil(t, func() error {
		if count := countReadyNodes(t, directory); count > 0 {
			return fmt.Errorf("%d nodes still run", count)
		}
		return nil
	})
}

func TestUpRunsEachHostFromNodeDirectoriesAlone(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux routes all of 127.0.0.0/8 by default")
	}
	directory, hostDirectory := t.TempDir(), t.TempDir()
	hostsPath := meshtest.WriteFile(t, "hosts", "\uFEFF127.0.0.1 east\r\n\r\n127.0.0.2 west\r\n127.0.0.3 north")
	meshtest.RunCommand(t, exitSuccess, "init", "--directory", directory, "--base-port", reserveBasePort(t), "--hosts", hostsPath).
		RequireText("anchors are undeclared", "qcmesh resume")
	meshtest.RequireNoError(t, os.Rename(filepath.Join(directory, "nodes"), filepath.Join(hostDirectory, "nodes")))
	meshtest.RunCommand(t, exitError, "up", "--directory", hostDirectory, "--host", "127.0.0.4").RequireText(`no node for host "127.0.0.4"`)

	var hosts []upProcess
	for _, name := range []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"} {
		hosts = append(hosts, startUp(t, hostDirectory, "--host", name, "--json"))
	}
	for index, expected := range []int{2, 2, 2} {
		meshtest.RequireEqual(t, "node count of a host", len(hosts[index].readPIDs(t)), expected)
	}
	meshtest.RequireEqual(t, "ready node count", countReadyNodes(t, directory), 6)
}

func TestInitRejectsInvalidOptionsAndNeverOverwrites(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	for expected, arguments := range map[string][]string{
		"multiple of the replica count 6": {"--nodes", "7"},
		"--replicas 5":                    {"--nodes", "10", "--hosts", meshtest.WriteFile(t, "hosts", "127.0.0.1\n")},
		"--anchor-directory must not":     {"--anchor-directory", ""},
		"node count is 0":                 {"--nodes", "0"},
		"replicas is 10":                  {"--replicas", "10"},
		"base port 65530":                 {"--base-port", "65530"},
		`mesh "a b"`:                      {"--mesh", "a b"},
		"hosts:2: host":                   {"--hosts", meshtest.WriteFile(t, "hosts", "127.0.0.1\n127.0.0.2:7000\n")},
	} {
		meshtest.RunCommand(t, exitError, append([]string{"init", "--directory", directory}, arguments...)...).RequireText(expected)
	}
	meshtest.RunCommand(t, exitSuccess, "init", "--directory", directory, "--nodes", "5")
	meshtest.RunCommand(t, exitError, "init", "--directory", directory, "--nodes", "5").RequireText("already holds a mesh")
}

func TestDemoShowsEachScenarioAndRemovesItsMesh(t *testing.T) {
	t.Parallel()
	executable := meshtest.GetExecutable(t)
	command := exec.CommandContext(meshtest.NewContext(t), executable, "demo")
	command.Dir = t.TempDir()
	command.Env = append(os.Environ(), "TMPDIR="+command.Dir)
	output, err := command.CombinedOutput()
	if err != nil || strings.Count(string(output), "ACCEPT") != 3 || strings.Count(string(output), "REFUSE") != 3 {
		t.Fatalf("error %v, expected three acceptances and three refusals:\n%s", err, output)
	}
	remaining, err := os.ReadDir(command.Dir)
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "remaining file count", len(remaining), 0)
}
