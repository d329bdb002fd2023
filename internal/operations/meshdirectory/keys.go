package meshdirectory

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// RevokeNode writes an address book that revokes every key of node id.
func (m *Mesh) RevokeNode(id topology.NodeID) error {
	return m.changeAddressBook(func() error {
		m.revokeKeys(id, m.chooseKeyGeneration(id)).AwaitsReplacement = true
		return nil
	})
}

// RevokeThrough writes an address book that revokes each node's keys up to and including its generation in generations.
func (m *Mesh) RevokeThrough(generations map[topology.NodeID]topology.KeyGeneration) error {
	return m.changeAddressBook(func() error {
		for id, generation := range generations {
			m.revokeKeys(id, generation+1).AwaitsReplacement = true
		}
		return nil
	})
}

// AddKeyHashes writes an address book that lists the current keys of nodes.
func (m *Mesh) AddKeyHashes(hashes map[topology.NodeID]topology.KeyHash) error {
	return m.changeAddressBook(func() error {
		for id, hash := range hashes {
			m.AddressBook.Find(id).Keys.Hash = hash
		}
		return nil
	})
}

// revokeKeys revokes the keys of node id below generation in the address book that is being changed.
func (m *Mesh) revokeKeys(id topology.NodeID, generation topology.KeyGeneration) *topology.KeyState {
	keys := &m.AddressBook.Find(id).Keys
	*keys = topology.KeyState{MinGeneration: generation, MayStillRun: true}
	return keys
}

// chooseKeyGeneration exceeds the known keys of the nodes ids, which after a read of the registry group include every
// committed one, and those of interrupted commands. The clock only orders the uncommitted keys of other copies of the admin directory.
func (m *Mesh) chooseKeyGeneration(ids ...topology.NodeID) topology.KeyGeneration {
	var highest topology.KeyGeneration
	for _, id := range ids {
		known := max(m.AddressBook.GetKeys(id).MinGeneration, m.ReportedGenerations[id]) + topology.KeyGeneration(m.interruptedVersionCount)
		highest = max(highest, known, readGeneration(m.getPendingGenerationPath(id)))
	}
	return m.chooseGenerationAbove(highest)
}

func (m *Mesh) chooseGenerationAbove(known topology.KeyGeneration) topology.KeyGeneration {
	return max(known+1, topology.KeyGeneration(m.AddressBook.Version), m.waitForNextClockGeneration())
}

// reissueKey replaces the key and the certificate in the directory of node id, which it creates if needed, and renames the previous ones.
func (m *Mesh) reissueKey(id topology.NodeID) error {
	if err := m.CA.CheckIssuable(); err != nil {
		return err
	}
	directory := config.GetNodeDirectory(m.Directory, id)
	for _, name := range []string{credentials.KeyFile, credentials.CertificateFile} {
		if err := moveAside(filepath.Join(directory, name), fmt.Sprint(replacedSuffix, m.AddressBook.Version)); err != nil {
			return err
		}
	}
	if err := m.issueNodeKey(id); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(directory)
}

// revokeUnlistedKeys gives the nodes ids, which are being added, a generation above every key that their IDs have had before.
func (m *Mesh) revokeUnlistedKeys(ids []topology.NodeID) error {
	generation := m.chooseGenerationAbove(readGeneration(m.getUnlistedGenerationPath()))
	for _, id := range ids {
		m.revokeKeys(id, generation).MayStillRun = false
	}
	return m.recordUnlistedGeneration(generation)
}

// mayHaveUnlistedKeys reports whether a rotation or an interrupted command may have dropped nodes whose IDs new ones get.
func (m *Mesh) mayHaveUnlistedKeys() bool {
	return len(m.Authority.Chain) > 1 || atomicfile.IsPresent(m.getUnlistedGenerationPath())
}

// getUnlistedGenerationPath names the file with the highest key generation of any node ID that the address book may lack.
func (m *Mesh) getUnlistedGenerationPath() string {
	return filepath.Join(GetAdminDirectory(m.Directory), "unlisted-key-generation")
}

func (m *Mesh) recordUnlistedGeneration(generation topology.KeyGeneration) error {
	if generation <= readGeneration(m.getUnlistedGenerationPath()) {
		return nil
	}
	return writeGeneration(m.getUnlistedGenerationPath(), generation)
}

// getPendingGenerationPath names the file that holds a replacement's key generation until the address book has it.
func (m *Mesh) getPendingGenerationPath(id topology.NodeID) string {
	return filepath.Join(GetAdminDirectory(m.Directory), id.String()+"-key-generation.pending")
}

func writeGeneration(path string, generation topology.KeyGeneration) error {
	return atomicfile.WriteDurably(path, fmt.Append(nil, uint64(generation)))
}

// readGeneration returns 0 if the file at path is missing or damaged.
func readGeneration(path string) topology.KeyGeneration {
	content, _ := os.ReadFile(path)
	generation, err := strconv.ParseUint(string(content), 10, 32)
	if err != nil {
		return 0
	}
	return topology.KeyGeneration(generation)
}

// waitForNextClockGeneration returns a generation above those that earlier commands have taken from the clock.
func (m *Mesh) waitForNextClockGeneration() topology.KeyGeneration {
	now := m.readClock()
	time.Sleep(now.Truncate(topology.KeyGenerationInterval).Add(topology.KeyGenerationInterval).Sub(now))
	return topology.GetClockGeneration(m.readClock())
}

func (m *Mesh) readClock() time.Time { return time.Now().Add(m.ClockLag) }

// ConfirmStopped writes an address book which records that no machine runs with
// a revoked key of the nodes ids.
func (m *Mesh) ConfirmStopped(ids []topology.NodeID) error {
	return m.changeAddressBook(func() error {
		for _, id := range ids {
			m.AddressBook.Find(id).Keys.MayStillRun = false
		}
		return nil
	})
}

// UpdateClientRevocations writes the revocations of the mesh's client directory again, if it has any.
func (m *Mesh) UpdateClientRevocations() error {
	directory := GetClientDirectory(m.Directory)
	if !atomicfile.IsPresent(filepath.Join(directory, credentials.RevokedNodesFile)) {
		return nil
	}
	return m.writeRevokedNodes(directory)
}

// listRevocationsBeyondBook returns those of FetchedBooks and of the mesh's client directory.
// If the address book is current, it keeps of the latter only what nodes report.
func (m *Mesh) listRevocationsBeyondBook() (map[string]topology.KeyGeneration, error) {
	// Damaged content has no revocations to keep, and must not block a new one.
	listed, err := credentials.ReadRevokedNodes(GetClientDirectory(m.Directory))
	if errors.As(err, new(*fs.PathError)) && !m.IsAddressBookCurrent {
		return nil, err
	}
	known := map[string]topology.KeyGeneration{}
	raise := func(name string, generation topology.KeyGeneration) {
		if generation > known[name] {
			known[name] = generation
		}
	}
	for name, generation := range listed {
		if id, _ := topology.ParseNodeID(name); m.IsAddressBookCurrent {
			generation = min(generation, m.ReportedGenerations[id])
		}
		raise(name, generation)
	}
	for _, book := range m.FetchedBooks {
		for id, address := range book.All() {
			raise(id.String(), address.Keys.MinGeneration)
		}
	}
	return known, nil
}

// writeRevokedNodes removes the file if no key is revoked.
func (m *Mesh) writeRevokedNodes(clientDirectory string) error {
	path := filepath.Join(clientDirectory, credentials.RevokedNodesFile)
	known, err := m.listRevocationsBeyondBook()
	if err != nil {
		return err
	}
	// Without an earlier file every removal gets the present time, which rejects no valid receipt.
	earlier, _ := credentials.ReadRevokedNodesFile(filepath.Join(GetClientDirectory(m.Directory), credentials.RevokedNodesFile))
	content, err := earlier.FormatSuccessor(&m.AddressBook, known, m.readClock(), m.NodeClocks)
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
