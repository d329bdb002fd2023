package fleet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"

	"github.com/wilhaven/qcmesh/bench/internal/harness"
)

// Role says what a machine runs.
type Role string

// The roles.
const (
	RoleVerifiers Role = "verifiers"
	RoleLoad      Role = "load"
)

// startCommand starts the kit's qcmesh on the machine's mesh, with its output in the file logName.
func (m *Machine) startCommand(ctx context.Context, logName string, environment []string, arguments ...string) (*exec.Cmd, error) {
	log, err := os.Create(filepath.Join(m.OutputDirectory, logName))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := harness.NewCommand(ctx, "", filepath.Join(m.KitDirectory, executableFile), append(arguments, "--directory", m.getMeshDirectory())...)
	command.Stdout, command.Stderr, command.Env = log, log, append(environment, os.Environ()...)
	return command, command.Start()
}

// RunVerifiers runs the verifiers that the hosts file gave this machine, and samples them, until ctx ends.
// A later call restarts them on their data.
func (m *Machine) RunVerifiers(ctx context.Context) error {
	if err := errors.Join(m.writeHardware(RoleVerifiers), m.extractMesh(ctx, "nodes")); err != nil {
		return err
	}
	up, err := m.startCommand(ctx, "up.log", nil, "up", "--host", m.Name)
	if err != nil {
		return err
	}
	stopSampling := m.startSampling(ctx, up.Process.Pid)
	if err = up.Wait(); ctx.Err() != nil {
		err = nil
	} else if err != nil {
		err = fmt.Errorf("qcmesh up: %w; see %s", err, filepath.Join(m.OutputDirectory, "up.log"))
	}
	return errors.Join(err, stopSampling())
}

// LoadShare selects a machine's shards.
type LoadShare struct {
	MachineIndex, MachineCount int
	// ProcessCount is the number of shards on each machine.
	ProcessCount int
}

// RunLoad runs the machine's shards of `qcmesh load` with loadArguments, and samples them. The end of one shard does not stop the others.
func (m *Machine) RunLoad(ctx context.Context, share LoadShare, loadArguments []string) error {
	if share.ProcessCount < 1 || share.MachineIndex < 0 || share.MachineIndex >= share.MachineCount {
		return fmt.Errorf("machine index is %d of %d with %d processes, expected an index from 0 and at least one process",
			share.MachineIndex, share.MachineCount, share.ProcessCount)
	}
	if err := errors.Join(m.writeHardware(RoleLoad), m.extractMesh(ctx, "admin", "client")); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// One thread reads replies while another sends.
	environment := []string{"GOMAXPROCS=" + strconv.Itoa(max(runtime.NumCPU()/share.ProcessCount, 2))}
	shards, firstShard := make([]*exec.Cmd, share.ProcessCount), share.MachineIndex*share.ProcessCount
	for index := range shards {
		name := fmt.Sprint("shard-", firstShard+index)
		summaryPath := filepath.Join(m.OutputDirectory, name+summarySuffix)
		arguments := []string{"load", "--shard", fmt.Sprintf("%d/%d", firstShard+index, share.MachineCount*share.ProcessCount), "--summary", summaryPath}
		var err error
		shards[index], err = m.startCommand(ctx, name+".log", environment, append(arguments, loadArguments...)...)
		if err != nil {
			return err
		}
	}
	stopSampling := m.startSampling(ctx, os.Getpid())
	var failures []error
	for index, shard := range shards {
		if err := shard.Wait(); err != nil {
			failures = append(failures, fmt.Errorf("shard %d: %w; see its log in %s", firstShard+index, err, m.OutputDirectory))
		}
	}
	return errors.Join(append(failures, stopSampling())...)
}
