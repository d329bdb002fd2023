// Package failures measures the latency of one group of six while sites and owners fail.
package failures

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/bench/internal/harness"
	"github.com/wilhaven/qcmesh/bench/internal/wan"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
	"github.com/wilhaven/qcmesh/internal/testtools/loadgen"
)

// clientsPerShard keeps a load process within 20,000 file descriptors.
const clientsPerShard = 2500

// Options describes a run. The flags of command failures explain the fields.
type Options struct {
	Directory, Executable, CapturePath, Steps       string
	SiteCount, ClientSite, ClientCount, CPUsPerNode int
	Rate, LossRate                                  float64
	RoundTrip, SetupTime, WarmUp, Duration          time.Duration
	Sysctls, LoadFlags                              []string
	KeepsFiles                                      bool
}

// RunBenchmark returns an error if an answer is wrong.
func RunBenchmark(ctx context.Context, options Options, progress io.Writer) (report *Report, err error) {
	if options.SiteCount < 1 || options.SiteCount > nodeCount || options.ClientSite < 0 || options.ClientSite > options.SiteCount {
		return nil, fmt.Errorf("--sites is %d and --client-site is %d, expected 1 to %d and 0 to --sites", options.SiteCount, options.ClientSite, nodeCount)
	}
	steps, err := parseSteps(options.Steps, options.SiteCount, options.Duration)
	if err != nil {
		return nil, err
	}
	m := &mesh{Options: &options}
	if m.workDirectory, err = os.MkdirTemp(options.Directory, "qcmesh-bench-"); err != nil {
		return nil, err
	}
	if options.KeepsFiles {
		fmt.Fprintln(progress, "Logs and histories stay in", m.workDirectory)
	} else {
		defer os.RemoveAll(m.workDirectory)
	}
	if options.Executable == "" {
		options.Executable = filepath.Join(m.workDirectory, "qcmesh")
		if err := harness.BuildCommands(ctx, m.workDirectory, ".", "./cmd/qcmesh"); err != nil {
			return nil, err
		}
	}
	config := wan.Config{SiteCount: max(options.SiteCount, options.ClientSite+1), RoundTrip: options.RoundTrip, Sysctls: options.Sysctls}
	if options.CapturePath != "" {
		if config.Capture, err = wan.CreateCapture(options.CapturePath); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, config.Capture.Close()) }()
	}
	if m.network, err = wan.New(ctx, config); err != nil {
		return nil, err
	}
	defer m.killNodes()
	if err := m.startNodes(ctx); err != nil {
		return nil, err
	}
	fmt.Fprintf(progress, "Connecting %d clients for %v, and then sending load for %v\n", options.ClientCount, options.SetupTime, options.Duration)
	histories, err := m.sendLoad(ctx, steps)
	if err != nil {
		return nil, err
	}
	return buildReport(histories, steps)
}

// sendLoad runs `qcmesh load` in shards, and applies steps meanwhile.
func (m *mesh) sendLoad(ctx context.Context, steps []Step) ([]*history.History, error) {
	start := time.Now().Add(m.SetupTime)
	histories := make([]*history.History, (m.ClientCount+clientsPerShard-1)/clientsPerShard)
	tasks, loadContext := errgroup.WithContext(ctx)
	for index := range histories {
		path := filepath.Join(m.workDirectory, fmt.Sprintf("%d.history", index))
		arguments := []string{
			"load", "--rate", fmt.Sprint(m.Rate), "--clients", fmt.Sprint(m.ClientCount), "--duration", m.Duration.String(), "--timeout", "10s",
			"--signers", "2200", "--committees", "200", "--warm-up", m.WarmUp.String(), "--start-at", start.Format(time.RFC3339Nano),
			"--shard", fmt.Sprintf("%d/%d", index, len(histories)), "--history", path,
		}
		tasks.Go(func() (err error) {
			if _, err = harness.CaptureOutput(m.newCommand(loadContext, m.ClientSite, m.loadCPUs, append(arguments, m.LoadFlags...)...)); err == nil {
				histories[index], err = history.ReadFile(path)
			}
			return err
		})
	}
	tasks.Go(func() error {
		if err := loadgen.SleepUntil(loadContext, start); err != nil {
			return err
		}
		m.network.SetLossRate(m.LossRate)
		for _, step := range steps {
			if err := loadgen.SleepUntil(loadContext, start.Add(step.Offset)); err != nil {
				return err
			}
			if err := m.applyStep(ctx, step); err != nil {
				return fmt.Errorf("%s %d: %w", step.Action, step.Target, err)
			}
		}
		err := loadgen.SleepUntil(loadContext, start.Add(m.Duration+time.Second))
		for site := range m.SiteCount { // so that the load reads the evidence list without timeouts
			m.network.SetCut(site, false)
		}
		return err
	})
	return histories, tasks.Wait()
}
