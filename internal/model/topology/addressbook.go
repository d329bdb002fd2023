package topology

import (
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
}

// AddressBook lists every node's address, indexed by NodeID. The highest
// version that the authority signed wins. It lives outside the registry log so
// that a registry owner can be revoked or replaced while its group is down, and so
// that a restore of the log cannot undo a retirement.
type AddressBook struct {
	Version uint64    `json:"version"`
	Nodes   []Address `json:"nodes"`
	// IsFirstFormat is set if the book was decoded from the format whose release moved a node without giving it a new key.
	IsFirstFormat bool `json:"-"`
}

// SigningDomain implements authority.Document.
func (*AddressBook) SigningDomain() string { return "qcmesh/address-book/v4" }

// AsPreviousFormat implements authority.Migrating.
func (b *AddressBook) AsPreviousFormat() authority.Document { return (*addressBookV3)(b) }

// GetKeys returns the key state of node, which is zero if the book lacks the node.
func (b *AddressBook) GetKeys(node NodeID) KeyState {
	if int(node) >= len(b.Nodes) {
		return KeyState{}
	}
	return b.Nodes[node].Keys
}

// Code implements codec.Value.
func (b *AddressBook) Code(c *codec.Coder) {
	(*addressBookV3)(b).Code(c)
	for index := range b.Nodes {
		b.Nodes[index].Keys.Hash.Code(c)
	}
}

// addressBookV3 is the format without key hashes.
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
		b.IsFirstFormat = true
	}
	codec.Uint(c, &b.Version)
	codec.Slice(c, &b.Nodes, func(address *Address, c *codec.Coder) {
		if c.IsDecoding() {
			*address = Address{}
		}
		c.String(&address.API)
		c.String(&address.Peer)
		c.String(&address.Metrics)
		c.String(&address.Site)
	})
}
