package registry

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// FirstStartID is the random name of the first start from which a group's disks descend. The log binds a group to one
// before it places an open epoch there, so a group that has lost all its disks and started again cannot pass for the earlier one.
type FirstStartID uint64

// ReservedFirstStartID is that of restored disks and of those of earlier releases. No first start chooses it.
const ReservedFirstStartID FirstStartID = 0

// Code implements codec.Value.
func (id *FirstStartID) Code(c *codec.Coder) { codec.Uint64(c, id) }

// Binding binds Group to ID, unless the group is bound already.
type Binding struct {
	Group topology.GroupID
	ID    FirstStartID
}

// Code implements codec.Value.
func (b *Binding) Code(c *codec.Coder) {
	codec.Uint(c, &b.Group)
	b.ID.Code(c)
}

// FindFirstStartID returns the ID to which the group is bound. The disks of an unbound group have nothing to lose.
func (t *GroupTable) FindFirstStartID(id topology.GroupID) (firstStartID FirstStartID, isBound bool) {
	found := t.getGroup(id)
	return found.firstStartID, found.isBound
}

// ListUnbound returns the groups that an entry with update must bind, because it may place an open epoch on them.
func (t *GroupTable) ListUnbound(update *Update) (unbound []topology.GroupID) {
	if !update.HasOpenEpoch() {
		return nil
	}
	for id := range topology.GroupID(max(len(t.groups), min(update.GroupCount, MaxGroupCount))) {
		if candidate := t.getGroup(id); !candidate.isBound && !candidate.isDrained && !slices.Contains(update.Drains, id) {
			unbound = append(unbound, id)
		}
	}
	return unbound
}

// HasOpenEpoch reports whether u has a committee epoch that is not registered as restored.
func (u *Update) HasOpenEpoch() bool {
	return slices.ContainsFunc(u.Committees, func(committee Committee) bool { return !committee.Restored })
}

// bindGroups skips the groups that are bound already, or that do not exist.
func (t *GroupTable) bindGroups(bindings []Binding) {
	for _, binding := range bindings {
		if int(binding.Group) < len(t.groups) && !t.groups[binding.Group].isBound {
			t.groups[binding.Group].firstStartID, t.groups[binding.Group].isBound = binding.ID, true
		}
	}
}
