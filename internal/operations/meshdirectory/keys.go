package meshdirectory

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// RevokeNode writes an address book that revokes every key of node id.
func (m *Mesh) RevokeNode(id topology.NodeID) error {
	return m.changeAddressBook(func() error {
		m.revokeKeys(id, m.chooseKeyGeneration(id)).AwaitsReplacement = true
		return nil
	})
}

// revokeKeys revokes the keys of node id below generation in the address book that is being changed.
func (m *Mesh) revokeKeys(id topology.NodeID, generation topology.KeyGeneration) *topology.KeyState {
	keys := &m.AddressBook.Nodes[id].Keys
	*keys = topology.KeyState{MinGeneration: generation, MayStillRun: true}
	return keys
}

// chooseKeyGeneration exceeds the known keys of node id, those of interrupted commands and, by the clock, those from other copies of the admin directory.
func (m *Mesh) chooseKeyGeneration(id topology.NodeID) topology.KeyGeneration {
	known := max(m.AddressBook.GetKeys(id).MinGeneration, m.ReportedGenerations[id]) + topology.KeyGeneration(m.interruptedVersionCount)
	return max(known+1, topology.KeyGeneration(m.AddressBook.Version), WaitForNextClockGeneration())
}

// WaitForNextClockGeneration returns a generation above those that earlier commands have taken from the clock.
func WaitForNextClockGeneration() topology.KeyGeneration {
	now := time.Now()
	time.Sleep(now.Truncate(topology.KeyGenerationInterval).Add(topology.KeyGenerationInterval).Sub(now))
	return topology.GetClockGeneration(time.Now())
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
// A book that may be a backup's also keeps the revocations in the mesh's client directory.
func (m *Mesh) writeRevokedNodes(clientDirectory string) error {
	path := filepath.Join(clientDirectory, credentials.RevokedNodesFile)
	var known map[string]topology.KeyGeneration
	var readErr error
	if !m.IsAddressBookCurrent {
		known, readErr = credentials.ReadRevokedNodes(GetClientDirectory(m.Directory))
	}
	content, err := credentials.FormatRevokedNodes(m.AddressBook.Nodes, known)
	err = errors.Join(readErr, err)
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
