package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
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
	// stallDuration is how long the disks accept no write before a power loss.
	stallDuration = 400 * time.Millisecond
	tickInterval  = 10 * time.Millisecond
)

// Fault is an entry of the fault log. Times count from the start of the run.
type Fault struct {
	Kind    string            `json:"kind"`
	Nodes   []topology.NodeID `json:"nodes"`
	StartMs int64             `json:"startMs"`
	EndMs   int64             `json:"endMs"`

	kind    *faultKind
	targets []*node
	// task is the fault's command, if it has one. The fault lasts at least as long.
	task *task
	// blockedLinks is set in a partition.
	blockedLinks []link
	// allowResume runs after the fault is healed.
	allowResume func()
}

// injector applies a seeded sequence of overlapping faults to a cluster.
type injector struct {
	*cluster
	operator
	config *Config
	report *Report
	random *rand.Rand
	// complicationRandom draws the faults that accompany a rollback, so that they do not shift the other choices.
	complicationRandom *rand.Rand
	// start is the origin of the fault log and of every stage's history.
	start  time.Time
	stages []*stage

	// upcoming has indexes into faultKinds. Each kind occurs once before any repeats.
	upcoming []int
	active   []*Fault
	failures failureLog
	// holds has the intervals in which rolled-back groups waited for a restore.
	holds []history.Outage

	foreignMeshDirectory     string
	replacedNodes            map[topology.NodeID]bool
	revokedClientDirectories []string
	// addressBookMutex serializes the tasks that rewrite the administrator's node directories.
	addressBookMutex sync.Mutex
	// resumeLocks has one lock per group; see suspendResume.
	resumeLocks []sync.RWMutex
}

// injectFaults runs until end, and heals everything.
func (i *injector) injectFaults(ctx context.Context, end time.Time) error {
	meanGap := i.chooseDuration(minMeanFaultGap, maxMeanFaultGap)
	// Only a group that decides can lose an acknowledgement, and every group does at this point.
	if err := i.startFault(&powerLoss, i.chooseTargets(scopeGroup), powerLoss.duration); err != nil {
		return err
	}
	for nextFault := time.Duration(0); time.Now().Before(end); {
		if err := loadgen.SleepUntil(ctx, time.Now().Add(tickInterval)); err != nil {
			return err
		}
		elapsed := time.Since(i.start)
		isDue := func(f *Fault) bool { return f.EndMs <= elapsed.Milliseconds() && !f.task.isRunning() }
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
	// A command that changes the registry may need every other fault to end first.
	if err := i.healFaults(func(f *Fault) bool { return f.kind.scope != scopeRegistry }); err != nil {
		return err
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
		if err := i.healFaults(func(f *Fault) bool { return f.kind.scope.isExclusive() }); err != nil {
			return err
		}
	}
	targets := i.chooseTargets(kind.scope)
	if len(targets) == 0 && kind.scope != scopeRegistry {
		i.upcoming = append(i.upcoming[1:], i.upcoming[0])
		return nil
	}
	i.upcoming = i.upcoming[1:]
	return i.startFault(kind, targets, i.chooseFaultDuration(kind))
}

func (i *injector) chooseFaultDuration(kind *faultKind) time.Duration {
	switch {
	case kind.duration > 0:
		return kind.duration
	case kind.scope == scopeNetwork && i.random.IntN(3) == 0:
		return longFaultDuration
	}
	return i.chooseDuration(minFaultDuration, maxFaultDuration)
}

// swapMajority runs just before an isolated minority returns. It isolates the
// other owners but one, and rolls that one back. The next majority then has none
// of the writes that the last one acknowledged, unless it recovers them.
func (i *injector) swapMajority(minority []*node) error {
	others := slices.DeleteFunc(i.shuffleOwners(i.layout.Group(minority[0].id)),
		func(n *node) bool { return slices.Contains(minority, n) })
	i.network.dropStalledStreams()
	err := i.startFault(&isolation, others[1:], maxFaultDuration)
	if err != nil || others[0].isFaulty || i.countSpareDisks(slices.Concat(minority, others)) == 0 {
		return err
	}
	return i.startFault(&oldDisk, others[:1], 0)
}

func (i *injector) logFault(kind *faultKind, targets []*node, duration time.Duration) *Fault {
	elapsed := time.Since(i.start)
	fault := &Fault{Kind: kind.name, StartMs: elapsed.Milliseconds(), EndMs: (elapsed + duration).Milliseconds(), kind: kind, targets: targets}
	for _, n := range targets {
		fault.Nodes = append(fault.Nodes, n.id)
	}
	slices.Sort(fault.Nodes)
	i.report.Faults = append(i.report.Faults, fault)
	fmt.Fprintf(i.config.Progress, "%6.2f s  %s: %v for %v\n", elapsed.Seconds(), kind.name, fault.Nodes, duration.Round(time.Millisecond))
	return fault
}

func (i *injector) startFault(kind *faultKind, targets []*node, duration time.Duration) error {
	allowResume := func() {}
	if kind.copiesMachine {
		allowResume = i.suspendResume(i.layout.Group(targets[0].id))
	}
	fault := i.logFault(kind, targets, duration)
	fault.allowResume = allowResume
	for _, n := range targets {
		n.isFaulty = n.isFaulty || kind.scope.isExclusive()
		n.isStale = n.isStale || kind.scope.isDiskLoss()
	}
	i.active = append(i.active, fault)
	return i.applyAction(kind.inject, fault)
}

// healFaults also heals the selected faults that follow a healed one. It waits for
// a running command only when no other selected fault is left.
func (i *injector) healFaults(isSelected func(*Fault) bool) error {
	for {
		if err := i.inspectProcesses(); err != nil {
			return err
		}
		index := slices.IndexFunc(i.active, func(f *Fault) bool { return !f.task.isRunning() && isSelected(f) })
		if index < 0 {
			index = slices.IndexFunc(i.active, isSelected)
		}
		if index < 0 {
			return nil
		}
		fault := i.active[index]
		i.active = slices.Delete(i.active, index, index+1)
		if err := i.healFault(fault); err != nil {
			return err
		}
	}
}

func (i *injector) healFault(fault *Fault) error {
	defer fault.allowResume()
	if fault.task != nil {
		i.report.addViolation(RuleProgress, fault.task.awaitResult(progressTimeout))
	}
	for _, n := range fault.targets {
		n.isFaulty = n.isFaulty && !fault.kind.scope.isExclusive()
	}
	fault.EndMs = time.Since(i.start).Milliseconds()
	if err := i.applyAction(fault.kind.heal, fault); err != nil || fault.kind.next == nil {
		return err
	}
	targets := fault.targets
	if fault.kind.isNextAtOneSite {
		targets = i.selectSite(targets)
	}
	return i.startFault(fault.kind.next, targets, i.chooseFaultDuration(fault.kind.next))
}

func (i *injector) applyAction(action faultAction, fault *Fault) error {
	if action == nil {
		return nil
	}
	start := time.Since(i.start)
	err := action(i, fault)
	i.failures.recordChange(i.findFailures(), start, time.Since(i.start))
	return err
}

// inspectProcesses notes recoveries, and checks each process against its rules.
func (i *injector) inspectProcesses() error {
	for _, n := range i.nodes {
		if n.isStale && !n.isFaulty && n.getMachine().hasRecovered() {
			n.isStale = false
			i.report.Situations[situationStaleRecovery]++
		}
	}
	for _, m := range listMachines(i.nodes) {
		if err := i.inspectProcess(m); err != nil {
			return err
		}
	}
	return nil
}

// inspectProcess reports a process that had to keep running, and starts it again.
func (i *injector) inspectProcess(m *machine) error {
	p := m.process
	if !m.isResponsive() {
		return nil
	}
	if p.rules.mustNotRecover && p.wasReady.Load() {
		p.rules.mustNotRecover = false
		i.report.AddViolation(RuleReadiness, "%s was ready at %v, as a stray copy, on a foreign or rolled-back disk, or without a statement; see %s", m.ID, time.Since(i.start), p.LogPath)
	}
	if !p.HasExited() {
		return nil
	}
	mayExit := p.rules.allowedExitStatus != 0
	if !mayExit || p.Wait().ExitCode() != p.rules.allowedExitStatus {
		i.report.addViolation(RuleCrash, p.DescribeExit())
	}
	if !mayExit {
		return i.startMachine(m, p.rules)
	}
	i.report.Situations[situationExit]++
	m.process = nil
	return nil
}
