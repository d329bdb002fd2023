// Package addressbook holds the newest address book that a node has authenticated, and what
// follows from it and the registry log together: revoked node keys and the authority's chain.
package addressbook

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

var addressBookKey = storage.Key{Space: host.SpaceAddressBook}

// Keeper has the newest address book, decoded and as gossiped.
type Keeper struct {
	host    *host.Host
	book    *topology.AddressBook
	message wire.AddressBook
	chain   authority.Chain
}

// Load adopts the newer of initial, from the node's configuration, and the stored book. An error stops the host.
func Load(h *host.Host, initial authority.Signed) *Keeper {
	k := &Keeper{host: h, book: new(topology.AddressBook)}
	_, err := k.adoptBook(initial)
	if stored := new(wire.AddressBook); err == nil && k.host.Load(addressBookKey, stored) {
		_, err = k.adoptBook(stored.Signed)
		if errors.Is(err, authority.ErrSuperseded) || errors.Is(err, authority.ErrConflict) {
			err = nil // The disk is older than the configuration, whose chain prevails.
		}
	}
	if err != nil {
		k.host.Fail(fmt.Errorf("load address book: %w", err))
	}
	k.StopIfChainsConflict()
	return k
}

func (k *Keeper) adoptBook(signed authority.Signed) (isNewer bool, err error) {
	book, err := topology.OpenAddressBook(k.host.GetGenesis().Anchor, k.chain, signed)
	if err != nil {
		return false, err
	}
	if k.message.Signed != nil && book.Version <= k.book.Version {
		return false, nil
	}
	id, known := int(k.host.GetID()), k.book.Nodes
	if id < min(len(known), len(book.Nodes)) && known[id].Peer != book.Nodes[id].Peer && book.Nodes[id].Keys.MinGeneration == 0 {
		// The first release replaced a node without revoking its key. The old
		// machine must not fence its replacement when it boots again.
		k.host.Fail(fmt.Errorf("%s has moved to %s: %w", k.host.GetID(), book.Nodes[id].Peer, host.ErrSuperseded))
	}
	k.book, k.message, k.chain = book, wire.AddressBook{Signed: bytes.Clone(signed)}, authority.GetChain(signed)
	return true, nil
}

// Install stores a signed address book, if it is newer than the current one.
func (k *Keeper) Install(signed authority.Signed) (isNewer bool, err error) {
	if bytes.Equal(signed, k.message.Signed) {
		return false, nil
	}
	if _, err := topology.OpenAddressBook(k.host.GetGenesis().Anchor, k.GetAuthorityChain(), signed); err != nil {
		return false, err
	}
	isNewer, err = k.adoptBook(signed)
	if err == nil && !isNewer {
		return false, k.checkConflict(signed)
	}
	if isNewer {
		k.host.Put(addressBookKey, 0, &k.message)
	}
	return isNewer, err
}

// checkConflict fails if signed has the current version but other nodes.
func (k *Keeper) checkConflict(signed authority.Signed) error {
	var book topology.AddressBook
	err := k.host.GetGenesis().Anchor.Open(signed, &book)
	if current := k.book; err == nil && book.Version == current.Version && !slices.Equal(book.Nodes, current.Nodes) {
		return fmt.Errorf("this node has a different address book with version %d, from another copy of the admin directory", book.Version)
	}
	return err
}

// GetBook returns the newest address book, which is immutable.
func (k *Keeper) GetBook() *topology.AddressBook { return k.book }

// GetKeys returns which keys of node are revoked. The first release revoked a
// node by name in the registry log. Such an entry covers the keys which that
// release issued, all of generation 0, and so no later replacement.
func (k *Keeper) GetKeys(node topology.NodeID) topology.KeyState {
	keys := k.book.GetKeys(node)
	if keys.MinGeneration == 0 && k.host.GetRegistry().IsNodeRevoked(node) {
		return topology.KeyState{MinGeneration: 1, AwaitsReplacement: true, MayStillRun: true}
	}
	return keys
}

// GetSigned returns the newest address book as peers exchange it.
func (k *Keeper) GetSigned() wire.AddressBook { return k.message }

// GetAuthorityChain returns the longest chain that this node knows. A rotation reaches
// the address book without the registry group, and survives a restore of the log there.
func (k *Keeper) GetAuthorityChain() authority.Chain {
	if logged := k.host.GetRegistry().GetAuthorityChain(); len(logged) > len(k.chain) {
		return logged
	}
	return k.chain
}

// StopIfChainsConflict stops a node that has missed the enrollment of the recovery key,
// and has adopted an address book with another enrollment. The log decides between them.
func (k *Keeper) StopIfChainsConflict() {
	if err := k.chain.CheckExtends(k.host.GetRegistry().GetAuthorityChain()); errors.Is(err, authority.ErrConflict) {
		k.host.Fail(fmt.Errorf("the address book contradicts the registry log, so the mesh's first authority key has enrolled a second recovery key; "+
			"copy address-book.bin from the admin directory to this node's, and restart the node: %w", err))
	}
}

// SendBook sends the newest address book to a peer.
func (k *Keeper) SendBook(to host.Peer) { k.host.Send(to, &k.message) }
