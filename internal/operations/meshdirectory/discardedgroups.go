package meshdirectory

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// getDiscardedGroupPath names the empty file which records that a rotation has yet to retire group.
func (m *Mesh) getDiscardedGroupPath(group topology.GroupID) string {
	return filepath.Join(GetAdminDirectory(m.Directory), fmt.Sprintf("group-%d.discarded", group))
}

// recordDiscardedGroups must precede the address book that makes groups the admin directory's own.
func (m *Mesh) recordDiscardedGroups(groups []topology.GroupID) error {
	for _, group := range groups {
		if err := atomicfile.WriteDurably(m.getDiscardedGroupPath(group), nil); err != nil {
			return err
		}
	}
	return nil
}

// ListDiscardedGroups returns the recorded groups that the address book has.
func (m *Mesh) ListDiscardedGroups() (groups []topology.GroupID) {
	for group := range topology.GroupID(len(m.AddressBook.Nodes) / m.Genesis.Replicas) {
		if atomicfile.IsPresent(m.getDiscardedGroupPath(group)) {
			groups = append(groups, group)
		}
	}
	return groups
}

// ForgetDiscardedGroups follows a complete rotation.
func (m *Mesh) ForgetDiscardedGroups() error {
	for _, group := range m.ListDiscardedGroups() {
		if err := os.Remove(m.getDiscardedGroupPath(group)); err != nil {
			return err
		}
	}
	return atomicfile.SyncDirectory(GetAdminDirectory(m.Directory))
}
