package topology

import (
	"iter"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/authority"
)

// Address says where a node listens, and with which keys. Each endpoint has the form host:port.
type Address struct {
	API     string   `json:"api"`
	Peer    string   `json:"peer"`
	Metrics string   `json:"metrics"`
	Site    string   `json:"site,omitempty"`
	Keys    KeyState `json:"keys,omitzero"`
	// MinProgress is a retired witness's report, which earlier releases signed into the book. Only their upgrade uses it.
	// A disk that is behind it is stale.
	MinProgress Progress `json:"-"`
	// LastReleaseUnixMilli is a time that no release of a retired group follows, or 0 in the book of an earlier release.
	// Only the entry of the group's first owner has it.
	LastReleaseUnixMilli int64 `json:"-"`
}

// AddressBook lists every node's address. The highest
// version that the authority signed wins. It lives outside the registry log so
// that a registry owner can be revoked or replaced while its group is down, and so
// that a restore of the log cannot undo a retirement.
type AddressBook struct {
	Version uint64 `json:"version"`
	// Nodes has the initial owners of each group, indexed by NodeID. Find and All also cover AddedNodes.
	Nodes []Address `json:"nodes"`
	// AddedNodes is empty at GrowthNone, and otherwise has each group's added owner, indexed by GroupID.
	AddedNodes []Address  `json:"addedNodes,omitempty"`
	Growth     GrowthStep `json:"growthStep,omitempty"`
	// IsFirstFormat is set if the book was decoded from the format whose release moved a node without giving it a new key.
	IsFirstFormat bool `json:"-"`
}

// SigningDomain implements authority.Document.
func (*AddressBook) SigningDomain() string { return "qcmesh/address-book/v4" }

// AsPreviousFormat implements authority.Migrating.
func (b *AddressBook) AsPreviousFormat() authority.Document { return (*addressBookV3)(b) }

// Find returns the entry of node, or nil if the book lacks the node.
func (b *AddressBook) Find(node NodeID) *Address {
	addresses, index := b.Nodes, int(node)
	if node.IsAdded() {
		addresses, index = b.AddedNodes, int(node%AddedOwnerIDStride)
	}
	if index >= len(addresses) {
		return nil
	}
	return &addresses[index]
}

// Has reports whether the book has node.
func (b *AddressBook) Has(node NodeID) bool { return b.Find(node) != nil }

// All yields every entry, by group and slot.
func (b *AddressBook) All() iter.Seq2[NodeID, *Address] {
	return func(yield func(NodeID, *Address) bool) {
		for index := range b.Nodes {
			if !yield(NodeID(index), &b.Nodes[index]) {
				return
			}
			group, isLast := index/GrowableReplicas, (index+1)%GrowableReplicas == 0
			if isLast && group < len(b.AddedNodes) && !yield(GrownLayout.Owner(GroupID(group), GrowableReplicas), &b.AddedNodes[group]) {
				return
			}
		}
	}
}

// ListNodes returns the IDs of All.
func (b *AddressBook) ListNodes() []NodeID {
	nodes := make([]NodeID, 0, len(b.Nodes)+len(b.AddedNodes))
	for node := range b.All() {
		nodes = append(nodes, node)
	}
	return nodes
}

// ListMembers is ListNodes without the added owners that count in no quorum yet.
func (b *AddressBook) ListMembers() []NodeID {
	return slices.DeleteFunc(b.ListNodes(), func(node NodeID) bool { return node.IsAdded() && b.Growth < GrowthCounted })
}

// CountGroups includes the retired groups.
func (b *AddressBook) CountGroups(layout Layout) int {
	return len(b.Nodes) / layout.CountInitialOwners()
}

// Clone returns a copy that shares no memory with b.
func (b *AddressBook) Clone() *AddressBook {
	cloned := *b
	cloned.Nodes, cloned.AddedNodes = slices.Clone(b.Nodes), slices.Clone(b.AddedNodes)
	return &cloned
}

// HasSameNodes reports whether b and other differ at most in their versions, their formats and the dates of
// their retired groups. Each such date is a valid bound.
func (b *AddressBook) HasSameNodes(other *AddressBook) bool {
	isSame := func(own, address Address) bool {
		address.LastReleaseUnixMilli = own.LastReleaseUnixMilli
		return own == address
	}
	return slices.EqualFunc(b.Nodes, other.Nodes, isSame) && slices.Equal(b.AddedNodes, other.AddedNodes) && b.Growth == other.Growth
}

// Extend appends the entries that only other has.
func (b *AddressBook) Extend(other *AddressBook) {
	b.Nodes = slices.Concat(b.Nodes, other.Nodes[min(len(b.Nodes), len(other.Nodes)):])
	b.AddedNodes = slices.Concat(b.AddedNodes, other.AddedNodes[min(len(b.AddedNodes), len(other.AddedNodes)):])
}

// GetKeys returns the key state of node, which is zero if the book lacks the node.
func (b *AddressBook) GetKeys(node NodeID) KeyState {
	if address := b.Find(node); address != nil {
		return address.Keys
	}
	return KeyState{}
}

// Code implements codec.Value.
func (b *AddressBook) Code(c *codec.Coder) {
	(*addressBookV3)(b).Code(c)
	for index := range b.Nodes {
		if b.Nodes[index].Keys.Hash.Code(c); b.Nodes[index].IsRetired() {
			codec.Uint(c, &b.Nodes[index].LastReleaseUnixMilli)
		}
	}
	b.codeGrowth(c)
}

// addressBookV3 is the format without key hashes and dates.
type addressBookV3 AddressBook

func (*addressBookV3) SigningDomain() string { return "qcmesh/address-book/v3" }

func (b *addressBookV3) AsPreviousFormat() authority.Document { return (*addressBookV2)(b) }

func (b *addressBookV3) Code(c *codec.Coder) {
	(*addressBookV2)(b).Code(c)
	for index := range b.Nodes {
		codec.Uint(c, &b.Nodes[index].MinProgress.Incarnation)
		codec.Uint(c, &b.Nodes[index].MinProgress.Position)
	}
}

// addressBookV2 is the format without progress.
type addressBookV2 AddressBook

func (*addressBookV2) SigningDomain() string { return "qcmesh/address-book/v2" }

func (b *addressBookV2) AsPreviousFormat() authority.Document { return (*addressBookV1)(b) }

func (b *addressBookV2) Code(c *codec.Coder) {
	(*addressBookV1)(b).Code(c)
	if c.IsDecoding() {
		b.IsFirstFormat = false
	}
	for index := range b.Nodes {
		b.Nodes[index].Keys.Code(c)
	}
}

// addressBookV1 is the format without key states and progress.
type addressBookV1 AddressBook

func (*addressBookV1) SigningDomain() string { return "qcmesh/address-book/v1" }

func (b *addressBookV1) Code(c *codec.Coder) {
	if c.IsDecoding() {
		b.IsFirstFormat, b.Growth, b.AddedNodes = true, GrowthNone, nil
	}
	codec.Uint(c, &b.Version)
	codec.Slice(c, &b.Nodes, (*Address).codeLocation)
}

func (a *Address) codeLocation(c *codec.Coder) {
	if c.IsDecoding() {
		*a = Address{}
	}
	c.String(&a.API)
	c.String(&a.Peer)
	c.String(&a.Metrics)
	c.String(&a.Site)
}
