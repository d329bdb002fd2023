// Command overload measures a mesh above its capacity, and beside a spray of invalid certificates.
// It prints one line per scenario, and fails if a history has a violation. bench/README.md describes the scenarios.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/bench/internal/harness"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
	"github.com/wilhaven/qcmesh/internal/testtools/loadgen"
)

const groupSize = 6

type options struct {
	servers    harness.ServerOptions
	executable string
	scenarios  []string

	capacity, probeRate, factor float64
	clientCount                 int
	lightCPUs                   string

	validRate, sprayFactor float64
	sprayClientCount       int
	isSprayDirect          bool
}

var scenarios = map[string]func(context.Context, *options) (string, error){
	"burst":    burst{timeout: 4 * time.Second}.measure,
	"storm":    burst{timeout: 250 * time.Millisecond, retryCount: 3}.measure,
	"rechecks": burst{timeout: 4 * time.Second, recheckShare: 1}.measure,

	"conflicts":      spray{kind: loadgen.SprayConflicting}.measure,
	"forgeries":      spray{kind: loadgen.SprayForged}.measure,
	"forged-keys":    spray{kind: loadgen.SprayForged, hasDistinctKeys: true}.measure,
	"replayed-valid": spray{kind: loadgen.SprayReplayed}.measure,
}

func main() {
	var o options
	root := &cobra.Command{
		Use: "overload", Short: "Measure a mesh above its capacity, and beside a spray", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runScenarios(command.Context(), &o) },
	}
	flags := root.Flags()
	o.servers.AddFlags(flags)
	flags.StringVar(&o.executable, "qcmesh", "", "the qcmesh binary, built from the same commit as this command (default: build it)")
	flags.StringSliceVar(&o.scenarios, "scenarios", slices.Sorted(maps.Keys(scenarios)), "the scenarios to run")
	flags.Float64Var(&o.capacity, "capacity", 0, "certificates per second that the group decides (default: measure it)")
	flags.Float64Var(&o.probeRate, "probe-rate", 20_000, "the rate at which the capacity is measured; must exceed it")
	flags.Float64Var(&o.factor, "factor", 3, "the rate of a burst over the capacity")
	flags.IntVar(&o.clientCount, "clients", 2000, "the clients of a burst")
	flags.StringVar(&o.lightCPUs, "light-cpus", "", "pin the light clients to this CPU list")
	flags.Float64Var(&o.validRate, "valid-rate", 3000, "valid certificates per second and group beside a spray")
	flags.Float64Var(&o.sprayFactor, "spray-factor", 5, "the rate of a spray over --valid-rate")
	flags.IntVar(&o.sprayClientCount, "spray-clients", 200, "the clients that send both the valid load and a spray")
	flags.BoolVar(&o.isSprayDirect, "direct-spray", false, "spray by direct votes instead of through every verifier")
	harness.ExecuteCommand(root)
}

func runScenarios(ctx context.Context, o *options) error {
	if o.executable == "" {
		directory, err := os.MkdirTemp("", "qcmesh-bench-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
		o.executable = filepath.Join(directory, "qcmesh")
		if err := harness.BuildCommands(ctx, directory, ".", "./cmd/qcmesh"); err != nil {
			return err
		}
	}
	for _, name := range o.scenarios {
		if scenarios[name] == nil {
			return fmt.Errorf("scenario is %q, expected one of %v", name, slices.Sorted(maps.Keys(scenarios)))
		}
		figures, err := scenarios[name](ctx, o)
		if err != nil {
			return fmt.Errorf("scenario %s: %w", name, err)
		}
		fmt.Printf("%s: %s\n", name, figures)
	}
	return nil
}

// startMesh starts nodeCount nodes on empty directories, and waits until they are ready.
func (o *options) startMesh(ctx context.Context, nodeCount int) (directory string, stop func(), err error) {
	ports, err := supervisor.ReservePorts(nodeCount)
	if err != nil {
		return "", nil, err
	}
	defer ports.Release()
	if directory, err = os.MkdirTemp(o.servers.Directory, "qcmesh-bench-"); err != nil {
		return "", nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	up := harness.NewCommand(ctx, o.servers.CPUs, o.executable, "up", "--directory", directory)
	stop = func() { cancel(); _ = up.Wait(); os.RemoveAll(directory) }
	_, err = harness.CaptureOutput(exec.CommandContext(ctx, o.executable, "init", "--directory", directory, "--anchor-directory", filepath.Join(directory, "anchors"),
		"--nodes", strconv.Itoa(nodeCount), "--base-port", strconv.Itoa(ports.BasePort)))
	if err = cmp.Or(err, up.Start()); err == nil {
		err = harness.WaitUntilReady(ctx, directory)
	}
	if err != nil {
		stop()
	}
	return directory, stop, err
}

func newLoadConfig(rate float64, duration, timeout time.Duration, clientCount int) loadgen.Config {
	config := loadgen.DefaultConfig()
	config.Rate, config.Duration, config.Timeout, config.ClientCount = rate, duration, timeout, clientCount
	config.SignerCount, config.CommitteeCount, config.WarmUp, config.Seed = 2200, 200, 0, uint64(time.Now().UnixNano())
	return config
}

// sendLoad runs send on the prepared load, and returns its checked history.
func sendLoad(ctx context.Context, directory string, config loadgen.Config, send func(*loadgen.Run) error) (*history.History, *history.Report, error) {
	run, err := loadgen.Prepare(ctx, directory, config, io.Discard)
	if err != nil {
		return nil, nil, err
	}
	if err := errors.Join(send(run), run.Close()); err != nil {
		return nil, nil, err
	}
	report, err := history.Check([]*history.History{run.History}, history.Options{})
	if err == nil && report.ViolationCount > 0 {
		err = fmt.Errorf("the history has violations: %+v", report.Findings)
	}
	return run.History, report, err
}

// computeP99 returns the p99 in ms of the new certificates that were scheduled from start to end, and that isSelected accepts.
// One without a verdict counts with the time at which its client stopped waiting.
func computeP99(h *history.History, start, end time.Duration, isSelected func(*history.Operation) bool) float64 {
	var latencies []time.Duration
	for index := range h.Operations {
		o := &h.Operations[index]
		if offset := o.Scheduled - h.TimedStart; o.Kind == history.KindNew && offset >= start && offset < end && isSelected(o) {
			latencies = append(latencies, o.End-o.Scheduled)
		}
	}
	return history.ComputeDistribution(latencies).P99Ms
}

func listP99BySecond(h *history.History, isSelected func(*history.Operation) bool) (p99s []float64) {
	for start := time.Duration(0); start < h.Duration; start += time.Second {
		p99s = append(p99s, computeP99(h, start, start+time.Second, isSelected))
	}
	return p99s
}
