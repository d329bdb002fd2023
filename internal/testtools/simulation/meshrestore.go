package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// skippedEpochIDCount exceeds the number of epochs that a simulated rollback erases.
const skippedEpochIDCount = 1000

// restoreHistory is what the restores of one run have left.
type restoreHistory struct {
	lastID, lastEpoch uint64
	// abandonedLog is the registry log before the rollback of the whole mesh, or nil.
	// Its first sharedSize entries survived.
	abandonedLog *registry.State
	sharedSize   uint64
	// abandonedDisks has each node's disk before that rollback, once the restore has ended.
	abandonedDisks []image
	// ordered has the process that the latest restore order named, for each disk.
	ordered map[*disk]*process
	// isForkExpected turns the comparison of the nodes' logs off.
	isForkExpected bool
	// combinesFaults adds damaged disks and stray copies to each rollback.
	combinesFaults bool
	// isRolledBack lasts from a rollback of the whole mesh to its restore.
	isRolledBack bool
	// hasLostGroups lasts from a reinstallation to its restore. A majority may then be active without the registry log, and so without its records.
	hasLostGroups bool
}

func (h *restoreHistory) chooseID() uint64 {
	h.lastID += registry.MinRestoreIDStep
	h.ordered = make(map[*disk]*process)
	return h.lastID
}

// runMeshRestore backs up a settled mesh, lets it go on with restarts and perhaps
// a new epoch, rolls every node back, and runs `restore --all` under faults.
func (m *mesh) runMeshRestore() {
	backup := m.backUpMesh()
	backup.keepsAnchors = m.drawBool(0.5)
	if m.getGroupCount() == 1 && m.layout.Replicas > 1 && m.drawBool(0.5) {
		backup.damagedSurvivor = drawElement(m.random, m.nodes...)
	}
	for range m.random.IntN(4) {
		m.restartSequentially(m.getOwners(m.drawGroup())...)
	}
	if m.drawBool(0.7) {
		m.acceptInNewEpoch(m.drawGroup())
	}
	if backup.damagedSurvivor == nil {
		for group := range topology.GroupID(m.getGroupCount()) {
			m.damageBackups(backup.disks[int(group)*m.layout.Replicas:][:m.layout.Replicas])
		}
	}
	abandoned := m.rollBackMesh(backup, m.nodes...)
	m.startRestoreStrays(m.nodes, abandoned)
	update := m.orderRestores(m.getGroupCount())
	if duration := drawElement(m.random, 0, 200*time.Millisecond); duration > 0 {
		update.Rollback.NextEpochID = m.checker.log.EpochCount() + skippedEpochIDCount
		startFaults(m, duration)
		m.schedule(m.drawDuration(duration), func() { (&workload{mesh: m}).sendUpdate(update) })
		m.runFor(duration)
		m.stopFaults()
		m.runUntil(m.checkCopiesRecovered)
	}
	m.applyUpdate(update)
	m.waitUntilSettled()
	m.restores.isRolledBack = false
	// This epoch gets the ID of the abandoned one, unless the restore has skipped it.
	m.acceptInNewEpoch(m.drawGroup())
	m.runFor(witnessDelay)
	m.restores.abandonedDisks = abandoned
	m.mark(restoredMesh)
}

func (m *mesh) drawGroup() topology.GroupID {
	return topology.GroupID(m.random.IntN(m.getGroupCount()))
}

func (m *mesh) restartSequentially(nodes ...*node) {
	for _, n := range nodes {
		n.restartProcess()
		m.waitForRecovery(n)
	}
}

// checkCopiesRecovered is the part of checkSettled that holds before a restore's seals.
func (m *mesh) checkCopiesRecovered() error {
	for _, n := range m.nodes {
		if voter := n.findVoter(); len(n.disks) > 1 || voter == nil || voter.failingOffloadCount > 0 || voter.isPaused && voter.isPauseLong {
			return fmt.Errorf("%s has not recovered", n.id)
		}
	}
	return m.checkCopiesSettled()
}

// orderRestores lets the first groupCount groups recover unless they are retired, and returns their seals.
func (m *mesh) orderRestores(groupCount int) *registry.Update {
	update, id := new(registry.Update), m.restores.chooseID()
	for group := range topology.GroupID(groupCount) {
		restore := (registry.Restore{ID: id, Group: group})
		if !m.isRetired(group) {
			update.Restores = append(update.Restores, restore)
			m.orderRestore(restore)
		}
	}
	return update
}

// meshBackup is the state of a settled mesh, with each slice indexed by node.
type meshBackup struct {
	disks []image
	// olderImages has the images that the faults may still use after a rollback.
	olderImages [][]image
	checker     *checker
	// keepsAnchors makes a rollback replace only the data directories.
	keepsAnchors bool
	// isSilent makes it replace the anchors too, although the declarations or the operator say otherwise.
	isSilent bool
	// damagedSurvivor, if not nil, keeps its latest disk, without the first entry after the backup.
	damagedSurvivor *node
}

func (m *mesh) backUpMesh() meshBackup {
	m.runFor(witnessDelay)
	backup := meshBackup{disks: m.listCurrentDisks(), checker: m.checker.clone()}
	for _, n := range m.nodes {
		backup.olderImages = append(backup.olderImages, slices.Clip(n.backups))
	}
	return backup
}

// rollBackMesh starts nodes from backup, and returns every node's disk before
// that. The checker forgets the same time.
func (m *mesh) rollBackMesh(backup meshBackup, nodes ...*node) (abandoned []image) {
	m.runFor(witnessDelay)
	abandoned = m.listCurrentDisks()
	m.restores.abandonedLog, m.restores.sharedSize = m.checker.log, backup.checker.log.Size()
	for index := range abandoned {
		abandoned[index].isAbandoned = m.hasAbandonedEntries(&abandoned[index])
	}
	if n := backup.damagedSurvivor; n != nil {
		backup.disks[n.getIndex()] = abandoned[n.getIndex()].loseEntry(m.restores.sharedSize)
	}
	replace := (*node).replaceDisk
	if backup.keepsAnchors {
		replace = (*node).replaceData
	} else if backup.isSilent {
		replace = (*node).revertMachine
	}
	for _, n := range nodes {
		replace(n, backup.disks[n.getIndex()])
		n.backups = backup.olderImages[n.getIndex()]
	}
	m.runFor(witnessDelay) // no connection outlives its machine's rollback
	*m.checker, m.restores.isRolledBack = *backup.checker, true
	for _, n := range nodes {
		n.start()
	}
	m.runFor(witnessDelay)
	return abandoned
}

func (m *mesh) listCurrentDisks() []image {
	images := make([]image, len(m.nodes))
	for index, n := range m.nodes {
		if !m.isRetired(n.group) {
			images[index] = n.current.image
		}
	}
	return images
}

// clone returns a checker that later entries and new keys do not change.
func (k *checker) clone() *checker {
	copied := *k
	copied.log = k.mesh.cloneLog(k.log)
	copied.unstored = slices.Clone(k.unstored)
	return &copied
}

// hasAbandonedLog reports whether p has an entry that the restore abandoned. Such
// a process may be active only if it has joined a pending restore.
func (m *mesh) hasAbandonedLog(p *process) bool {
	log, size, local := m.restores.abandonedLog, m.restores.sharedSize+1, p.verifier.Registry
	if log == nil || min(log.Size(), local.Size()) < size || local.CheckpointAt(size) != log.CheckpointAt(size) {
		return false
	}
	if p.verifier.Active && !p.isAwaitingSeals() {
		reportViolation("log agreement", "%s is active with an abandoned registry log", p)
	}
	return true
}

func (m *mesh) hasAbandonedEntries(content *image) bool {
	log, index := m.restores.abandonedLog, m.restores.sharedSize
	return log != nil && log.Size() > index && hasEntryAt(log, index, content.findEntry(index))
}

// checkObsoleteDisk requires a reason for which p sets its disk aside.
func (m *mesh) checkObsoleteDisk(p *process) {
	hasOnlyRecords := p.disk.hasOrphans(p.verifier.Registry) && strings.Contains(p.verifier.Err().Error(), "salvaged records")
	m.markIf(obsoleteRecords, hasOnlyRecords)
	// A stale disk may be the only one whose log has a chosen entry that the acceptors still hold.
	isUnchecked := p.activationEnd == 0 && strings.Contains(p.verifier.Err().Error(), "no intact peer") &&
		p.node.isStale() && p.hasLongerLogThanIntactOwners()
	if !hasOnlyRecords && !isUnchecked && (m.restores.lastID == 0 || !m.hasAbandonedLog(p) || p.activationEnd != 0 && !p.isAwaitingSeals()) {
		reportViolation("restore", "%s set a good disk aside: %v", p, p.verifier.Err())
	}
	m.mark(obsoleteDisk)
}

func (p *process) hasLongerLogThanIntactOwners() bool {
	return p.mesh.countOwners(p.node.group, func(owner *node) bool {
		return !owner.isStale() && owner.current.findEntry(p.verifier.Registry.Size()-1) != nil
	}) == 0
}

func (g *faultGenerator) startAbandonedBackup(p *process) {
	content := g.restores.abandonedDisks[p.node.getIndex()]
	if g.drawBool(0.5) {
		content = g.drawSalvage(content)
	}
	g.replaceDisk(p.node, content, abandonedBackup)
}

// isAwaitingSeals reports whether p waits for the seals of a restore whose order does not cover its log.
// An owner of the registry group takes unconfirmed entries in any recovery after the ordered one.
func (p *process) isAwaitingSeals() bool {
	v, ordered := p.verifier, p.mesh.restores.ordered[p.disk]
	isCovered := ordered != nil && (v.Group != topology.RegistryGroup || ordered == p)
	return !isCovered && *v.RestoreID > v.Registry.Groups.GetRestoreID(v.Group)
}

// hasOrphans reports whether an abandoned image has a record without the entry of log that assigns its epoch ID.
func (i image) hasOrphans(log *registry.State) bool {
	if !i.isAbandoned {
		return false
	}
	for _, stored := range i.records {
		switch id := stored.Key.Space; {
		case id >= host.FirstMetadataSpace:
		case id >= log.EpochCount():
			return true
		default:
			if index := log.FindRegistration(id); !hasEntryAt(log, index, i.findEntry(index)) {
				return true
			}
		}
	}
	return false
}

// setStoreAside does what the event loop does after an ObsoleteLogError.
func (p *process) setStoreAside() {
	obsolete, _ := errors.AsType[*registrylog.ObsoleteLogError](p.verifier.Err())
	p.disk.image, p.disk.inheritedProofs = emptyImage, append(p.disk.inheritedProofs, obsolete.Proofs...)
	p.disk.requiredRestoreID = obsolete.RestoreID
	if p.node.current == p.disk {
		p.node.current = nil
	}
}

// loseEntry returns the image after a salvage that has lost the registry entry at index.
func (i image) loseEntry(index uint64) image {
	i.origin, i.damage = storage.OriginSalvaged, nil
	return i.removeRecords(func(key storage.Key) bool {
		return key == storage.Key{Space: host.SpaceRegistryLog, Round: index} || key.Space == host.SpaceAcceptor
	})
}
