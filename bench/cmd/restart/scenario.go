package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/bench/internal/harness"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
	"github.com/wilhaven/qcmesh/internal/testtools/loadgen"
)

const (
	portsPerNode = 3
	// clientsPerShard keeps a load process below 20,000 file descriptors.
	clientsPerShard = 2000
	// healthyDuration is the load before the kill.
	healthyDuration  = 4 * time.Second
	callTimeout      = 10 * time.Second
	readinessTimeout = time.Minute
)

type scenario struct {
	options
	directory string
	basePort  int
	// nodeCPUs and loadCPUs are lists for taskset(1).
	nodeCPUs []string
	loadCPUs string
	nodes    []*supervisor.Process
}

func runScenario(ctx context.Context, o options, directory string) (*result, error) {
	ports, err := supervisor.ReservePorts(o.nodeCount)
	if err != nil {
		return nil, err
	}
	defer ports.Release()
	s := &scenario{options: o, directory: directory, basePort: ports.BasePort}
	defer s.killNodes()
	if err := s.divideCPUs(); err != nil {
		return nil, err
	}
	if _, err := s.runCommand(ctx, "init", "--anchor-directory", filepath.Join(s.directory, "anchors"), "--nodes", s.nodeCount, "--replicas", s.nodeCount, "--base-port", s.basePort); err != nil {
		return nil, err
	}
	if err := errors.Join(s.startNodes(ctx, s.nodeCount), s.waitUntilReady(ctx)); err != nil {
		return nil, err
	}

	r := &result{restartSecond: int((healthyDuration + o.outage).Seconds())}
	start := time.Now().Add(o.preparation).Truncate(time.Second)
	tasks, taskContext := errgroup.WithContext(ctx)
	checkArguments := []any{"check", "--json"}
	shardCount := (o.clientCount + clientsPerShard - 1) / clientsPerShard
	for shard := range shardCount {
		historyPath := filepath.Join(directory, fmt.Sprint(shard, ".history"))
		checkArguments = append(checkArguments, historyPath)
		tasks.Go(func() error { return s.runLoad(taskContext, start, fmt.Sprint(shard, "/", shardCount), historyPath) })
	}
	tasks.Go(func() error { return s.injectFault(taskContext, start, r) })
	if err := tasks.Wait(); err != nil {
		return nil, err
	}
	return r, s.runReport(ctx, &r.report, checkArguments...)
}

func (s *scenario) divideCPUs() error {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	}
	var cpus []string
	for cpu := 0; len(cpus) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, strconv.Itoa(cpu))
		}
	}
	if s.nodeCPUCount < 1 || s.nodeCPUCount >= len(cpus) {
		return fmt.Errorf("--node-cpus is %d, expected 1 to %d", s.nodeCPUCount, len(cpus)-1)
	}
	for node := range s.nodeCount {
		own := cpus[:s.nodeCPUCount]
		if share := s.nodeCPUCount / s.nodeCount; s.nodeCPUCount%s.nodeCount == 0 {
			own = own[node*share:][:share]
		}
		s.nodeCPUs = append(s.nodeCPUs, strings.Join(own, ","))
	}
	s.loadCPUs = strings.Join(cpus[s.nodeCPUCount:], ",")
	return nil
}

func (s *scenario) getMeshDirectory() string { return filepath.Join(s.directory, "mesh") }

func (s *scenario) runCommand(ctx context.Context, arguments ...any) ([]byte, error) {
	texts := []string{"--directory", s.getMeshDirectory()}
	for _, argument := range arguments {
		texts = append(texts, fmt.Sprint(argument))
	}
	return harness.CaptureOutput(harness.NewCommand(ctx, s.loadCPUs, s.executable, texts...))
}

// runReport ignores the exit status of a command that has printed its report, because timeouts are a result.
func (s *scenario) runReport(ctx context.Context, report any, arguments ...any) error {
	output, err := s.runCommand(ctx, arguments...)
	if parseErr := json.Unmarshal(output, report); parseErr != nil {
		return errors.Join(err, parseErr)
	}
	return nil
}

func (s *scenario) runLoad(ctx context.Context, start time.Time, shard, historyPath string) error {
	arguments := []any{"load", "--json", "--rate", s.rate, "--clients", s.clientCount, "--signers", 2200, "--committees", 200,
		"--duration", healthyDuration + s.outage + s.measure, "--timeout", callTimeout, "--warm-up", time.Second,
		"--start-at", start.Unix(), "--shard", shard, "--history", historyPath}
	for _, argument := range s.loadArguments {
		arguments = append(arguments, argument)
	}
	return s.runReport(ctx, new(struct{}), arguments...)
}

// injectFault kills and restarts the nodes, and samples them at the end of each second.
func (s *scenario) injectFault(ctx context.Context, start time.Time, r *result) error {
	for elapsed := time.Duration(0); elapsed <= healthyDuration+s.outage+s.measure; elapsed += time.Second {
		if err := loadgen.SleepUntil(ctx, start.Add(elapsed)); err != nil {
			return err
		}
		sample, err := takeSample(s.nodes, s.loadCPUs)
		if err != nil {
			return err
		}
		r.samples = append(r.samples, sample)
		switch liveCount := s.nodeCount - s.deadNodeCount; elapsed {
		case healthyDuration:
			err = s.dropPackets(ctx, 0)
			s.killNodes()
			err = errors.Join(err, s.deleteSockets(ctx))
		case healthyDuration + s.outage:
			err = errors.Join(s.dropPackets(ctx, liveCount), s.startNodes(ctx, liveCount))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *scenario) startNodes(ctx context.Context, count int) error {
	for id := range topology.NodeID(count) {
		command := harness.NewCommand(context.WithoutCancel(ctx), s.nodeCPUs[id], s.executable, "node", "--directory", s.getMeshDirectory(), "--id", id.String())
		metricsEndpoint := harness.FormatLocalAddress(s.basePort + portsPerNode*int(id+1) - 1)
		node, err := supervisor.StartCommand(command, id, supervisor.GetLogPath(s.getMeshDirectory(), id), metricsEndpoint)
		if err != nil {
			return err
		}
		s.nodes = append(s.nodes, node)
	}
	return nil
}

func (s *scenario) waitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	for _, node := range s.nodes {
		if err := node.WaitUntilReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (s *scenario) killNodes() {
	for _, node := range s.nodes {
		node.Signal(unix.SIGKILL)
	}
	for _, node := range s.nodes {
		node.Wait()
	}
	s.nodes = nil
}
