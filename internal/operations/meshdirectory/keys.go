package meshdirectory

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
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
	known := max(m.AddressBook.GetKeys(id).MinGeneration, m.ReportedGenerations[id], m.readPendingGeneration(id)) + topology.KeyGeneration(m.interruptedVersionCount)
	return max(known+1, topology.KeyGeneration(m.AddressBook.Version), WaitForNextClockGeneration())
}

// getPendingGenerationPath names the file that holds a replacement's key generation until the address book has it.
func (m *Mesh) getPendingGenerationPath(id topology.NodeID) string {
	return filepath.Join(GetAdminDirectory(m.Directory), id.String()+"-key-generation.pending")
}

// readPendingGeneration returns the key generation of an interrupted replacement of node id, or 0.
func (m *Mesh) readPendingGeneration(id topology.NodeID) topology.KeyGeneration {
	content, _ := os.ReadFile(m.getPendingGenerationPath(id))
	generation, err := strconv.ParseUint(string(content), 10, 32)
	if err != nil {
		return 0
	}
	return topology.KeyGeneration(generation)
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
	if !m.IsAddressBookCurrent {
		// Damaged content has no revocations to keep, and must not block a new one.
		var err error
		if known, err = credentials.ReadRevokedNodes(GetClientDirectory(m.Directory)); errors.As(err, new(*fs.PathError)) {
			return err
		}
	}
	content, err := credentials.FormatRevokedNodes(m.AddressBook.Nodes, known)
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
