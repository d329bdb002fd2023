package host

import (
	"errors"
	"fmt"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// ErrForeignStore stops a node whose store belongs to another node or mesh.
var ErrForeignStore = errors.New("the node has changed no record; move this data directory back to its owner or aside, " +
	"and start the node on its own data directory, or on an empty one if that is lost")

var identityKey = storage.Key{Space: SpaceFormat, Round: 1}

// Identity names the node that owns a store or an anchor.
type Identity struct {
	// GenesisHash is the head of the mesh's empty registry log. It covers the
	// authority's key, so it separates two meshes with one name.
	GenesisHash [32]byte
	Node        topology.NodeID
}

// NewIdentity returns the identity of node in the mesh that began with genesis.
func NewIdentity(genesis registry.Genesis, node topology.NodeID) Identity {
	return Identity{GenesisHash: registry.NewState(genesis).Checkpoint().Head, Node: node}
}

// DecodeIdentity returns the identity in a store's record, if the record has one.
func DecodeIdentity(key storage.Key, value []byte) (identity Identity, isIdentity bool) {
	isIdentity = key == identityKey && codec.Decode(value, &identity) == nil
	return identity, isIdentity
}

// Code implements codec.Value.
func (i *Identity) Code(c *codec.Coder) {
	c.Array(i.GenesisHash[:])
	codec.Uint(c, &i.Node)
}

// CheckOwner returns an error, which completes a sentence about a file, unless i is expected.
func (i Identity) CheckOwner(expected Identity) error {
	switch {
	case i.GenesisHash != expected.GenesisHash:
		return fmt.Errorf(`belongs to %s of another mesh (genesis hash %x, expected %x), unless "recoveryPublicKey" or "initialGroupCount" in config.json was changed`,
			i.Node, i.GenesisHash[:8], expected.GenesisHash[:8])
	case i.Node != expected.Node:
		return fmt.Errorf("belongs to %s, expected %s", i.Node, expected.Node)
	}
	return nil
}

// CheckIdentity stops the node if the store names another owner. It reports
// whether the store names one at all.
func (h *Host) CheckIdentity() (hasIdentity bool) {
	var stored Identity
	if !h.Load(identityKey, &stored) {
		return false
	}
	if err := stored.CheckOwner(NewIdentity(h.Genesis, h.ID)); err != nil {
		h.RejectStore(err)
	}
	return true
}

// RejectStore stops the node. cause completes a sentence about the data directory.
func (h *Host) RejectStore(cause error) {
	h.Fail(fmt.Errorf("the data directory %w: %w", cause, ErrForeignStore))
}

// SaveIdentity names this node as the store's owner. Every start calls it, so
// that a salvage is unlikely to lose all copies.
func (h *Host) SaveIdentity() {
	identity := NewIdentity(h.Genesis, h.ID)
	h.Put(identityKey, 0, &identity)
}
