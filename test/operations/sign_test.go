package operations

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func newSignProcess(t *testing.T, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(meshtest.NewContext(t), meshtest.GetExecutable(t), "sign", "--committee", "eur", "--epoch", "1", "--round", "1")
	command.Dir, command.Args = t.TempDir(), append(command.Args, arguments...)
	return command
}

func TestSignUsesStandardInputAndOutput(t *testing.T) {
	t.Parallel()
	const release = "\uFEFFpay 100\r\n"
	keyPath := generateKeyFile(t)
	expected, err := newSignProcess(t, "--message", release, keyPath).Output()
	meshtest.RequireNoError(t, err)
	command := newSignProcess(t, "--payload", "-", "--output", "-", keyPath)
	command.Stdin = strings.NewReader(release)
	actual, err := command.Output()
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "certificate", string(actual), string(expected))
}

func TestInterruptedSignSignsNoTruncatedPayload(t *testing.T) {
	t.Parallel()
	keyPath := generateKeyFile(t)
	for _, argument := range []string{keyPath, "--print-bytes"} {
		var output strings.Builder
		command := newSignProcess(t, "--payload", "/dev/stdin", argument)
		command.Stdout = &output
		payload, err := command.StdinPipe()
		meshtest.RequireNoError(t, err)
		meshtest.RequireNoError(t, command.Start())
		// The size exceeds a pipe's capacity, so the command is reading once Write returns.
		_, err = payload.Write(make([]byte, 2<<20))
		meshtest.RequireNoError(t, err)
		meshtest.RequireNoError(t, command.Process.Signal(syscall.SIGTERM))
		meshtest.RequireNoError(t, payload.Close())
		if err := command.Wait(); err == nil || output.Len() > 0 {
			t.Errorf("%s: error is %v and output is %q, expected a failure without output", command, err, &output)
		}
	}
}

func TestSignLeavesFatalSignalsToTheKernel(t *testing.T) {
	t.Parallel()
	command := newSignProcess(t, "--payload", "-", generateKeyFile(t))
	payload, err := command.StdinPipe()
	meshtest.RequireNoError(t, err)
	meshtest.RequireNoError(t, command.Start())
	// The size exceeds a pipe's capacity, so the command is reading once Write returns.
	_, err = payload.Write(make([]byte, 2<<20))
	meshtest.RequireNoError(t, err)
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", command.Process.Pid))
	meshtest.RequireNoError(t, errors.Join(err, payload.Close(), command.Wait()))
	_, rest, _ := strings.Cut(string(status), "SigCgt:")
	var caught uint64
	_, err = fmt.Sscanf(rest, "%x", &caught)
	meshtest.RequireNoError(t, err)
	for _, number := range []syscall.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM} {
		meshtest.RequireEqual(t, "has a handler for "+number.String(), caught&(1<<(number-1)) != 0, false)
	}
}
