package meshdirectory

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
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

// writeRevokedNodes removes the file if the address book revokes no key, as after a reinstatement.
func (m *Mesh) writeRevokedNodes(clientDirectory string) error {
	path := filepath.Join(clientDirectory, credentials.RevokedNodesFile)
	content, err := credentials.FormatRevokedNodes(m.AddressBook.Nodes)
	if err != nil {
		return err
	}
	if content != nil {
		return atomicfile.Write(path, content, 0o600)
	}
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
