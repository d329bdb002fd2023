package meshtest

import (
	"bufio"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// Gateway is a running `qcmesh gateway`.
type Gateway struct {
	*exec.Cmd
	// Network and Address are arguments for net.Dial.
	Network, Address string
}

// NewSocketPath returns a path in a new directory. The directories of t.TempDir can
// exceed the length limit of a socket path.
func NewSocketPath(t testing.TB) string {
	t.Helper()
	directory, err := os.MkdirTemp("", "qcmesh-")
	RequireNoError(t, err)
	t.Cleanup(func() { RequireNoError(t, os.RemoveAll(directory)) })
	return filepath.Join(directory, "gateway.sock")
}

// StartGateway returns a listening gateway, which is killed when the test ends.
func StartGateway(t testing.TB, clientDirectory, listenAddress string, flags ...string) *Gateway {
	t.Helper()
	command := exec.CommandContext(t.Context(), GetExecutable(t), "gateway", "--client-directory", clientDirectory, "--listen", listenAddress)
	command.Args = append(command.Args, flags...)
	log, err := command.StderrPipe()
	RequireNoError(t, err)
	RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	lines := bufio.NewScanner(log)
	for lines.Scan() {
		var entry struct{ Msg, Network, Address string }
		if json.Unmarshal(lines.Bytes(), &entry) == nil && entry.Msg == "listening" {
			go func() { _, _ = io.Copy(io.Discard, log) }()
			return &Gateway{command, entry.Network, entry.Address}
		}
		t.Log(lines.Text())
	}
	t.Fatal("the gateway exited before it listened")
	return nil
}
