package meshdirectory

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
)

const (
	// pendingAdditionFile exists from before an addition writes its first node
	// until the nodes are published. It lets a repeated command finish an
	// interrupted one, instead of adding more nodes.
	pendingAdditionFile   = "pending-addition.json"
	additionFormatVersion = 1
)

type addition struct {
	FormatVersion int `json:"formatVersion"`
	FirstNode     int `json:"firstNode"`
	NodeCount     int `json:"nodeCount"`
	// Hosts is empty if the addition uses the mesh's current hosts.
	Hosts []Host `json:"hosts"`
}

// AddNodes writes the directories of nodeCount nodes in new groups, and a new
// address book, and then calls publish. If hosts is empty, it uses the mesh's
// current hosts. After an interrupted or failed call, an equal one returns the same nodes.
func (m *Mesh) AddNodes(nodeCount int, hosts []Host, publish func() error) (ids []topology.NodeID, err error) {
	adminDirectory := GetAdminDirectory(m.Directory)
	requested := addition{FormatVersion: additionFormatVersion, NodeCount: nodeCount, Hosts: hosts}
	err = atomicfile.WithDirectoryLock(adminDirectory, func() error {
		if err := m.changeAddressBook(func() error { return m.writeAddedNodes(&requested) }); err != nil {
			return err
		}
		ids = m.ListNodes()[requested.FirstNode:][:nodeCount]
		if err := publish(); err != nil {
			return err
		}
		return m.removePendingAddition()
	})
	return ids, err
}

// FinishPendingAddition forgets an interrupted addition whose nodes are in the
// address book, so that the next AddNodes does not return nodes that are in use.
func (m *Mesh) FinishPendingAddition() error {
	return atomicfile.WithDirectoryLock(GetAdminDirectory(m.Directory), func() error {
		if _, isPending, err := m.FindPendingGroup(); err != nil || !isPending {
			return err
		}
		return m.removePendingAddition()
	})
}

// FindPendingGroup returns the first group of an interrupted addition whose nodes are in the address book.
func (m *Mesh) FindPendingGroup() (group topology.GroupID, isPending bool, err error) {
	pending, err := m.readPendingAddition()
	return topology.GroupID(pending.FirstNode / m.Genesis.Replicas), pending.NodeCount > 0 && pending.FirstNode < len(m.AddressBook.Nodes), err
}

func (m *Mesh) removePendingAddition() error {
	if err := os.Remove(m.getPendingAdditionPath()); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(GetAdminDirectory(m.Directory))
}

func (m *Mesh) getPendingAdditionPath() string {
	return filepath.Join(GetAdminDirectory(m.Directory), pendingAdditionFile)
}

// readPendingAddition returns the zero addition if none was interrupted.
func (m *Mesh) readPendingAddition() (pending addition, err error) {
	path := m.getPendingAdditionPath()
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return pending, nil
	} else if err != nil {
		return pending, err
	}
	if json.Unmarshal(content, &pending) != nil || pending.FormatVersion != additionFormatVersion || pending.FirstNode < 1 {
		return pending, fmt.Errorf("%s is damaged or not in format version %d; delete it, and check `qcmesh topology`", path, additionFormatVersion)
	}
	return pending, nil
}

// writeAddedNodes extends m.AddressBook, and sets requested.FirstNode.
func (m *Mesh) writeAddedNodes(requested *addition) error {
	pending, err := m.readPendingAddition()
	if err != nil {
		return err
	}
	requested.FirstNode = len(m.AddressBook.Nodes)
	isCommitted := pending.NodeCount > 0 && pending.FirstNode+pending.NodeCount == len(m.AddressBook.Nodes)
	if isCommitted && pending.NodeCount == requested.NodeCount && slices.Equal(pending.Hosts, requested.Hosts) {
		// The interruption came after the address book was written.
		requested.FirstNode = pending.FirstNode
		return nil
	}
	anchorDirectory, err := m.FindAnchorDirectory()
	if err != nil {
		return err
	}
	m.AddressBook.Nodes, err = m.placeAddedNodes(requested)
	if err != nil {
		return err
	}
	if pending.FirstNode == requested.FirstNode {
		// The interruption came before it, so no other node knows these directories.
		for index := range pending.NodeCount {
			if err := moveAside(config.GetNodeDirectory(m.Directory, topology.NodeID(pending.FirstNode+index)), "interrupted"); err != nil {
				return err
			}
		}
	}
	for _, id := range m.ListNodes()[requested.FirstNode:] {
		if directory := config.GetNodeDirectory(m.Directory, id); atomicfile.IsPresent(directory) {
			return fmt.Errorf("%s exists, but the admin directory has only %d nodes; use the newest copy of the admin directory or, "+
				"if %s has never run, move that directory away", directory, requested.FirstNode, id)
		}
	}
	content, err := json.Marshal(requested)
	if err != nil {
		return err
	}
	if err := m.reserveVersion(); err != nil {
		return err
	}
	// The keys of an interrupted addition, or of a group that a rotation has dropped, have the names of the new nodes.
	mayHaveUnlistedKeys := len(m.Authority.Chain) > 1 || atomicfile.IsPresent(m.getUnlistedGenerationPath())
	if mayHaveUnlistedKeys || pending.FirstNode == requested.FirstNode {
		if err := m.revokeUnlistedKeys(m.ListNodes()[requested.FirstNode:]); err != nil {
			return err
		}
	}
	if err := atomicfile.WriteDurably(m.getPendingAdditionPath(), content); err != nil {
		return err
	}
	return m.createNodes(topology.NodeID(requested.FirstNode), anchorDirectory)
}

func (m *Mesh) placeAddedNodes(requested *addition) ([]topology.Address, error) {
	hosts := listHosts(m.AddressBook.Nodes)
	if len(requested.Hosts) > 0 {
		var err error
		hosts, err = resolveNewHosts(requested.Hosts, hosts)
		if err != nil {
			return nil, err
		}
	}
	for _, host := range hosts {
		if err := m.checkReachable(host); err != nil {
			return nil, err
		}
	}
	return PlaceNodes(m.AddressBook.Nodes, hosts, requested.NodeCount, m.settings.Replicas, m.settings.BasePort)
}
