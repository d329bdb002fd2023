// Package topology names nodes and groups, maps a decision key to its group,
// and holds the authority-signed list of node addresses.
package topology

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/wilhaven/qcmesh/certificate"
)

// MaxReplicas is the largest supported group size.
const MaxReplicas = 9

// AddedOwnerIDStride reserves the IDs of owners that extend an existing group: the one at slot s of
// group g is s * AddedOwnerIDStride + g. All other IDs are lower. Receipts depend on this rule.
const AddedOwnerIDStride = 1_000_000

// NodeID identifies a verifier. Consecutive IDs form a group, apart from its added owner.
type NodeID uint32

func (n NodeID) String() string { return "node-" + strconv.FormatUint(uint64(n), 10) }

// ParseNodeID is the inverse of NodeID.String.
func ParseNodeID(text string) (NodeID, error) {
	number, err := strconv.ParseUint(strings.TrimPrefix(text, "node-"), 10, 32)
	if err != nil || NodeID(number).String() != text {
		return 0, fmt.Errorf("node ID %q is invalid, expected the form node-3", text)
	}
	return NodeID(number), nil
}

// GroupID identifies a group of owners.
type GroupID uint32

// RegistryGroup holds the Paxos acceptors of the registry log.
const RegistryGroup GroupID = 0

// Layout is the arithmetic between nodes, groups and slots. A slot is a node's
// index within its group.
type Layout struct {
	// Replicas is the number of owners in a group.
	Replicas int
	// HasAddedOwner means that the last of them has extended a group of five.
	HasAddedOwner bool
	// IsGrowing means that some writes may still be on only three owners of such a group.
	IsGrowing bool
}

// CountInitialOwners returns the group size at the mesh's creation.
func (l Layout) CountInitialOwners() int { return l.Replicas - l.CountAddedOwners() }

// CountAddedOwners returns 1 or 0.
func (l Layout) CountAddedOwners() int {
	if l.HasAddedOwner {
		return 1
	}
	return 0
}

// Group returns the group of node.
func (l Layout) Group(node NodeID) GroupID {
	if l.HasAddedOwner && node.IsAdded() {
		return GroupID(node % AddedOwnerIDStride)
	}
	return GroupID(int(node) / l.CountInitialOwners())
}

// Slot returns the index of node within its group.
func (l Layout) Slot(node NodeID) int {
	if l.HasAddedOwner && node.IsAdded() {
		return GrowableReplicas
	}
	return int(node) % l.CountInitialOwners()
}

// Owner returns the node at slot of group.
func (l Layout) Owner(group GroupID, slot int) NodeID {
	if l.HasAddedOwner && slot == GrowableReplicas {
		return NodeID(slot*AddedOwnerIDStride + int(group))
	}
	return NodeID(int(group)*l.CountInitialOwners() + slot)
}

// ListOwners returns the owners of groups, by group and slot.
func (l Layout) ListOwners(groups ...GroupID) []NodeID {
	owners := make([]NodeID, 0, len(groups)*l.Replicas)
	for _, group := range groups {
		for slot := range l.Replicas {
			owners = append(owners, l.Owner(group, slot))
		}
	}
	return owners
}

// Majority returns W, the number of owners in a write quorum.
func (l Layout) Majority() int { return l.Replicas/2 + 1 }

// BlockingCount returns the number of failed owners that leaves no majority.
func (l Layout) BlockingCount() int { return l.Replicas - l.Majority() + 1 }

// RecoveryQuorum returns the number of active peers from which a node recovers whatever its disk has. They
// intersect every write quorum, and also the peers of every other recovery of the node, which hold its fence.
func (l Layout) RecoveryQuorum() int { return l.Majority() }

// Stripes lists the groups that serve one committee epoch. It never changes.
type Stripes []GroupID

// Locate returns the group that owns key: the stripe at XXH64(committee |
// big-endian epoch | big-endian round) modulo the stripe count. Stored data
// depends on this function.
func (s Stripes) Locate(key certificate.Key) GroupID {
	input := append(make([]byte, 0, certificate.MaxNameLength+16), key.Committee...)
	input = binary.BigEndian.AppendUint64(input, key.Epoch)
	input = binary.BigEndian.AppendUint64(input, key.Round)
	return s[xxhash.Sum64(input)%uint64(len(s))]
}
