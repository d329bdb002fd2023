package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/testtools/loadgen"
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
	failures failureLog
}

// injectFaults runs from i.start for the configured duration, and heals everything.
func (i *injector) injectFaults(ctx context.Context) error {
	meanGap := i.chooseDuration(minMeanFaultGap, maxMeanFaultGap)
	for nextFault := time.Duration(0); time.Since(i.start) < i.config.Duration; {
		if err := loadgen.SleepUntil(ctx, time.Now().Add(tickInterval)); err != nil {
			return err
		}
		elapsed := time.Since(i.start)
		isDue := func(f *Fault) bool { return f.EndMs <= elapsed.Milliseconds() }
		for _, fault := range i.active {
			if fault.kind.scope == scopeMinority && isDue(fault) {
				if err := i.swapMajority(fault.targets); err != nil {
					return err
				}
			}
		}
		if err := i.healFaults(isDue); err != nil {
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
		if err := i.healFaults(func(f *Fault) bool { return !f.kind.scope.isPartition() }); err != nil {
			return err
		}
	}
	targets := i.chooseTargets(kind.scope)
	if len(targets) == 0 {
		i.upcoming = append(i.upcoming[1:], i.upcoming[0])
		return nil
	}
	i.upcoming = i.upcoming[1:]
	duration := i.chooseDuration(minFaultDuration, maxFaultDuration)
	if kind.scope == scopeRecoveredOwner || kind.scope == scopeNetwork && i.random.IntN(3) == 0 {
		duration = longFaultDuration
	}
	return i.startFault(kind, targets, duration)
}

// swapMajority runs just before an isolated minority returns. It isolates the
// other owners but one, and rolls that one back. The next majority then has none
// of the writes that the last one acknowledged, unless it recovers them.
func (i *injector) swapMajority(minority []*node) error {
	others := slices.DeleteFunc(i.shuffleOwners(i.layout.Group(minority[0].getMachine().id)),
		func(n *node) bool { return slices.Contains(minority, n) })
	i.network.dropStalledStreams()
	err := i.startFault(&partition, others[1:], maxFaultDuration)
	if err != nil || others[0].isFaulty || i.countSpareDisks(slices.Concat(minority, others)) == 0 {
		return err
	}
	return i.startFault(&oldDisk, others[:1], 0)
}

func (i *injector) startFault(kind *faultKind, targets []*node, duration time.Duration) error {
	elapsed := time.Since(i.start)
	fault := &Fault{Kind: kind.name, StartMs: elapsed.Milliseconds(), EndMs: (elapsed + duration).Milliseconds(), kind: kind, targets: targets}
	for _, n := range targets {
		fault.Nodes = append(fault.Nodes, n.getMachine().id)
		n.isFaulty = n.isFaulty || !kind.scope.isPartition()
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
			n.isFaulty = n.isFaulty && fault.kind.scope.isPartition()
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
	i.failures.recordChange(i.findFailures(), start, time.Since(i.load.History.Origin))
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
