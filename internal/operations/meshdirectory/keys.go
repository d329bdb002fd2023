package meshdirectory

import "github.com/wilhaven/qcmesh/internal/model/topology"

// RevokeNode writes an address book that revokes every key of node id.
func (m *Mesh) RevokeNode(id topology.NodeID) error {
	return m.changeAddressBook(func(c *bookChange) error {
		c.revokeKeys(id, c.chooseKeyGeneration(id)).AwaitsReplacement = true
		return nil
	})
}

// RevokeThrough writes an address book that revokes each node's keys up to and including its generation in generations.
func (m *Mesh) RevokeThrough(generations map[topology.NodeID]topology.KeyGeneration) error {
	return m.changeAddressBook(func(c *bookChange) error {
		for id, generation := range generations {
			c.revokeKeys(id, generation+1).AwaitsReplacement = true
		}
		return nil
	})
}

// AddKeyHashes writes an address book that lists the current keys of nodes.
func (m *Mesh) AddKeyHashes(hashes map[topology.NodeID]topology.KeyHash) error {
	return m.changeAddressBook(func(c *bookChange) error {
		for id, hash := range hashes {
			c.book.Find(id).Keys.Hash = hash
		}
		return nil
	})
}

// ConfirmStopped writes an address book which records that no machine runs with
// a revoked key of the nodes ids.
func (m *Mesh) ConfirmStopped(ids []topology.NodeID) error {
	return m.changeAddressBook(func(c *bookChange) error {
		for _, id := range ids {
			c.book.Find(id).Keys.MayStillRun = false
		}
		return nil
	})
}
