package meshdirectory

import (
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// RevokeNode writes an address book that revokes every key of node id.
func (m *Mesh) RevokeNode(id topology.NodeID) error {
	return m.changeAddressBook(func() error {
		m.revokeKeys(id).AwaitsReplacement = true
		return nil
	})
}

// revokeKeys revokes all keys that were issued to node id before the address
// book that is being changed.
func (m *Mesh) revokeKeys(id topology.NodeID) *topology.KeyState {
	keys := &m.AddressBook.Nodes[id].Keys
	*keys = topology.KeyState{MinGeneration: topology.KeyGeneration(m.AddressBook.Version), MayStillRun: true}
	return keys
}

// ConfirmStopped writes an address book which records that no machine runs with
// a revoked key of the nodes ids.
func (m *Mesh) ConfirmStopped(ids []topology.NodeID) error {
	return m.changeAddressBook(func() error {
		for _, id := range ids {
			m.AddressBook.Nodes[id].Keys.MayStillRun = false
		}
		return nil
	})
}
