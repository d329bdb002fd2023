// Package keys issues and revokes identities, and rotates the CA and the authority key.
package keys

import "github.com/wilhaven/qcmesh/internal/operations/membership"

// Manager changes the keys of a mesh. Those of nodes and of the authority are part of the address book.
type Manager struct{ *membership.Manager }

// New returns a manager that changes the address book through members.
func New(members *membership.Manager) *Manager { return &Manager{members} }
