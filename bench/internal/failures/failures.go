// Package failures measures the latency of groups of six while sites and owners fail.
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

const (
	// connectionsPerShard keeps a load process within 20,000 file descriptors.
	connectionsPerShard = 15_000
	// maxQueueDelay sizes the queue of the clients' machine.
	maxQueueDelay = 100 * time.Millisecond
)

// Options describes a run. The flags of command failures explain the fields.
type Options struct {
	Directory, Executable, CapturePath, Steps                                string
	GroupCount, SiteCount, ClientSite, LimitedSite, ClientCount, CPUsPerNode int
	Rate, LossRate, ClientPacketRate                                         float64
	RoundTrip, SetupTime, WarmUp, Duration                                   time.Duration
	Sysctls, LoadFlags                                                       []string
	KeepsFiles                                                               bool
}

// RunBenchmark returns an error if an answer is wrong.
func RunBenchmark(ctx context.Context, options Options, progress io.Writer) (report *Report, err error) {
	if options.GroupCount < 1 || options.GroupCount > connectionsPerShard/replicas {
		return nil, fmt.Errorf("--groups is %d, expected 1 to %d", options.GroupCount, connectionsPerShard/replicas)
	}
	if options.SiteCount < 1 || options.SiteCount > replicas || options.ClientSite < 0 || options.ClientSite > options.SiteCount {
		return nil, fmt.Errorf("--sites is %d and --client-site is %d, expected 1 to %d and 0 to --sites", options.SiteCount, options.ClientSite, replicas)
	}
	if options.LimitedSite >= options.SiteCount || options.LimitedSite >= 0 && options.ClientPacketRate <= 0 {
		return nil, fmt.Errorf("--limited-site is %d, expected less than --sites, and a --client-packet-rate", options.LimitedSite)
	}
	m := &mesh{Options: &options, nodes: make([]node, options.GroupCount*replicas)}
	steps, err := parseSteps(options.Steps, options.SiteCount, len(m.nodes), options.Duration)
	if err != nil {
		return nil, err
	}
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
	if options.ClientPacketRate > 0 {
		m.bottleneck = &wan.Bottleneck{Site: options.ClientSite, QueueLength: 1 + int(options.ClientPacketRate*maxQueueDelay.Seconds())}
		if config.Bottleneck, m.limitedNamespace = m.bottleneck, config.SiteCount; options.LimitedSite < 0 {
			m.ClientSite = m.limitedNamespace
		} else {
			m.bottleneck.Site = options.LimitedSite
		}
	}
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
	if report, err = buildReport(histories, steps); err == nil {
		report.ClientPacketsBySecond = m.packetCounts
	}
	return report, err
}

// limitClientPackets starts the limit, and counts the packets of each second of the load.
func (m *mesh) limitClientPackets(ctx context.Context, start time.Time) error {
	for offset := time.Duration(0); m.bottleneck != nil && offset <= m.Duration; offset += time.Second {
		if err := loadgen.SleepUntil(ctx, start.Add(offset)); err != nil {
			return err
		}
		if count := m.bottleneck.TakePacketCount(); offset > 0 {
			m.packetCounts = append(m.packetCounts, count)
		} else {
			m.bottleneck.SetPacketRate(m.ClientPacketRate)
		}
	}
	return nil
}

// sendLoad runs `qcmesh load` in shards, and applies steps meanwhile.
func (m *mesh) sendLoad(ctx context.Context, steps []Step) ([]*history.History, error) {
	start, clientsPerShard := time.Now().Add(m.SetupTime), connectionsPerShard/len(m.nodes)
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
	tasks.Go(func() error { return m.limitClientPackets(loadContext, start) })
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
