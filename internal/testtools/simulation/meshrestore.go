package simulation

import (
	"bytes"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
)

// restoreHistory is what the restores of one run have left.
type restoreHistory struct {
	lastID, lastEpoch uint64
	// abandonedLog is the registry log before the rollback of the whole mesh, or nil.
	// Its first sharedSize entries survived.
	abandonedLog *registry.State
	sharedSize   uint64
	// abandonedDisks has each node's disk before that rollback.
	abandonedDisks []image
}

func (h *restoreHistory) chooseID() uint64 {
	h.lastID += registry.MinRestoreIDStep
	return h.lastID
}

// runMeshRestore is `restore --all` after rollBackMesh.
func (m *mesh) runMeshRestore() {
	m.rollBackMesh()
	update, id := new(registry.Update), m.restores.chooseID()
	for group := range topology.GroupID(m.getGroupCount()) {
		update.Restores = append(update.Restores, registry.Restore{ID: id, Group: group})
		m.orderRestore(update.Restores[group])
	}
	m.applyUpdate(update)
	m.waitUntilSettled()
	// This epoch gets the ID of the abandoned one.
	m.acceptInNewEpoch(topology.GroupID(m.random.IntN(m.getGroupCount())))
	m.runFor(witnessDelay)
	m.mark(restoredMesh)
}

// rollBackMesh backs up a settled mesh, lets it go on with restarts and perhaps a
// new epoch, and starts every node from the backup. The checker forgets the same.
func (m *mesh) rollBackMesh() {
	m.runFor(witnessDelay)
	backups, earlier := m.listCurrentDisks(), m.checker.clone()
	for range m.random.IntN(4) {
		for _, n := range m.getOwners(drawElement(m.random, m.nodes...).group) {
			n.restartProcess()
			m.waitForRecovery(n)
		}
	}
	if m.drawBool(0.7) {
		m.acceptInNewEpoch(topology.GroupID(m.random.IntN(m.getGroupCount())))
	}
	m.runFor(witnessDelay)
	m.restores.abandonedDisks = m.listCurrentDisks()
	for index, n := range m.nodes {
		n.replaceDisk(backups[index])
	}
	m.runFor(witnessDelay) // no connection outlives its machine's rollback
	m.restores.abandonedLog, m.restores.sharedSize = m.checker.log, earlier.log.Size()
	*m.checker = *earlier
	for _, n := range m.nodes {
		n.start()
	}
	m.runFor(witnessDelay)
}

func (m *mesh) listCurrentDisks() []image {
	images := make([]image, len(m.nodes))
	for index, n := range m.nodes {
		images[index] = n.current.image
	}
	return images
}

// clone returns a checker that later entries and new keys do not change.
func (k *checker) clone() *checker {
	copied := *k
	copied.log = registry.NewState(k.mesh.genesis)
	for index := range k.log.Size() {
		if err := copied.log.Append(k.log.GetEntry(index)); err != nil {
			reportViolation("log agreement", "%v", err)
		}
	}
	copied.unstored = slices.Clone(k.unstored)
	return &copied
}

// hasAbandonedLog reports whether p has an entry that the restore abandoned. Such
// a process must not be active.
func (m *mesh) hasAbandonedLog(p *process) bool {
	log, size, local := m.restores.abandonedLog, m.restores.sharedSize+1, p.verifier.Registry
	if log == nil || min(log.Size(), local.Size()) < size || local.CheckpointAt(size) != log.CheckpointAt(size) {
		return false
	}
	if p.verifier.Active {
		reportViolation("log agreement", "%s is active with an abandoned registry log", p)
	}
	return true
}

func (m *mesh) hasAbandonedEntries(content *image) bool {
	log, index := m.restores.abandonedLog, m.restores.sharedSize
	if log == nil || log.Size() == index {
		return false
	}
	entry := log.GetEntry(index)
	return slices.ContainsFunc(content.records, func(r logRecord) bool {
		return r.Key.Space == host.SpaceRegistryLog && bytes.HasSuffix(r.value, entry)
	})
}

// checkObsoleteDisk requires a reason for which p sets its disk aside.
func (m *mesh) checkObsoleteDisk(p *process) {
	if !m.hasAbandonedLog(p) || p.activationEnd != 0 {
		reportViolation("restore", "%s set a good disk aside: %v", p, p.verifier.Err())
	}
	m.mark(obsoleteDisk)
}

func (g *faultGenerator) startAbandonedBackup(p *process) {
	g.replaceDisk(p.node, g.restores.abandonedDisks[p.node.id], abandonedBackup)
}
