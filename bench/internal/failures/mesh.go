package failures

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/bench/internal/harness"
	"github.com/wilhaven/qcmesh/bench/internal/wan"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
)

const (
	replicas   = 6
	slowPeriod = 50 * time.Millisecond
)

// mesh has one host per site. In the first group, node N is in site N modulo SiteCount.
type mesh struct {
	*Options
	network          *wan.Network
	bottleneck       *wan.Bottleneck // nil without ClientPacketRate
	limitedNamespace int
	workDirectory    string
	nodes            []node
	loadCPUs         string
	packetCounts     []int
}

type node struct {
	site    int
	cpus    string
	process *exec.Cmd // nil while the node is killed
	// stopSlowing is set after Slow. It returns once the node gets no more signals.
	stopSlowing func()
}

func (m *mesh) getMeshDirectory() string { return filepath.Join(m.workDirectory, "mesh") }

// getNodeNamespace returns where the nodes of site run.
func (m *mesh) getNodeNamespace(site int) int {
	if site == m.LimitedSite {
		return m.limitedNamespace
	}
	return site
}

func (m *mesh) newCommand(ctx context.Context, site int, cpus string, arguments ...string) *exec.Cmd {
	return m.network.NewCommand(ctx, site, cpus, m.Executable, append(arguments, "--directory", m.getMeshDirectory())...)
}

// assignCPUs gives each node CPUsPerNode of the allowed CPUs, and the load the others.
func (m *mesh) assignCPUs() error {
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
	if len(cpus) <= len(m.nodes)*m.CPUsPerNode {
		return fmt.Errorf("%d CPUs are allowed, expected more than %d for --cpus-per-node %d", len(cpus), len(m.nodes)*m.CPUsPerNode, m.CPUsPerNode)
	}
	for index := range m.nodes {
		m.nodes[index].cpus, cpus = strings.Join(cpus[:m.CPUsPerNode], ","), cpus[m.CPUsPerNode:]
	}
	m.loadCPUs = strings.Join(cpus, ",")
	return nil
}

func (m *mesh) startNodes(ctx context.Context) error {
	var hosts strings.Builder
	for index := range m.SiteCount {
		fmt.Fprintf(&hosts, "%s site-%d\n", wan.FormatAddress(m.getNodeNamespace(index)), index)
	}
	hostsPath := filepath.Join(m.workDirectory, "hosts")
	if err := errors.Join(m.assignCPUs(), os.WriteFile(hostsPath, []byte(hosts.String()), 0o600)); err != nil {
		return err
	}
	if _, err := harness.CaptureOutput(m.newCommand(ctx, 0, "", "init", "--hosts", hostsPath, "--nodes", strconv.Itoa(len(m.nodes)),
		"--anchor-directory", filepath.Join(m.workDirectory, "anchors"))); err != nil {
		return err
	}
	for site := range m.SiteCount {
		ids, err := meshdirectory.ListNodes(m.getMeshDirectory(), wan.FormatAddress(m.getNodeNamespace(site)))
		if err != nil {
			return err
		}
		for _, id := range ids {
			m.nodes[id].site = site
			if err := m.startNode(ctx, int(id)); err != nil {
				return err
			}
		}
	}
	return nil
}

// applyToSite applies action to each node of site.
func (m *mesh) applyToSite(ctx context.Context, action Action, site int) (err error) {
	for index := range m.nodes {
		if m.nodes[index].site == site {
			err = errors.Join(err, m.applyStep(ctx, Step{Action: action, Target: index}))
		}
	}
	return err
}

func (m *mesh) startNode(ctx context.Context, index int) error {
	name, n := topology.NodeID(index).String(), &m.nodes[index]
	if n.process != nil {
		return fmt.Errorf("%s is running, expected it to be killed", name)
	}
	log, err := os.OpenFile(filepath.Join(m.workDirectory, name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	process := m.newCommand(ctx, m.getNodeNamespace(n.site), n.cpus, "node", "--id", name)
	process.Stderr, process.SysProcAttr.Pdeathsig = log, syscall.SIGKILL
	if err := process.Start(); err != nil {
		return err
	}
	n.process = process
	return nil
}

func (m *mesh) applyStep(ctx context.Context, step Step) error {
	switch step.Action {
	case Throttle:
		if m.bottleneck == nil || step.Target == 0 {
			return errors.New("this step needs --client-packet-rate, and at least 1 percent")
		}
		m.bottleneck.SetPacketRate(m.ClientPacketRate * float64(step.Target) / 100)
		return nil
	case Cut, Heal:
		m.network.SetCut(step.Target, step.Action == Cut)
		return nil
	case KillSite:
		return m.applyToSite(ctx, Kill, step.Target)
	case StartSite:
		return m.applyToSite(ctx, Start, step.Target)
	case Refill:
		data := filepath.Join(config.GetNodeDirectory(m.getMeshDirectory(), topology.NodeID(step.Target)), "data")
		if err := os.RemoveAll(data); err != nil {
			return err
		}
		fallthrough
	case Start:
		return m.startNode(ctx, step.Target)
	}
	return m.nodes[step.Target].applySignal(step.Action)
}

// applySignal applies Kill, Pause, Slow or Resume.
func (n *node) applySignal(action Action) error {
	if n.process == nil {
		return errors.New("the node is not running")
	}
	if n.stopSlowing != nil {
		n.stopSlowing()
		n.stopSlowing = nil
	}
	switch process := n.process; action {
	case Kill:
		n.process = nil
		defer func() { _ = process.Wait() }() // It reports the signal.
		return process.Process.Kill()
	case Pause:
		return process.Process.Signal(syscall.SIGSTOP)
	case Slow:
		stop := make(chan struct{})
		n.stopSlowing = func() { stop <- struct{}{} }
		go slowProcess(process.Process, stop)
		return nil
	default:
		return process.Process.Signal(syscall.SIGCONT)
	}
}

func slowProcess(process *os.Process, stop <-chan struct{}) {
	for {
		_ = process.Signal(syscall.SIGSTOP) // The node's next step reports an exit.
		select {
		case <-stop:
			return
		case <-time.After(slowPeriod * 9 / 10):
		}
		_ = process.Signal(syscall.SIGCONT)
		time.Sleep(slowPeriod / 10)
	}
}

func (m *mesh) killNodes() {
	for index := range m.nodes {
		_ = m.nodes[index].applySignal(Kill) // A step may have killed it.
	}
}
