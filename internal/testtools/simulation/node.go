package simulation

import (
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/recovery"
	"github.com/wilhaven/qcmesh/internal/storage"
)

var emptyImage = image{origin: storage.OriginEmpty}

// disk is one data directory of a node.
type disk struct {
	image
	placement
	machine machine
	process *process // nil while none runs
	// inheritedProofs are those of the stores that were set aside.
	inheritedProofs []certificate.Evidence
	// requiredRestoreID is for the start that follows a store's being set aside.
	requiredRestoreID uint64
	// memoryAnchor is for the start that follows a failure within one real process.
	memoryAnchor recovery.MemoryAnchor
}

// node is one identity. It has two disks while it is duplicated.
type node struct {
	// signatureCheckCount covers the batches of all of the node's processes.
	signatureCheckCount int
	mesh                *mesh
	id                  topology.NodeID
	group               topology.GroupID
	// placement is that of the node's current machine.
	placement
	disks []*disk
	// current is the disk on which incarnation, the node's highest, finished
	// recovery. It is nil once that disk is lost.
	current     *disk
	incarnation quorum.Incarnation
	// incarnationKeyGeneration is that of the key with which incarnation ran.
	incarnationKeyGeneration topology.KeyGeneration
	// backups has every image that was ever durable, oldest first.
	backups []image
	// routes has one bit per sending node: the copy that the address leads it to.
	routes uint64
	// foreignFence is the highest fence that another disk than the current one has sent.
	foreignFence quorum.Incarnation
	// earlyIncarnation is the highest that has voted during its recovery.
	earlyIncarnation quorum.Incarnation
	// awaitsLateReport means that the last recovery has trusted a stale disk, as a first start may. A report can still mark that disk.
	awaitsLateReport bool
	// original is the machine that is switched off while a substitute has its address, or nil.
	original *disk
	// isDown keeps the node from starting.
	isDown bool
}

func (n *node) addDisk(content image) *disk {
	n.disks = append(n.disks, &disk{image: content, placement: n.placement})
	return n.disks[len(n.disks)-1]
}

// removeDisk discards d. An empty disk replaces the node's last one.
func (n *node) removeDisk(d *disk) {
	n.disks = slices.DeleteFunc(slices.Clone(n.disks), func(other *disk) bool { return other == d })
	if n.current == d {
		n.current = nil
	}
	if len(n.disks) == 0 {
		n.addDisk(emptyImage)
	}
}

// duplicate starts a second process from content, which takes over the node's
// address, and returns it.
func (n *node) duplicate(content image) *process {
	n.routes = ^uint64(0)
	n.mesh.logf("%s is duplicated", n.id)
	return startProcess(n, n.addCopy(content))
}

// start runs a process on each disk that has none.
func (n *node) start() {
	for _, d := range n.disks {
		if d.process == nil && !n.isDown {
			startProcess(n, d)
		}
	}
}

func (n *node) crash() {
	for _, d := range n.disks {
		if d.process != nil {
			d.process.crash()
		}
	}
}

func (n *node) restartProcess() {
	n.crash()
	n.start()
}

// isStale reports whether the node counts toward its group's bound: it has lost
// its current disk, another disk has fenced that one, a replaced machine still has one, or another
// of its disks has yet to recover. A superseded copy that still runs counts only in a group of two, where one peer holds its fence.
func (n *node) isStale() bool {
	return n.current == nil || n.foreignFence > n.incarnation || slices.ContainsFunc(n.disks, func(d *disk) bool {
		return n.hasReplaced(d) || d != n.current && (d.process == nil || !d.process.hasRecovered || n.mesh.layout.Replicas == 2)
	})
}

func (m *mesh) countStale(group topology.GroupID) int { return m.countOwners(group, (*node).isStale) }

func (m *mesh) countOwners(group topology.GroupID, matches func(*node) bool) int {
	count := 0
	for _, owner := range m.getOwners(group) {
		if matches(owner) {
			count++
		}
	}
	return count
}

// findVoter returns the active process on the current disk, or nil.
func (n *node) findVoter() *process {
	if d := n.current; d != nil && d.process != nil && d.process.hasRecovered && d.process.verifier.Active {
		return d.process
	}
	return nil
}

// findProcess returns a running process, or nil. Of two, choice selects one.
func (n *node) findProcess(choice uint64) *process {
	for offset := range n.disks {
		if p := n.disks[(int(choice&1)+offset)%len(n.disks)].process; p != nil {
			return p
		}
	}
	return nil
}

// getIndex returns the index of n in mesh.nodes.
func (n *node) getIndex() int { return n.mesh.getIndex(n.id) }
