// Package membership changes the address book: it adds, grows, replaces, revokes and retires nodes. Each
// change first reads a majority of the registry group, and succeeds once such a majority has stored it.
package membership

import (
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
)

// Manager changes the address book of an admin directory and of its mesh.
type Manager struct {
	*admin.Admin
	// WithoutQuorum lets a change proceed without a majority of the registry group.
	WithoutQuorum bool
	// AdoptedNodes are the nodes whose keys, addresses and retirement the admin directory may take from another copy's address book.
	AdoptedNodes []topology.NodeID
}

// New returns a manager that requires the quorum, and adopts no node.
func New(session *admin.Admin) *Manager { return &Manager{Admin: session} }

// WithAdmin returns a copy of a that acts through session.
func (a Manager) WithAdmin(session *admin.Admin) *Manager {
	a.Admin = session
	return &a
}
