package simulation

import (
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// checkRestoreStatus requires a cause for each request for a restore, because a restore is permanent.
// A recovering process knows its peers from replies of any age, so every disk that was stale since its start counts.
func (p *process) checkRestoreStatus() {
	if p.verifier.Replica.IsComplete() || p.verifier.Err() != nil {
		return
	}
	for slot, owner := range p.mesh.getOwners(p.node.group) {
		if owner.isStale() {
			p.everStaleOwners |= bitset.Only(slot)
		}
	}
	staleCount := p.everStaleOwners.Count()
	if staleCount >= p.mesh.layout.Majority() {
		return
	}
	status := p.verifier.Replica.GetStatus()
	// A restore that had ended before p started excuses nothing, even if p's own log still lacks it.
	hasUnfinishedOrder := status.RestoreID > max(p.initialRestoreID, p.verifier.GetRegistry().GetRestoreID(p.node.group))
	if status.NeedsRestore && !hasUnfinishedOrder {
		reportViolation("restore", "%s asks for a restore with %d stale disks, expected at least %d", p, staleCount, p.mesh.layout.Majority())
	}
}

func (k *checker) getStoredRestoreID(group topology.GroupID) (id uint64) {
	for _, update := range k.stored.updates {
		for _, restore := range update.Restores {
			if restore.Group == group {
				id = max(id, restore.ID)
			}
		}
	}
	return id
}
