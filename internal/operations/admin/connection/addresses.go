package connection

import (
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// GetLayout returns how the nodes form groups.
func (c *Connection) GetLayout() topology.Layout { return c.layout }

// GetAddress returns the address of an existing node.
func (c *Connection) GetAddress(id topology.NodeID) topology.Address { return c.addresses[id] }

// SetAddresses adopts the nodes of a new address book.
func (c *Connection) SetAddresses(addresses []topology.Address) { c.addresses = addresses }

// ListGroups omits the retired groups.
func (c *Connection) ListGroups() []topology.GroupID {
	var groups []topology.GroupID
	for group := range topology.GroupID(c.GetGroupCount()) {
		if !c.IsRetired(group) {
			groups = append(groups, group)
		}
	}
	return groups
}

func listNodeRange(first topology.NodeID, count int) []topology.NodeID {
	ids := make([]topology.NodeID, count)
	for offset := range ids {
		ids[offset] = first + topology.NodeID(offset)
	}
	return ids
}

// ListNodes omits the nodes of retired groups.
func (c *Connection) ListNodes() []topology.NodeID {
	return slices.DeleteFunc(listNodeRange(0, len(c.addresses)), func(id topology.NodeID) bool { return c.addresses[id].IsRetired() })
}

// ListOwners returns the nodes of group, by slot.
func (c *Connection) ListOwners(group topology.GroupID) []topology.NodeID {
	return listNodeRange(c.layout.Owner(group, 0), c.layout.Replicas)
}

// ParseNodeID parses the ID of a node of this mesh.
func (c *Connection) ParseNodeID(text string) (topology.NodeID, error) {
	id, err := topology.ParseNodeID(text)
	if err == nil && int(id) >= len(c.addresses) {
		return 0, fmt.Errorf("%s does not exist, expected node-0 to node-%d", id, len(c.addresses)-1)
	}
	if err == nil && c.addresses[id].IsRetired() {
		return 0, fmt.Errorf("%s is in group %d, which is retired", id, c.layout.Group(id))
	}
	return id, err
}

// IsRetired reports whether an existing group is retired.
func (c *Connection) IsRetired(group topology.GroupID) bool {
	return c.addresses[c.layout.Owner(group, 0)].IsRetired()
}

// GetGroupCount includes the retired groups, whose IDs are never reused.
func (c *Connection) GetGroupCount() int { return len(c.addresses) / c.layout.Replicas }

// CheckGroupExists also passes for a retired group.
func (c *Connection) CheckGroupExists(group topology.GroupID) error {
	if int(group) >= c.GetGroupCount() {
		return fmt.Errorf("group %d does not exist, expected 0 to %d", group, c.GetGroupCount()-1)
	}
	return nil
}
