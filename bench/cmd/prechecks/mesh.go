package main

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"github.com/wilhaven/qcmesh/bench/internal/harness"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
	"github.com/wilhaven/qcmesh/internal/testtools/loadgen"
)

const groupSize = 6

// mesh is one group, whose nodes are children of this process.
type mesh struct {
	options   *options
	directory string
	nodes     [groupSize]*exec.Cmd
}

func startMesh(ctx context.Context, o *options) (*mesh, error) {
	ports, err := supervisor.ReservePorts(groupSize)
	if err != nil {
		return nil, err
	}
	defer ports.Release()
	m := &mesh{options: o}
	if m.directory, err = os.MkdirTemp(o.directory, "qcmesh-bench-"); err != nil {
		return nil, err
	}
	_, err = harness.CaptureOutput(exec.CommandContext(ctx, o.executable, "init", "--directory", m.directory, "--anchor-directory", filepath.Join(m.directory, "anchors"),
		"--nodes", strconv.Itoa(groupSize), "--base-port", strconv.Itoa(ports.BasePort)))
	for index := 0; err == nil && index < groupSize; index++ {
		err = m.startNode(ctx, index)
	}
	if err == nil {
		err = harness.WaitUntilReady(ctx, m.directory)
	}
	if err != nil {
		m.stop()
		return nil, err
	}
	return m, nil
}

func (m *mesh) startNode(ctx context.Context, index int) error {
	o := m.options
	node := harness.NewCommand(ctx, o.nodeCPUs[index%len(o.nodeCPUs)], o.executable, "node", "--directory", m.directory, "--id", topology.NodeID(index).String())
	err := node.Start()
	if err == nil {
		m.nodes[index] = node
	}
	return err
}

func (m *mesh) killNode(index int) {
	if node := m.nodes[index]; node != nil {
		_ = node.Process.Kill()
		_, m.nodes[index] = node.Wait(), nil
	}
}

// restartTwoNodes kills two nodes after delay, and starts them again after outage.
func (m *mesh) restartTwoNodes(ctx context.Context, delay, outage time.Duration) error {
	if err := loadgen.SleepUntil(ctx, time.Now().Add(delay)); err != nil {
		return err
	}
	m.killNode(4)
	m.killNode(5)
	return errors.Join(loadgen.SleepUntil(ctx, time.Now().Add(outage)), m.startNode(ctx, 4), m.startNode(ctx, 5))
}

func (m *mesh) stop() {
	for index := range m.nodes {
		m.killNode(index)
	}
	os.RemoveAll(m.directory)
}
