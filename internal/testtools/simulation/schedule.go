package simulation

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// Outcome is the result of one schedule.
type Outcome struct {
	// Err describes the violation or panic that ended the schedule, if any.
	Err        error
	Coverage   Coverage
	EventCount uint64
}

// RunSchedule runs the random schedule of seed: requests under faults, and then
// a repaired mesh that must settle and decide every certificate. Some schedules
// then restore a group or the mesh, and repeat both phases; others retire groups or revoke signers. If replicas is 0, the seed
// chooses the group size. If trace is not nil, it receives one line per event. Schedules may run concurrently.
func RunSchedule(seed uint64, replicas int, trace io.Writer) Outcome {
	random := rand.New(rand.NewPCG(seed, seed))
	config := drawMeshConfig(random, replicas)
	if random.IntN(16) == 0 {
		config.replicas = cmp.Or(replicas, drawElement(random, 1, 2, 4, 7))
	}
	if config.groupCount > 1 && random.IntN(8) == 0 {
		config.addedGroupCount = 1
	}
	config.hasSites = seed%4 == 0
	m := newMesh(config, random, trace)
	m.logf("%+v", config)
	err := catchViolation(m.runSchedule)
	return Outcome{Err: err, Coverage: m.coverage, EventCount: m.eventCount}
}

func drawMeshConfig(random *rand.Rand, replicas int) meshConfig {
	return meshConfig{
		replicas: cmp.Or(replicas, drawElement(random, 3, 5, 5, 6, 6, 6)), groupCount: drawElement(random, 1, 1, 2, 2, 3),
		hasUndeclaredAnchors: random.IntN(3) == 0, hasImports: random.IntN(3) > 0, isFromEarlierRelease: random.IntN(4) == 0,
	}
}

func catchViolation(run func()) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case *violation:
			err = cause
		default:
			err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	run()
	return nil
}

func (m *mesh) runSchedule() {
	w := &workload{mesh: m}
	m.addServices()
	m.isOperatorEager = m.drawBool(0.7)
	isStartHealthy := m.drawBool(0.95)
	for range 1 + m.random.IntN(2) {
		c := w.addCommittee()
		if isStartHealthy {
			m.waitUntilSettled()
			m.applyUpdate(c.update)
		}
	}

	w.runFaults()
	if m.bound.isExceeded {
		return // Older backups are from before a restore.
	}
	if m.hasAskedForRestore {
		reportViolation("restore", "a node asked for a restore within the bound on stale disks")
	}
	if m.drawBool(0.25) {
		m.runRandomRollback()
		m.compareVerdicts(w.submissions)
	}
	if m.genesis.GroupCount < m.getGroupCount() {
		return
	}
	if !m.drawBool(0.2) {
		switch {
		case m.getGroupCount() > 1 && m.drawBool(0.2):
			w.runRetirement()
		case m.drawBool(0.1):
			w.runFalseVotes()
		case m.drawBool(0.2):
			w.runRevocations()
			if !m.bound.isExceeded && m.drawBool(0.25) {
				w.runRestoreAndFaults()
			}
		}
		return
	}
	w.runRestoreAndFaults()
}

// runRestoreAndFaults restores a group or the mesh, and repeats the faults.
func (w *workload) runRestoreAndFaults() {
	m := w.mesh
	if m.getGroupCount() > 1 && m.drawBool(0.5) {
		m.runRestore(topology.GroupID(m.random.IntN(m.getGroupCount())))
	} else {
		m.runMeshRestore()
	}
	m.compareVerdicts(w.submissions)
	// The restore has sealed old epochs, and left backups from before it.
	m.applyUpdate(w.addCommittee().update)
	w.runFaults()
}

// runFaults sends requests under faults, then repairs the mesh and checks its verdicts.
func (w *workload) runFaults() {
	const ms = time.Millisecond
	m := w.mesh
	duration := drawElement(m.random, 50*ms, 200*ms, 200*ms, 600*ms, 600*ms, 1500*ms, 4000*ms)
	if m.hasSlowCopies {
		duration += minSlowCopyDuration
	}
	startFaults(m, duration)
	w.start(duration)
	m.runFor(duration)

	if m.drawBool(0.15) {
		m.endFaultsWithoutSite(m.random.IntN(siteCount))
	}
	m.stopFaults()
	if m.bound.isExceeded {
		m.restoreIfAsked(m.bound.unbounded)
	}
	accused := m.checker.logged.accused
	if m.bound.silent != nil {
		m.restoreIfEntryIsAmbiguous()
	}
	if m.growth.mayDecideWithThree {
		m.waitForGrowth()
	}
	m.waitUntilSettled()
	m.markIf(evidenceAfterFaults, m.checker.logged.accused != accused)
	w.finishUpdates()
	m.decideAll(w.submissions...)
	m.waitUntilSettled()
	m.compareVerdicts(w.submissions)
	if silent := m.bound.silent; silent != nil { // Its fault counts until it has recovered.
		silent.restartProcess()
		m.waitUntilSettled()
	}
}

func (m *mesh) waitUntilSettled() { m.runUntil(m.checker.checkSettled) }

// finishUpdates applies the updates that the faults interrupted.
func (w *workload) finishUpdates() {
	for _, c := range w.committees {
		w.applyUpdate(c.update)
	}
	for _, update := range slices.Clone(w.checker.unstored) {
		w.applyUpdate(update)
	}
}

// compareVerdicts asks a settled mesh twice for each certificate.
func (m *mesh) compareVerdicts(submissions []submission) {
	accused, orphanedProofCount := m.checker.logged.accused, m.network.orphanedProofCount
	calls := m.decideAll(slices.Concat(submissions, submissions)...)
	if m.network.orphanedProofCount != orphanedProofCount && m.checker.logged.accused != accused {
		// A delayed packet had the only copy of a proof, so the two answers had different evidence.
		m.waitUntilSettled()
		m.compareVerdicts(submissions)
		return
	}
	for index, s := range submissions {
		first, second := calls[index], calls[index+len(submissions)]
		if first.result.Verdict != second.result.Verdict || !slices.Equal(first.result.Signers, second.result.Signers) {
			reportViolation("P4", "for %s, %s answered %+v and %s answered %+v", s, first.decider, first.result, second.decider, second.result)
		}
	}
}
