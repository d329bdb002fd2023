package meshdirectory

import (
	"os"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// ListDiscardedGroups returns the recorded groups that the address book has.
func (m *Mesh) ListDiscardedGroups() (groups []topology.GroupID) {
	for group := range topology.GroupID(len(m.AddressBook.Nodes) / m.Genesis.Replicas) {
		if atomicfile.IsPresent(m.getPendingFiles().getDiscardedGroupPath(group)) {
			groups = append(groups, group)
		}
	}
	return groups
}

// ForgetDiscardedGroups follows a complete rotation.
func (m *Mesh) ForgetDiscardedGroups() error {
	for _, group := range m.ListDiscardedGroups() {
		if err := os.Remove(m.getPendingFiles().getDiscardedGroupPath(group)); err != nil {
			return err
		}
	}
	return atomicfile.SyncDirectory(GetAdminDirectory(m.Directory))
}
