package meshdirectory

import (
	"encoding/json"
	"fmt"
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
	// FirstNode and NodeCount describe the initial owners of the new groups.
	FirstNode int `json:"firstNode"`
	NodeCount int `json:"nodeCount"`
	// Hosts is empty if the addition uses the mesh's current hosts.
	Hosts []Host `json:"hosts"`
}

func (a *addition) listNodes(layout topology.Layout) (ids []topology.NodeID) {
	for first := a.FirstNode; first < a.FirstNode+a.NodeCount; first += layout.CountInitialOwners() {
		ids = append(ids, layout.ListOwners(layout.Group(topology.NodeID(first)))...)
	}
	return ids
}

// AddNodes writes the directories of nodeCount nodes in new groups, and a new
// address book, and then calls publish. If hosts is empty, it uses the mesh's
// current hosts. After an interrupted or failed call, an equal one returns the same nodes.
func (m *Mesh) AddNodes(nodeCount int, hosts []Host, publish func() error) (ids []topology.NodeID, err error) {
	adminDirectory, layout := GetAdminDirectory(m.Directory), m.GetLayout()
	if err := config.ValidateNodeCount(nodeCount, layout.Replicas); err != nil {
		return nil, err
	}
	requested := addition{FormatVersion: additionFormatVersion, NodeCount: nodeCount / layout.Replicas * layout.CountInitialOwners(), Hosts: hosts}
	err = atomicfile.WithDirectoryLock(adminDirectory, func() error {
		if err := m.changeAddressBook(func(c *bookChange) error { return c.writeAddedNodes(&requested) }); err != nil {
			return err
		}
		ids = requested.listNodes(layout)
		if err := publish(); err != nil {
			return err
		}
		return m.getPendingFiles().removeAddition()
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
		return m.getPendingFiles().removeAddition()
	})
}

// FindPendingGroup returns the first group of an interrupted addition whose nodes are in the address book.
func (m *Mesh) FindPendingGroup() (group topology.GroupID, isPending bool, err error) {
	pending, err := m.getPendingFiles().readAddition()
	return topology.GroupID(pending.FirstNode / m.Genesis.Replicas), pending.NodeCount > 0 && pending.FirstNode < len(m.AddressBook.Nodes), err
}

// writeAddedNodes extends the book, and sets requested.FirstNode.
func (c *bookChange) writeAddedNodes(requested *addition) error {
	pending, err := c.pending.readAddition()
	if err != nil {
		return err
	}
	requested.FirstNode = len(c.book.Nodes)
	isCommitted := pending.NodeCount > 0 && pending.FirstNode+pending.NodeCount == len(c.book.Nodes)
	if isCommitted && pending.NodeCount == requested.NodeCount && slices.Equal(pending.Hosts, requested.Hosts) {
		// The interruption came after the address book was written.
		requested.FirstNode = pending.FirstNode
		return nil
	}
	anchorDirectory, err := c.mesh.FindAnchorDirectory()
	if err != nil {
		return err
	}
	ids := requested.listNodes(c.mesh.GetLayout())
	if err := c.placeAddedNodes(ids, requested.Hosts); err != nil {
		return err
	}
	if pending.FirstNode == requested.FirstNode {
		// The interruption came before it, so no other node knows these directories.
		for _, id := range pending.listNodes(c.mesh.GetLayout()) {
			if err := moveAside(config.GetNodeDirectory(c.mesh.Directory, id), "interrupted"); err != nil {
				return err
			}
		}
	}
	for _, id := range ids {
		if directory := config.GetNodeDirectory(c.mesh.Directory, id); atomicfile.IsPresent(directory) {
			return fmt.Errorf("%s exists, but the admin directory has only %d nodes; use the newest copy of the admin directory or, "+
				"if %s has never run, move that directory away", directory, requested.FirstNode, id)
		}
	}
	content, err := json.Marshal(requested)
	if err != nil {
		return err
	}
	if err := c.reserveVersion(); err != nil {
		return err
	}
	// The keys of an interrupted addition, or of a group that a rotation has dropped, have the names of the new nodes.
	if c.mayHaveUnlistedKeys() || pending.FirstNode == requested.FirstNode {
		if err := c.revokeUnlistedKeys(ids); err != nil {
			return err
		}
	}
	if err := atomicfile.WriteDurably(c.pending.getAdditionPath(), content); err != nil {
		return err
	}
	return c.mesh.createNodes(ids, anchorDirectory)
}

// placeAddedNodes appends the nodes ids, which form new groups, to the book.
func (c *bookChange) placeAddedNodes(ids []topology.NodeID, requestedHosts []Host) error {
	hosts, err := c.chooseHosts(requestedHosts)
	if err != nil {
		return err
	}
	book, existing := c.book, listAddresses(c.book)
	placed, err := PlaceNodes(existing, hosts, len(ids), c.mesh.GetLayout().Replicas, c.mesh.settings.BasePort)
	if err != nil {
		return err
	}
	for index, address := range placed[len(existing):] {
		if ids[index].IsAdded() {
			book.AddedNodes = append(book.AddedNodes, address)
		} else {
			book.Nodes = append(book.Nodes, address)
		}
	}
	return nil
}

// chooseHosts returns the hosts for new nodes: requested, or else the mesh's current ones.
func (c *bookChange) chooseHosts(requested []Host) (hosts []Host, err error) {
	hosts = listHosts(listAddresses(c.book))
	if len(requested) > 0 {
		if hosts, err = resolveNewHosts(requested, hosts); err != nil {
			return nil, err
		}
	}
	for _, host := range hosts {
		if err := c.checkReachable(host); err != nil {
			return nil, err
		}
	}
	return hosts, nil
}
