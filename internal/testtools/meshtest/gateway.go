package meshtest

import (
	"bufio"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
)

// Gateway is a running `qcmesh gateway`.
type Gateway struct {
	*exec.Cmd
	// Network and Address are arguments for net.Dial.
	Network, Address string
	// MetricsAddress is set with the flag --metrics-listen.
	MetricsAddress string

	mutex    sync.Mutex
	logLines []string
}

// ListLogLines returns the lines of the log that contain text.
func (g *Gateway) ListLogLines(text string) []string {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(g.logLines), func(line string) bool { return !strings.Contains(line, text) })
}

func (g *Gateway) collectLog(lines *bufio.Scanner) {
	for lines.Scan() {
		g.mutex.Lock()
		g.logLines = append(g.logLines, lines.Text())
		g.mutex.Unlock()
	}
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
	gateway, lines := &Gateway{Cmd: command}, bufio.NewScanner(log)
	t.Cleanup(func() {
		if err := command.Wait(); t.Failed() {
			t.Logf("the gateway ended with %v; its log:\n%s", err, strings.Join(gateway.ListLogLines(""), "\n"))
		}
	})
	for lines.Scan() {
		var entry struct{ Msg, Network, Address string }
		_ = json.Unmarshal(lines.Bytes(), &entry) // An error message is not JSON.
		switch entry.Msg {
		case "serving metrics":
			gateway.MetricsAddress = entry.Address
		case "listening":
			gateway.Network, gateway.Address = entry.Network, entry.Address
			go gateway.collectLog(lines)
			return gateway
		}
		t.Log(lines.Text())
	}
	t.Fatal("the gateway exited before it listened")
	return nil
}
