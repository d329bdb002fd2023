package main

import (
	"bufio"
	"context"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/bench/internal/harness"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
)

const (
	// measuredNode is the node whose resources are reported, and whose disk is erased and damaged.
	measuredNode topology.NodeID = 1
	pollInterval                 = 20 * time.Millisecond
	megabyte                     = 1e6
)

// mesh is one group of local nodes.
type mesh struct {
	supervisor.Supervisor
	nodes []*config.Node
}

func (m *mesh) getDataDirectory() string { return m.nodes[measuredNode].DataDirectory }

// usage has the resources of measuredNode's process, with sizes in MB.
type usage struct {
	cpuSeconds, residentSize, readSize, writtenSize float64
	descriptorCount                                 int
}

func (m *mesh) readUsage() (usage, error) {
	process, err := procfs.NewProc(m.GetProcess(measuredNode).PID())
	if err != nil {
		return usage{}, err
	}
	stat, statErr := process.Stat()
	transfers, ioErr := process.IO()
	descriptorCount, err := process.FileDescriptorsLen()
	return usage{
		cpuSeconds: stat.CPUTime(), residentSize: float64(stat.ResidentMemory()) / megabyte, descriptorCount: descriptorCount,
		readSize: float64(transfers.RChar) / megabyte, writtenSize: float64(transfers.WriteBytes) / megabyte,
	}, errors.Join(statErr, ioErr, err)
}

// readMetric returns the first of a node's series that starts with prefix, or 0 if it does not answer.
func readMetric(ctx context.Context, node *config.Node, prefix string) (value float64) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.Listen.Metrics+"/metrics", http.NoBody)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if line := lines.Text(); strings.HasPrefix(line, prefix) {
			value, _ = strconv.ParseFloat(line[strings.LastIndexByte(line, ' ')+1:], 64)
			break
		}
	}
	return value
}

func readStoreSize(ctx context.Context, node *config.Node) float64 {
	return readMetric(ctx, node, "qcmesh_disk_used_bytes") / megabyte
}

// waitForVote returns once measuredNode has voted for another acceptance.
func (m *mesh) waitForVote(ctx context.Context) error {
	const series = `qcmesh_votes_total{reason="quorum_met"}`
	voteCount := readMetric(ctx, m.nodes[measuredNode], series)
	return waitUntil(ctx, func() bool { return readMetric(ctx, m.nodes[measuredNode], series) > voteCount })
}

func (m *mesh) runCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	return harness.CaptureOutput(exec.CommandContext(ctx, m.Executable, append(arguments, "--directory", m.Directory)...))
}

// listFiles returns the paths of the files in all stores whose names match pattern.
func (m *mesh) listFiles(pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(config.GetNodesDirectory(m.Directory), "*", filepath.Base(m.getDataDirectory()), pattern))
	return paths
}

// evictStores drops the stores from the page cache, which holds little of a store of terabytes.
func (m *mesh) evictStores() {
	for _, path := range m.listFiles("*") {
		if file, err := os.Open(path); err == nil { // A node may have deleted it.
			_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
			file.Close()
		}
	}
}

func waitUntil(ctx context.Context, isDone func() bool) error {
	for !isDone() {
		if err := sleepFor(ctx, pollInterval); err != nil {
			return err
		}
	}
	return nil
}

func sleepFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return context.Cause(ctx)
}

// sleepPrecisely avoids the Go runtime's timers, which wake an idle process up to a millisecond late.
func sleepPrecisely(duration time.Duration) {
	for remaining := unix.NsecToTimespec(duration.Nanoseconds()); duration > 0 && errors.Is(unix.Nanosleep(&remaining, &remaining), unix.EINTR); {
	}
}
