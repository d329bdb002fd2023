package meshdirectory

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// getAdoptedGroupPath names the empty file which records that another copy of the admin directory, possibly a thief's, has added group.
func (m *Mesh) getAdoptedGroupPath(group topology.GroupID) string {
	return filepath.Join(GetAdminDirectory(m.Directory), fmt.Sprintf("group-%d.adopted", group))
}

func (m *Mesh) countGroups(book *topology.AddressBook) topology.GroupID {
	return topology.GroupID(len(book.Nodes) / m.Genesis.Replicas)
}

// recordAdoptedGroups must precede the adoption of book.
func (m *Mesh) recordAdoptedGroups(book *topology.AddressBook) error {
	for group := m.countGroups(&m.AddressBook); group < m.countGroups(book); group++ {
		if err := atomicfile.WriteDurably(m.getAdoptedGroupPath(group), nil); err != nil {
			return err
		}
	}
	return nil
}

// ListAdoptedGroups returns the unretired groups that the admin directory has taken from the mesh's address book.
func (m *Mesh) ListAdoptedGroups() (groups []topology.GroupID) {
	for group := range m.countGroups(&m.AddressBook) {
		if atomicfile.IsPresent(m.getAdoptedGroupPath(group)) && !m.AddressBook.IsRetired(topology.Layout{Replicas: m.Genesis.Replicas}, group) {
			groups = append(groups, group)
		}
	}
	return groups
}

// ForgetAdoptedGroup makes group one of the admin directory's own.
func (m *Mesh) ForgetAdoptedGroup(group topology.GroupID) error {
	if err := os.Remove(m.getAdoptedGroupPath(group)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return atomicfile.SyncDirectory(GetAdminDirectory(m.Directory))
}
