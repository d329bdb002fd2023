package simulation

import (
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// SaveEntry implements host.Archive.
func (p *process) SaveEntry(entry *registry.Entry) error {
	m := p.mesh
	if m.archivingSlots == nil {
		m.archivingSlots = make(map[string]quorum.Slots)
	}
	m.archivingSlots[string(codec.Append(nil, entry))] |= bitset.Only(m.layout.Slot(p.node.id))
	return nil
}

// checkArchived requires that a majority has archived a chosen entry's updates and proofs.
func (m *mesh) checkArchived(encoded []byte) {
	var entry registry.Entry
	if codec.Decode(encoded, &entry) != nil || len(entry.Updates)+len(entry.Evidence) == 0 {
		return
	}
	if count := m.archivingSlots[string(encoded)].Count(); count < m.getMinQuorum() {
		reportViolation("durability", "%d owners have archived a chosen registry entry, expected %d", count, m.getMinQuorum())
	}
}
