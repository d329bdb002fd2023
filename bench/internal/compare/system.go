package compare

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"github.com/wilhaven/qcmesh/bench/internal/harness"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
)

// The systems that can be compared.
const (
	systemQcmesh      = "qcmesh" // with direct votes
	systemCoordinated = "qcmesh-coordinated"
	systemPortable    = "qcmesh-portable" // without AVX-512
	systemPeerPacked  = "peer-packed"
	systemPeerPlain   = "peer-plain"
	systemReference   = "reference"
)

// Systems lists all systems, in the order in which they alternate.
var Systems = []string{systemQcmesh, systemPeerPacked, systemCoordinated, systemPortable, systemPeerPlain, systemReference}

const (
	nodeCount = 6
	// A reference replica has one thread, which the signature checks of 40,000 records
	// a second would fill. Three groups stand in for a verifier's worker threads.
	referenceNodeCount = 15
	// answerTimeout ends an overloaded run soon after its schedule.
	answerTimeout = 2 * time.Second
)

// runner runs the systems' commands, on new servers and empty disks each time.
type runner struct {
	*Options
	binaryDirectory string
}

func (r *runner) buildBinaries(ctx context.Context) error {
	if err := harness.BuildCommands(ctx, r.binaryDirectory, ".", "./cmd/qcmesh"); err != nil {
		return err
	}
	return harness.BuildCommands(ctx, r.binaryDirectory, "bench", "./cmd/peer", "./cmd/reference")
}

func (r *runner) newCommand(ctx context.Context, cpus, binary string, arguments ...string) *exec.Cmd {
	return harness.NewCommand(ctx, cpus, filepath.Join(r.binaryDirectory, binary), arguments...)
}

func (r *runner) runSystem(ctx context.Context, t trial) (*harness.Result, error) {
	serverFlags := []string{"--server-cpus", r.Servers.CPUs, "--directory", r.Servers.Directory}
	switch t.System {
	case systemReference:
		return r.runLoad(ctx, t, "reference", append(serverFlags, "--nodes", strconv.Itoa(referenceNodeCount))...)
	case systemPeerPacked:
		return r.runLoad(ctx, t, "peer", serverFlags...)
	case systemPeerPlain:
		return r.runLoad(ctx, t, "peer", append(serverFlags, "--pack", "1")...)
	default:
		return r.runMesh(ctx, t)
	}
}

// buildEnvironment returns that of the trial's servers and of its load generator, whose clients check signatures too.
func (t trial) buildEnvironment() []string {
	if t.System == systemPortable {
		return append(os.Environ(), "GODEBUG=cpu.avx512f=off")
	}
	return os.Environ()
}

// runLoad runs a load generator. Unanswered requests are a result, whatever the
// exit status; a wrong answer is an error.
func (r *runner) runLoad(ctx context.Context, t trial, binary string, arguments ...string) (*harness.Result, error) {
	load := r.newCommand(ctx, r.LoadCPUs, binary, append(arguments,
		"--rate", strconv.Itoa(t.Rate), "--seed", strconv.Itoa(t.Round), "--duration", r.Duration.String(),
		"--warm-up", r.WarmUp.String(), "--timeout", answerTimeout.String())...)
	load.Env = t.buildEnvironment()
	output, err := harness.CaptureOutput(load)
	var result harness.Result
	if parseErr := json.Unmarshal(output, &result); parseErr != nil {
		return nil, errors.Join(err, fmt.Errorf("parse the output of %s: %w", binary, parseErr))
	}
	if result.ViolationCount > 0 {
		return nil, fmt.Errorf("%d violations: %s", result.ViolationCount, output)
	}
	if err != nil && result.UnresolvedCount == 0 {
		return nil, err
	}
	return &result, nil
}

func (r *runner) runMesh(ctx context.Context, t trial) (*harness.Result, error) {
	directory, err := os.MkdirTemp(r.Servers.Directory, "qcmesh-bench-")
	if err != nil {
		return nil, err
	}
	result, err := r.runMeshInDirectory(ctx, t, directory)
	if err != nil && ctx.Err() == nil {
		return nil, fmt.Errorf("%w\nthe mesh and its logs remain in %s", err, directory)
	}
	return result, errors.Join(err, os.RemoveAll(directory))
}

func (r *runner) runMeshInDirectory(ctx context.Context, t trial, directory string) (*harness.Result, error) {
	ports, err := supervisor.ReservePorts(nodeCount)
	if err != nil {
		return nil, err
	}
	defer ports.Release()
	if _, err := harness.CaptureOutput(r.newCommand(ctx, r.LoadCPUs, "qcmesh", "init", "--directory", directory,
		"--nodes", strconv.Itoa(nodeCount), "--base-port", strconv.Itoa(ports.BasePort))); err != nil {
		return nil, err
	}

	ctx, stopMesh := context.WithCancelCause(ctx)
	up := r.newCommand(ctx, r.Servers.CPUs, "qcmesh", "up", "--directory", directory)
	up.Env = t.buildEnvironment()
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		_, err := harness.CaptureOutput(up)
		stopMesh(err)
	}()
	defer func() { stopMesh(nil); <-stopped }()
	if err := harness.WaitUntilReady(ctx, directory); err != nil {
		return nil, err
	}
	result, err := r.runLoad(ctx, t, "qcmesh", "load", "--json", "--directory", directory, "--coordinated="+strconv.FormatBool(t.System == systemCoordinated))
	return result, errors.Join(context.Cause(ctx), err)
}
