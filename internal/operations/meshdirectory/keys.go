package meshdirectory

import (
	"cmp"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// RevokeNode writes an address book that revokes every key of node id.
// It skips the nodes' directories: after an interruption, a restart would publish the book with a removal time that precedes real votes.
func (m *Mesh) RevokeNode(id topology.NodeID) error {
	return m.changeAddressBook(func(c *bookChange) error {
		c.skipsNodeDirectories = true
		c.revokeKeys(id, c.chooseKeyGeneration(id)).AwaitsReplacement = true
		return nil
	})
}

// DeleteRemovalTime deletes the time of the last removal of node id, which no node has received, so that the key has stayed in use.
// A checker also reads a time from the key generation, so the caller must then give the node a new one.
func (m *Mesh) DeleteRemovalTime(id topology.NodeID) error {
	name, generation := id.String(), m.AddressBook.GetKeys(id).MinGeneration
	for _, directory := range m.listRevocationDirectories() {
		file, _, _ := credentials.FindRevokedNodesFile(directory) // The next change replaces a damaged file.
		if _, isRecorded := file.RemovalTimes[name][generation]; !isRecorded {
			continue
		}
		if leadMs, isMeasured := file.ClockLeadsMs[name][generation]; isMeasured { // The command no longer accepts this node's status.
			m.Reports.NodeClocks[id] = credentials.NodeClock{Lead: time.Duration(leadMs) * time.Millisecond}
		}
		delete(file.RemovalTimes[name], generation)
		delete(file.ClockLeadsMs[name], generation)
		if err := cmp.Or(writeRevocationFile(directory, &file), atomicfile.SyncDirectory(directory)); err != nil {
			return err
		}
	}
	return nil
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
