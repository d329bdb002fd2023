// Package witness has the progress reports by which other nodes show that a disk or a process was rolled back.
// A Reporter sends this node's, and Reports keeps those of others. A recovery asks for its group's with a Query,
// and an active node with a ResumeDetector. None of them changes the disk's trust; package recovery does that.
package witness

import (
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/membership"
)

// Groups finds the groups that have this group's reports, or that know its history.
type Groups struct {
	host    *host.Host
	members *membership.View
}

// NewGroups returns the Groups of the node of h, which follow the address book in members.
func NewGroups(h *host.Host, members *membership.View) Groups { return Groups{h, members} }

func (g Groups) getWitnessGroup() (group topology.GroupID, exists bool) {
	group = g.findNextGroup()
	if int(group) >= g.host.GetGroupCount() {
		group = 0
	}
	return group, group != g.host.Group
}

// getSpareWitnessGroup returns the group that this one witnesses, unless that is also its own witness. It gets
// one copy of each report, so that a time without witnesses is remembered too.
func (g Groups) getSpareWitnessGroup() (group topology.GroupID, exists bool) {
	h, groupCount := g.host, g.host.GetGroupCount()
	witnessGroup, _ := g.getWitnessGroup()
	for distance := 1; distance < groupCount; distance++ {
		if group = topology.GroupID((int(h.Group) + groupCount - distance) % groupCount); !g.members.GetAddressBook().IsRetired(h.Layout, group) {
			return group, group != witnessGroup
		}
	}
	return 0, false
}

func (g Groups) findNextGroup() topology.GroupID {
	return g.members.GetAddressBook().FindNextGroup(g.host.Layout, g.host.Group)
}

// listFirstStartGroups returns the other groups whose logs a first start must ask.
func (g Groups) listFirstStartGroups() []topology.GroupID {
	h, book := g.host, g.members.GetAddressBook()
	if h.Group != topology.RegistryGroup {
		witnessGroup, _ := g.getWitnessGroup()
		return []topology.GroupID{topology.RegistryGroup, witnessGroup}
	}
	// An empty log has no added group, so the registry group takes the next and the last one from the address book.
	next, last := g.findNextGroup(), topology.GroupID(book.CountGroups(h.Layout)-1)
	if next > last {
		return nil
	}
	for book.IsRetired(h.Layout, last) {
		last--
	}
	return []topology.GroupID{next, last}
}

// HasLoggedHistory reports whether this node's registry log shows that the disks of group may have had content.
func HasLoggedHistory(h *host.Host, group topology.GroupID) bool {
	_, isBound := h.Registry.Groups.FindFirstStartID(group)
	return isBound || h.Registry.Groups.GetUsage(group).EpochCount > 0
}
