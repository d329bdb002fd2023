package simulation

import (
	"io"
	"math/rand/v2"

	"github.com/wilhaven/qcmesh/internal/protocol/host"
)

// RunRestoreSchedule is RunSchedule with a restore whose backups are damaged, and during which stray copies run.
func RunRestoreSchedule(seed uint64, replicas int, trace io.Writer) Outcome {
	random := rand.New(rand.NewPCG(seed, ^seed))
	m := newMesh(drawMeshConfig(random, replicas), random, trace)
	m.restores.combinesFaults = true
	err := catchViolation(func() {
		w := &workload{mesh: m}
		m.addServices()
		m.waitUntilSettled()
		m.applyUpdate(w.addCommittee().update)
		w.runFaults()
		if !m.bound.isExceeded {
			w.runRestoreAndFaults()
		}
	})
	return Outcome{Err: err, Coverage: m.coverage, EventCount: m.eventCount}
}

// damageBackups damages some of one group's backups. Fewer than a majority lose registry
// entries, because the simulator has no administrator's journal to replay.
func (m *mesh) damageBackups(backups []image) {
	if !m.restores.combinesFaults {
		return
	}
	for count, index := range m.random.Perm(len(backups)) {
		switch content := &backups[index]; {
		case content.end == 0 || m.drawBool(0.4):
		case count < m.layout.Majority()-1:
			*content = drawElement(m.random, m.drawSalvage, m.drawDamage)(*content)
		default:
			*content = content.damageRecords(func(next *logRecord) bool { return next.Key.Space < host.FirstMetadataSpace && m.drawBool(0.3) })
		}
	}
}

// startRestoreStrays runs stray copies of some of nodes for a while, on the disks that a rollback has replaced.
// latest is indexed by node.
func (m *mesh) startRestoreStrays(nodes []*node, latest []image) {
	if !m.restores.combinesFaults {
		return
	}
	rate := drawElement(m.random, 0, 0.3, 1)
	for _, n := range nodes {
		if m.drawBool(rate) {
			stray := n.startStray(latest[n.getIndex()])
			stray.schedule(m.drawDuration(4*witnessDelay), stray.crash)
		}
	}
}
