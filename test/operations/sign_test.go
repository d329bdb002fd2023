package operations

import (
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func newSignProcess(t *testing.T, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(meshtest.NewContext(t), meshtest.GetExecutable(t), "sign", "--committee", "eur", "--epoch", "1", "--round", "1", "--create-history", "--history", t.TempDir())
	command.Dir, command.Args = t.TempDir(), append(command.Args, arguments...)
	return command
}

func TestSignUsesStandardInputAndOutput(t *testing.T) {
	t.Parallel()
	const release = "\uFEFFpay 100\r\n"
	keyPath := generateKeyFile(t)
	expected, err := newSignProcess(t, "--message", release, keyPath).Output()
	meshtest.RequireNoError(t, err)
	command := newSignProcess(t, "--payload", "-", "--payload-size", strconv.Itoa(len(release)), "--output", "-", keyPath)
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
		command := newSignProcess(t, "--payload", "/dev/stdin", "--payload-size", strconv.Itoa(4<<20), argument)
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

// The writer of a pipe can fail without any signal to its reader.
func TestSignRefusesAPipedPayloadWithoutItsExactSize(t *testing.T) {
	t.Parallel()
	keyPath := generateKeyFile(t)
	for expectedError, arguments := range map[string][]string{
		"--payload - is not a regular file":          {"--payload", "-", keyPath},
		"--payload /dev/stdin is not a regular file": {"--payload", "/dev/stdin", "--print-bytes"},
		"has 7 bytes, expected 14":                   {"--payload", "-", "--payload-size", "14", keyPath},
		"has 7 bytes, expected 0":                    {"--payload", "-", "--payload-size", "0", keyPath},
		"has 3 bytes, expected 7":                    {"--payload", meshtest.WriteFile(t, "payload", "pay"), "--payload-size", "7", keyPath},
		"--payload-size needs --payload":             {"--message", "pay 100", "--payload-size", "7", keyPath},
	} {
		var errorOutput strings.Builder
		command := newSignProcess(t, arguments...)
		command.Stdin, command.Stderr = strings.NewReader("pay 100"), &errorOutput
		if output, err := command.Output(); err == nil || len(output) > 0 || !strings.Contains(errorOutput.String(), expectedError) {
			t.Errorf("%s: error is %v (%q) and output is %q, expected %q without output", command, err, &errorOutput, output, expectedError)
		}
	}
}

func TestSignNeedsNoSizeForAFileOnStandardInput(t *testing.T) {
	t.Parallel()
	expected, err := newSignProcess(t, "--message", "pay 100", "--print-bytes").Output()
	meshtest.RequireNoError(t, err)
	payload, err := os.Open(meshtest.WriteFile(t, "payload", "pay 100"))
	meshtest.RequireNoError(t, err)
	defer payload.Close()
	command := newSignProcess(t, "--payload", "-", "--print-bytes")
	command.Stdin = payload
	actual, err := command.Output()
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "signed bytes", string(actual), string(expected))
}
