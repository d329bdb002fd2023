// Package meshtest runs the qcmesh binary and meshes of real processes for
// tests. Several test packages can use it at once. Each needs
//
//	func TestMain(m *testing.M) { meshtest.Main(m) }
package meshtest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
	"github.com/wilhaven/qcmesh/internal/testtools/testlock"
	"github.com/wilhaven/qcmesh/signinghistory"
)

// Timeout bounds each command and each wait. It only ends a test that hangs.
const Timeout = 90 * time.Second

var buildDirectory string

// Main runs the tests and then deletes the binary. It fails if a child process reported a data race.
func Main(m *testing.M) { RunMain(m, testlock.Shared) }

// RunMain is Main for a package that shares the machine only as class allows.
func RunMain(m *testing.M, class testlock.Class) {
	if err := runTests(m, class); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runTests(m *testing.M, class testlock.Class) (err error) {
	buildDirectory, err = os.MkdirTemp("", "qcmesh-build-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(buildDirectory)
	if err := redirectRaceReports(buildDirectory); err != nil {
		return err
	}
	// All tests share this history instead of the user's. One that records a digest for any key needs its own.
	historyDirectory := filepath.Join(buildDirectory, "signing-history")
	_, err = signinghistory.Open(context.Background(), historyDirectory)
	if err := errors.Join(err, os.Setenv(signinghistory.DirectoryVariable, historyDirectory)); err != nil {
		return err
	}
	return errors.Join(testlock.Run(class, func() { m.Run() }), checkRaceReports(buildDirectory))
}

var buildExecutable = sync.OnceValues(func() (string, error) {
	if buildDirectory == "" {
		return "", errors.New("TestMain must call meshtest.Main")
	}
	modulePath, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	path := filepath.Join(buildDirectory, "qcmesh")
	build := exec.Command("go", "build", "-buildvcs=false", fmt.Sprint("-race=", IsRaceBuild()), "-o", path, "./cmd/qcmesh")
	build.Dir = filepath.Dir(string(modulePath))
	// The test cache tracks only what this process opens, not what the build reads.
	for _, name := range []string{"certificate", "client", "cmd", "internal", "proto", "receipt", "signinghistory"} {
		_ = filepath.WalkDir(filepath.Join(build.Dir, name), func(string, fs.DirEntry, error) error { return nil })
	}
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%s: %w\n%s", build, err, output)
	}
	return path, nil
})

// GetExecutable returns the path of the qcmesh binary, which it builds once.
func GetExecutable(t testing.TB) string {
	t.Helper()
	path, err := buildExecutable()
	RequireNoError(t, err)
	return path
}

// RequireNoError ends the test if err is not nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	require.NoError(t, err)
}

// RequireEqual ends the test unless actual is deeply equal to expected.
func RequireEqual[T any](t testing.TB, name string, actual, expected T) {
	t.Helper()
	require.Equal(t, name, actual, expected)
}

// Output is what a command printed.
type Output struct {
	Stdout, Stderr string
	t              testing.TB
}

// RunCommand runs qcmesh and ends the test unless it exits with expectedStatus.
func RunCommand(t testing.TB, expectedStatus int, arguments ...string) Output {
	t.Helper()
	return RunLongCommand(t, Timeout, expectedStatus, arguments...)
}

// RunLongCommand is RunCommand for a command with several steps that may each take up to Timeout.
func RunLongCommand(t testing.TB, timeout time.Duration, expectedStatus int, arguments ...string) Output {
	t.Helper()
	executable := GetExecutable(t)
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	var stdout, stderr strings.Builder
	command := exec.CommandContext(ctx, executable, arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	err := command.Run()
	if command.ProcessState.ExitCode() != expectedStatus {
		t.Fatalf("qcmesh %q: error %v, expected exit status %d\nstdout: %s\nstderr: %s", arguments, err, expectedStatus, &stdout, &stderr)
	}
	return Output{Stdout: stdout.String(), Stderr: stderr.String(), t: t}
}

// RequireText ends the test unless each fragment is in either stream. It treats
// a run of white space as one space.
func (o Output) RequireText(fragments ...string) {
	o.t.Helper()
	text := strings.Join(strings.Fields(o.Stdout+"\n"+o.Stderr), " ")
	for _, fragment := range fragments {
		if !strings.Contains(text, fragment) {
			o.t.Fatalf("output lacks %q\nstdout: %s\nstderr: %s", fragment, o.Stdout, o.Stderr)
		}
	}
}

// DecodeJSON parses standard output, which must be exactly one JSON value.
func (o Output) DecodeJSON(target any) {
	o.t.Helper()
	if err := json.Unmarshal([]byte(o.Stdout), target); err != nil {
		o.t.Fatalf("decode standard output: %v\n%s", err, o.Stdout)
	}
}

// WriteFile writes content to a new temporary directory and returns the path.
func WriteFile(t testing.TB, name, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// WaitUntil polls check until it returns nil, and ends the test on a timeout.
func WaitUntil(t testing.TB, check func() error) {
	t.Helper()
	deadline := time.Now().Add(Timeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %s: %v", Timeout, err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}
