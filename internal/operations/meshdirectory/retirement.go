package meshdirectory

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
)

// RetireGroups writes an address book in which groups are retired.
func (m *Mesh) RetireGroups(groups []topology.GroupID) error {
	return m.changeAddressBook(func(c *bookChange) error {
		c.book.Retire(m.GetLayout(), groups)
		return nil
	})
}

// omitRetired returns a copy of addresses without those of retired groups.
func omitRetired(addresses []topology.Address) []topology.Address {
	return slices.DeleteFunc(slices.Clone(addresses), topology.Address.IsRetired)
}

// isRetiredLocally reports whether the address book in the directory of node id retires it.
// A directory that does not load counts as not retired, so that its node reports the cause.
func isRetiredLocally(meshDirectory string, id topology.NodeID) bool {
	var settings config.NodeSettings
	var book topology.AddressBook
	directory := config.GetNodeDirectory(meshDirectory, id)
	if config.ReadSettings(directory, &settings) != nil {
		return false
	}
	_, err := config.ReadAddressBook(directory, settings.GetGenesis().Anchor, &book)
	return err == nil && book.GetKeys(id).MinGeneration.IsRetired()
}
