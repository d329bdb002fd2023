package host

import (
	"strings"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// GetOtherOwners returns the slots of this node's peers.
func (h *Host) GetOtherOwners() quorum.Slots {
	return (bitset.Only(h.Layout.Replicas) - 1) &^ bitset.Only(h.Slot)
}

// ListOwners returns the names of the owners of group at slots, for a message.
func (h *Host) ListOwners(group topology.GroupID, slots quorum.Slots) string {
	var names []string
	for slot := range h.Layout.Replicas {
		if slots.Has(slot) {
			names = append(names, h.Layout.Owner(group, slot).String())
		}
	}
	return strings.Join(names, ", ")
}
