package membership

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

var addressBookKey = storage.Key{Space: host.SpaceAddressBook}

var errDivergentBook = errors.New("is from an old copy of the admin directory")

// addressBook is the newest address book, decoded and as gossiped.
type addressBook struct {
	book    *topology.AddressBook
	message wire.AddressBook
	chain   authority.Chain
	// hash covers the content, so it does not depend on the signed format.
	hash uint64
}

func (v *View) loadAddressBook(initial authority.Signed) {
	_, err := v.adoptAddressBook(initial)
	if stored := new(wire.AddressBook); err == nil && v.host.Load(addressBookKey, stored) {
		_, err = v.adoptAddressBook(stored.Signed)
		if errors.Is(err, authority.ErrSuperseded) || errors.Is(err, authority.ErrConflict) {
			err = nil // The disk is older than the configuration, whose chain prevails.
		}
	}
	if err != nil {
		v.host.Fail(fmt.Errorf("load address book: %w", err))
	}
	v.host.Load(rotationFenceKey, &v.rotationFence)
	v.StopIfChainsConflict()
}

func (v *View) adoptAddressBook(signed authority.Signed) (isNewer bool, err error) {
	book, err := topology.OpenAddressBook(v.host.Genesis.Anchor, v.addressBook.chain, signed)
	if err != nil {
		return false, err
	}
	if v.addressBook.message.Signed != nil && book.Version <= v.addressBook.book.Version {
		return false, nil
	}
	known, next := v.addressBook.book.Find(v.host.ID), book.Find(v.host.ID)
	if known != nil && next != nil && known.Peer != next.Peer && next.Keys.MinGeneration == 0 {
		// The first release replaced a node without revoking its key. The old
		// machine must not fence its replacement when it boots again.
		v.host.Fail(fmt.Errorf("%s has moved to %s: %w", v.host.ID, next.Peer, host.ErrSuperseded))
	}
	if layout := book.GetLayout(v.host.Genesis.Replicas); layout.HasAddedOwner {
		v.host.Layout = layout
	}
	hash := sha256.Sum256(codec.Append(nil, book))
	v.addressBook = addressBook{book, wire.AddressBook{Signed: bytes.Clone(signed)}, authority.GetChain(signed), binary.LittleEndian.Uint64(hash[:])}
	return true, nil
}

// InstallAddressBook stores and gossips a signed address book, if it is newer
// than the current one.
func (v *View) InstallAddressBook(signed authority.Signed) error {
	if bytes.Equal(signed, v.addressBook.message.Signed) {
		return nil
	}
	book, err := topology.OpenAddressBook(v.host.Genesis.Anchor, v.GetAuthorityChain(), signed)
	if errors.Is(err, authority.ErrSuperseded) && v.isCurrentAddressBook(signed) {
		return nil // An interrupted enrollment has reached the log, but has not replaced the book.
	}
	if err := cmp.Or(err, v.checkRotationFence(signed)); err != nil {
		return err
	}
	if book.IsFence() {
		v.storeRotationFence(signed)
		return nil
	}
	if v.breaksGroups(signed, v.addressBook.book) {
		v.keepRotation(signed)
		return errors.New(partialAdoptionText)
	}
	// Only a rotation can undo a revocation, which a stolen key may have signed.
	if current := v.addressBook.book; book.Version > current.Version && topology.IsSameGeneration(book.Version, current.Version) {
		// Two copies of the admin directory can place an added group differently, but not an initial one.
		if err := book.CheckIncludesFrom(current, v.host.Layout.Owner(topology.GroupID(v.host.Genesis.GroupCount), 0)); err != nil {
			return fmt.Errorf("address book version %d %w, and %w", book.Version, errDivergentBook, err)
		}
	}
	previous := v.addressBook.book
	isNewer, err := v.adoptAddressBook(signed)
	if err == nil && !isNewer {
		return v.checkAddressBookConflict(signed)
	}
	if isNewer {
		v.carryRevocations(previous)
		v.pruneUnadoptedBooks()
		v.host.Put(addressBookKey, 0, &v.addressBook.message)
		v.SendToNeighbors(&v.addressBook.message)
	}
	return err
}

// isCurrentAddressBook reports whether signed is the node's book in any format.
func (v *View) isCurrentAddressBook(signed authority.Signed) bool {
	current := v.addressBook.book
	book, err := topology.OpenAddressBook(v.host.Genesis.Anchor, v.addressBook.chain, signed)
	return err == nil && book.Version == current.Version && book.HasSameNodes(current)
}

// HandleAddressBook takes what it may from a peer's book.
func (v *View) HandleAddressBook(from host.Peer, m *wire.AddressBook) {
	if v.breaksGroups(m.Signed, v.addressBook.book) {
		v.keepRotation(m.Signed)
		return
	}
	err := v.InstallAddressBook(m.Signed)
	if err != nil && !errors.Is(err, authority.ErrSuperseded) { // A peer may just be behind.
		v.host.Logger.Warn("rejected an address book", "peer", from.Node, "error", err)
	}
	if bytes.Equal(m.Signed, v.addressBook.message.Signed) {
		return
	}
	v.joinPeerRevocations(m.Signed)
	if errors.Is(err, errDivergentBook) {
		v.SendAddressBook(from) // Gossip never brings the sender a lower version.
	}
}

// checkAddressBookConflict fails if signed, which is not newer than the current book, has the same version but other nodes,
// or a revocation that the current book lacks. A command takes success to mean that the node has stored its revocations.
func (v *View) checkAddressBookConflict(signed authority.Signed) error {
	var book topology.AddressBook
	err := v.host.Genesis.Anchor.Open(signed, &book)
	if current := v.addressBook.book; err == nil && book.Version == current.Version && !book.HasSameNodes(current) {
		return fmt.Errorf("this node has a different address book with version %d, from another copy of the admin directory", book.Version)
	}
	if missing := v.addressBook.book.ListMissingRevocations(&book); err == nil && len(missing) > 0 {
		return fmt.Errorf("this node has the later address book version %d from another copy of the admin directory, which lacks the revocations of %v", v.addressBook.book.Version, missing)
	}
	return err
}

// GetAddressBook returns the newest address book, which is immutable.
func (v *View) GetAddressBook() *topology.AddressBook { return v.addressBook.book }

// MayLackAddressBook reports whether an unverified link has recently announced a newer address book.
func (v *View) MayLackAddressBook() bool {
	return v.unverifiedBookVersion > v.addressBook.book.Version && !v.host.IsDue(v.unverifiedBookExpiry)
}

// SendNewerAddressBook answers a peer that has announced an earlier version.
func (v *View) SendNewerAddressBook(to host.Peer, announced *wire.Gossip) {
	if announced.AddressBookVersion < v.addressBook.book.Version {
		v.SendAddressBook(to)
	}
}
