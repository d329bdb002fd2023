package supervisor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/fileowner"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
)

const (
	readinessPollInterval = 25 * time.Millisecond
	maxDiagnosticBytes    = 1024
)

var readinessClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 2 * time.Second}

// Process is one run of `qcmesh node`. It is safe for concurrent use.
type Process struct {
	*Child
	ID       topology.NodeID
	LogPath  string
	readyURL string
}

// GetLogPath returns the file to which a supervised node's output is appended.
func GetLogPath(meshDirectory string, id topology.NodeID) string {
	return filepath.Join(meshDirectory, "logs", id.String()+".log")
}

// StartProcess runs node id of meshDirectory with the qcmesh binary at
// executable. environment holds KEY=value additions to this process's own.
func StartProcess(executable, meshDirectory string, id topology.NodeID, environment ...string) (*Process, error) {
	var settings config.NodeSettings
	if err := config.ReadSettings(config.GetNodeDirectory(meshDirectory, id), &settings); err != nil {
		return nil, err
	}
	metricsEndpoint := settings.Listen.Metrics
	if strings.HasPrefix(metricsEndpoint, ":") {
		metricsEndpoint = meshdirectory.LoopbackHost + metricsEndpoint
	}
	command := exec.Command(executable, "node", "--directory", meshDirectory, "--id", id.String())
	command.Env = append(os.Environ(), environment...)
	return StartCommand(command, id, GetLogPath(meshDirectory, id), metricsEndpoint)
}

// StartCommand is StartProcess for any command that runs node id.
func StartCommand(command *exec.Cmd, id topology.NodeID, logPath, metricsEndpoint string) (*Process, error) {
	if err := fileowner.MakeDirectories(filepath.Dir(logPath), 0o750); err != nil {
		return nil, err
	}
	logFile, err := fileowner.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()

	command.Stdout, command.Stderr = logFile, logFile
	child, err := StartChild(command)
	if err != nil {
		return nil, fmt.Errorf("start %s: %w", id, err)
	}
	return &Process{Child: child, ID: id, LogPath: logPath, readyURL: "http://" + metricsEndpoint + "/readyz"}, nil
}

// WaitUntilReady blocks until the node has recovered. It fails if the process
// exits or ctx ends first.
func (p *Process) WaitUntilReady(ctx context.Context) error {
	for {
		// Without cancellation, the last poll still reports what the node waits for.
		err := p.CheckReady(context.WithoutCancel(ctx))
		if err == nil {
			return nil
		}
		select {
		case <-p.done:
			return p.DescribeExit()
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", context.Cause(ctx), err)
		case <-time.After(readinessPollInterval):
		}
	}
}

// CheckReady returns nil if the node's readiness endpoint reports success.
func (p *Process) CheckReady(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.readyURL, http.NoBody)
	if err != nil {
		return err
	}
	response, err := readinessClient.Do(request)
	if err != nil {
		return fmt.Errorf("%s does not answer: %w", p.ID, errors.Unwrap(err))
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return nil
	}
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxDiagnosticBytes))
	return fmt.Errorf("%s: %s", p.ID, bytes.TrimSpace(body))
}

// DescribeExit waits for the exit, and returns an error with the exit status and
// the last line of the log.
func (p *Process) DescribeExit() error {
	state := p.Wait()
	return fmt.Errorf("%s exited (%s); %s ends with: %s", p.ID, state, p.LogPath, readLastLine(p.LogPath))
}

func readLastLine(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-maxDiagnosticBytes, io.SeekEnd) // A shorter file is read from its start.
	tail, _ := io.ReadAll(file)
	tail = bytes.TrimSpace(tail)
	if lastLine := tail[bytes.LastIndexByte(tail, '\n')+1:]; !bytes.HasPrefix(lastLine, []byte("\t")) {
		return string(lastLine)
	}
	return "a stack trace"
}
