package meshdirectory

import (
	"cmp"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
)

// ClockTolerance is how far the clock of a command may be behind the owners'.
const ClockTolerance = time.Hour

// RetireGroups writes an address book in which groups are retired. lastReleases has the times that their owners have reported.
func (m *Mesh) RetireGroups(groups []topology.GroupID, lastReleases map[topology.GroupID]time.Time) error {
	return m.changeAddressBook(func(c *bookChange) error {
		c.book.Retire(m.GetLayout(), groups)
		c.dateRetiredGroups(lastReleases)
		return nil
	})
}

// dateRetiredGroups assumes that an undated group which lastReleases lacks has just had its last release.
func (c *bookChange) dateRetiredGroups(lastReleases map[topology.GroupID]time.Time) {
	c.book.DateRetiredGroups(c.mesh.GetLayout(), func(group topology.GroupID) time.Time {
		return cmp.Or(lastReleases[group], time.Now().Add(ClockTolerance))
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
