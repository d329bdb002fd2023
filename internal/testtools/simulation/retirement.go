package simulation

import (
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

func (m *mesh) isRetired(group topology.GroupID) bool {
	return m.addressBook.IsRetired(m.layout, group)
}

// listUnretiredNodes returns the nodes that a settled mesh needs.
func (m *mesh) listUnretiredNodes() []*node {
	return slices.DeleteFunc(slices.Clone(m.nodes), func(n *node) bool { return m.isRetired(n.group) })
}

// buildPrunesOfGroups seals and prunes every epoch that has a stripe on one of groups.
func (m *mesh) buildPrunesOfGroups(groups []topology.GroupID) *registry.Update {
	var ranges []registry.Range
	for _, placement := range m.checker.log.Epochs.GetPlacements(0) {
		if slices.ContainsFunc(groups, func(group topology.GroupID) bool { return slices.Contains(placement.Stripes, group) }) {
			ranges = append(ranges, registry.Range{Committee: placement.Committee, Epoch: placement.Epoch, ThroughRound: registry.AllRounds})
		}
	}
	return &registry.Update{Seals: ranges, Prunes: ranges}
}

func (m *mesh) emptyGroups(groups ...topology.GroupID) {
	m.applyUpdate(&registry.Update{Drains: groups})
	m.applyUpdate(m.buildPrunesOfGroups(groups))
}

// retireGroups is `topology retire`. It returns the address book to publish.
func (m *mesh) retireGroups(groups ...topology.GroupID) authority.Signed {
	m.logf("groups %v are retired", groups)
	m.addressBook.Version++
	m.addressBook.Retire(m.layout, groups)
	return m.signAddressBook()
}

// runRetirement removes some groups of a settled mesh. Their machines go on running, are
// off, or boot from old disks. The mesh then faces faults without them. Only one node is told.
func (w *workload) runRetirement() {
	m := w.mesh
	groups := []topology.GroupID{1 + topology.GroupID(m.random.IntN(m.getGroupCount()-1))}
	if other := 1 + topology.GroupID(m.random.IntN(m.getGroupCount()-1)); other != groups[0] {
		groups = append(groups, other)
	}
	placed := m.acceptInNewEpoch(groups[0])
	m.emptyGroups(groups...)
	m.waitUntilSettled()
	signed := m.retireGroups(groups...)
	remaining := m.listUnretiredNodes()
	drawElement(m.random, remaining...).findVoter().installAddressBook(signed)
	m.runFor(witnessDelay)

	if m.drawBool(0.5) {
		m.bootRetiredNodes(groups)
	} else {
		m.applyUpdate(w.addCommittee().update)
		m.schedule(m.drawDuration(witnessDelay), func() { m.bootRetiredNodes(groups) })
	}
	w.runFaults()
	if result := m.decideAll(placed)[0].result; result.Reason != certificate.ReasonSealed || !result.HistoryIncomplete {
		reportViolation("retirement", "a key of a retired group got %+v, expected a sealed key with an incomplete history", result)
	}
	m.mark(retiredGroup)
	m.markIf(shrunkToOneGroup, len(remaining) == m.layout.Replicas)
}

// bootRetiredNodes starts the owners of groups from old disks, with their old address
// books.
func (m *mesh) bootRetiredNodes(groups []topology.GroupID) {
	for _, group := range groups {
		for _, n := range m.getOwners(group) {
			n.replaceDisk(n.drawBackup())
			m.schedule(m.drawDuration(witnessDelay/10), n.start)
		}
	}
}
