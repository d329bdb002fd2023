package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/loadgen"
	"github.com/wilhaven/qcmesh/internal/topology"
)

const (
	// The seed chooses the mean gap between faults. A dense run overlaps more of
	// them, and a sparse one accepts more certificates in between.
	minMeanFaultGap, maxMeanFaultGap   = 250 * time.Millisecond, 750 * time.Millisecond
	minFaultDuration, maxFaultDuration = 50 * time.Millisecond, 1600 * time.Millisecond
	// longFaultDuration exceeds a verifier's request timeout, so that holds occur,
	// and gives a duplicate time to supersede the older copy.
	longFaultDuration = 2500 * time.Millisecond
	tickInterval      = 10 * time.Millisecond
)

// Fault is an entry of the fault log. Times count from the start of the load.
type Fault struct {
	Kind    string            `json:"kind"`
	Nodes   []topology.NodeID `json:"nodes"`
	StartMs int64             `json:"startMs"`
	EndMs   int64             `json:"endMs"`

	kind    *faultKind
	targets []*node
}

// injector applies a seeded sequence of overlapping faults to a cluster.
type injector struct {
	*cluster
	config *Config
	load   *loadgen.Run
	report *Report
	random *rand.Rand
	start  time.Time

	// upcoming has indexes into faultKinds. Each kind occurs once before any repeats.
	upcoming []int
	active   []*Fault
	outages  outageLog
}

// injectFaults runs from i.start for the configured duration, and heals everything.
func (i *injector) injectFaults(ctx context.Context) error {
	meanGap := i.chooseDuration(minMeanFaultGap, maxMeanFaultGap)
	for nextFault := time.Duration(0); time.Since(i.start) < i.config.Duration; {
		if err := loadgen.SleepUntil(ctx, time.Now().Add(tickInterval)); err != nil {
			return err
		}
		elapsed := time.Since(i.start)
		if err := i.healFaults(func(f *Fault) bool { return f.EndMs <= elapsed.Milliseconds() }); err != nil {
			return err
		}
		if elapsed >= nextFault {
			nextFault = elapsed + i.chooseDuration(0, 2*meanGap)
			if err := i.injectNextFault(); err != nil {
				return err
			}
		}
	}
	return i.healFaults(func(*Fault) bool { return true })
}

func (i *injector) chooseDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(i.random.Int64N(int64(maximum-minimum)))
}

func (i *injector) injectNextFault() error {
	if len(i.upcoming) == 0 {
		i.upcoming = i.random.Perm(len(faultKinds))
	}
	kind := &faultKinds[i.upcoming[0]]
	if kind.scope == scopeMesh {
		if err := i.healFaults(func(f *Fault) bool { return f.kind.scope != scopeNetwork }); err != nil {
			return err
		}
	}
	targets := i.chooseTargets(kind.scope)
	if len(targets) == 0 {
		i.upcoming = append(i.upcoming[1:], i.upcoming[0])
		return nil
	}
	i.upcoming = i.upcoming[1:]
	elapsed, duration := time.Since(i.start), i.chooseDuration(minFaultDuration, maxFaultDuration)
	if kind.scope == scopeRecoveredOwner || kind.scope == scopeNetwork && i.random.IntN(3) == 0 {
		duration = longFaultDuration
	}
	fault := &Fault{Kind: kind.name, StartMs: elapsed.Milliseconds(), EndMs: (elapsed + duration).Milliseconds(), kind: kind, targets: targets}
	for _, n := range targets {
		fault.Nodes = append(fault.Nodes, n.getMachine().id)
		n.isFaulty = n.isFaulty || kind.scope != scopeNetwork
	}
	slices.Sort(fault.Nodes)
	i.active, i.report.Faults = append(i.active, fault), append(i.report.Faults, fault)
	fmt.Fprintf(i.config.Progress, "%6.2f s  %s of %v for %v\n", elapsed.Seconds(), kind.name, fault.Nodes, duration.Round(time.Millisecond))
	return i.applyAction(kind.inject, targets)
}

func (i *injector) healFaults(isSelected func(*Fault) bool) error {
	if err := i.inspectProcesses(); err != nil {
		return err
	}
	for _, fault := range i.active {
		if !isSelected(fault) {
			continue
		}
		for _, n := range fault.targets {
			n.isFaulty = n.isFaulty && fault.kind.scope == scopeNetwork
		}
		fault.EndMs = min(fault.EndMs, time.Since(i.start).Milliseconds())
		if err := i.applyAction(fault.kind.heal, fault.targets); err != nil {
			return err
		}
	}
	i.active = slices.DeleteFunc(i.active, isSelected)
	return nil
}

func (i *injector) applyAction(action faultAction, targets []*node) error {
	start := time.Since(i.load.History.Origin)
	err := action(i, targets)
	i.outages.recordChange(i.cluster, start, time.Since(i.load.History.Origin))
	return err
}

// inspectProcesses notes recoveries and exits. Only the older copy of a
// duplicated node may exit; any other node is reported and started again.
func (i *injector) inspectProcesses() error {
	for _, n := range i.nodes {
		current := n.getMachine()
		if n.isStale && current.hasRecovered() && n.predecessor.Load() == nil {
			n.isStale = false
			i.report.Situations[situationStaleRecovery]++
		}
		if m := n.predecessor.Load(); m != nil && m.process != nil && m.process.HasExited() {
			if m.process.Wait().ExitCode() == i.config.SupersededExitStatus {
				i.report.Situations[situationSuperseded]++
			} else {
				i.report.addViolation(RuleCrash, m.process.DescribeExit())
			}
			m.process = nil
		}
		if current.isResponsive() && current.process.HasExited() {
			i.report.addViolation(RuleCrash, current.process.DescribeExit())
			if err := current.startProcess(); err != nil {
				return err
			}
		}
	}
	return nil
}

// chooseTargets aims at the owners of the next contested key, and sometimes at
// the registry group. It returns none if no node is eligible.
func (i *injector) chooseTargets(scope scope) []*node {
	if scope == scopeMesh {
		return i.nodes
	}
	group, found := i.load.FindContestedGroup(time.Since(i.start))
	if !found || i.random.IntN(8) == 0 {
		group = topology.RegistryGroup
	}
	owners := slices.Clone(i.getOwners(group))
	i.random.Shuffle(len(owners), func(a, b int) { owners[a], owners[b] = owners[b], owners[a] })
	if scope == scopeNetwork {
		return i.chooseSide(owners)
	}
	count := 1 + i.random.IntN(i.layout.Majority())
	if scope != scopeOwners {
		stale := slices.DeleteFunc(slices.Clone(owners), func(n *node) bool { return !n.isStale })
		count = min(count, i.layout.Majority()-1-len(stale))
	}
	if scope == scopeRecoveredOwner {
		count = min(count, 1)
	}
	owners = slices.DeleteFunc(owners, func(n *node) bool {
		// After a disk fault a node recovers again within its process, so ask it.
		return n.isFaulty || scope == scopeRecoveredOwner && n.getMachine().process.CheckReady(i.network.ctx) != nil
	})
	return owners[:min(count, len(owners))]
}

// chooseSide returns one side of a partition: some or all of owners, and in half
// of the cases about half of the other nodes.
func (i *injector) chooseSide(owners []*node) []*node {
	side := slices.Clone(owners[:1+i.random.IntN(len(owners))])
	if i.random.IntN(2) == 0 {
		for _, n := range i.nodes {
			if !slices.Contains(owners, n) && i.random.IntN(2) == 0 {
				side = append(side, n)
			}
		}
	}
	return side[:min(len(side), len(i.nodes)-1)]
}
