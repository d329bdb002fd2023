package host

import (
	"fmt"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
)

// Membership is a read-only view of the node's status in its group, which recovery owns.
type Membership interface {
	IsRecovering() bool
	GetVector() quorum.Vector
	GetRestoreID() uint64
}

// BindMembership must be called once, before the node handles an event.
func (h *Host) BindMembership(membership Membership) {
	if h.membership != nil {
		panic(fmt.Sprintf("the host of %s already has a membership", h.config.ID))
	}
	h.membership = membership
}

// IsActive reports whether the node counts in majorities. Its recovery may still be
// copying records, and Replica.IsServingKey excludes their keys.
func (h *Host) IsActive() bool {
	return h.err == nil && !h.isStopping && h.membership != nil && !h.membership.IsRecovering()
}

// GetVector returns the incarnations that this node has fenced.
func (h *Host) GetVector() quorum.Vector { return h.membership.GetVector() }

// GetRestoreID returns the ID of the group's latest restore order.
func (h *Host) GetRestoreID() uint64 { return h.membership.GetRestoreID() }
