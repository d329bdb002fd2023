package registrylog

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

func (l *Log) loadAddressBook(initial authority.Signed) {
	l.addressBook.book = new(topology.AddressBook)
	_, err := l.adoptAddressBook(initial)
	if stored := new(wire.AddressBook); err == nil && l.host.Load(addressBookKey, stored) {
		_, err = l.adoptAddressBook(stored.Signed)
		if errors.Is(err, authority.ErrSuperseded) || errors.Is(err, authority.ErrConflict) {
			err = nil // The disk is older than the configuration, whose chain prevails.
		}
	}
	if err != nil {
		l.host.Fail(fmt.Errorf("load address book: %w", err))
	}
	l.host.Load(rotationFenceKey, &l.rotationFence)
	l.stopIfChainsConflict()
}

func (l *Log) adoptAddressBook(signed authority.Signed) (isNewer bool, err error) {
	book, err := topology.OpenAddressBook(l.host.Genesis.Anchor, l.addressBook.chain, signed)
	if err != nil {
		return false, err
	}
	if l.addressBook.message.Signed != nil && book.Version <= l.addressBook.book.Version {
		return false, nil
	}
	known, next := l.addressBook.book.Find(l.host.ID), book.Find(l.host.ID)
	if known != nil && next != nil && known.Peer != next.Peer && next.Keys.MinGeneration == 0 {
		// The first release replaced a node without revoking its key. The old
		// machine must not fence its replacement when it boots again.
		l.host.Fail(fmt.Errorf("%s has moved to %s: %w", l.host.ID, next.Peer, host.ErrSuperseded))
	}
	if layout := book.GetLayout(l.host.Genesis.Replicas); layout.HasAddedOwner {
		l.host.Layout = layout
	}
	hash := sha256.Sum256(codec.Append(nil, book))
	l.addressBook = addressBook{book, wire.AddressBook{Signed: bytes.Clone(signed)}, authority.GetChain(signed), binary.LittleEndian.Uint64(hash[:])}
	return true, nil
}

// InstallAddressBook stores and gossips a signed address book, if it is newer
// than the current one.
func (l *Log) InstallAddressBook(signed authority.Signed) error {
	if bytes.Equal(signed, l.addressBook.message.Signed) {
		return nil
	}
	book, err := topology.OpenAddressBook(l.host.Genesis.Anchor, l.GetAuthorityChain(), signed)
	if errors.Is(err, authority.ErrSuperseded) && l.isCurrentAddressBook(signed) {
		return nil // An interrupted enrollment has reached the log, but has not replaced the book.
	}
	if err := cmp.Or(err, l.checkRotationFence(signed)); err != nil {
		return err
	}
	if book.IsFence() {
		l.storeRotationFence(signed)
		return nil
	}
	if l.breaksGroups(signed, l.addressBook.book) {
		l.keepRotation(signed)
		return errors.New(partialAdoptionText)
	}
	// Only a rotation can undo a revocation, which a stolen key may have signed.
	if current := l.addressBook.book; book.Version > current.Version && topology.IsSameGeneration(book.Version, current.Version) {
		// Two copies of the admin directory can place an added group differently, but not an initial one.
		if err := book.CheckIncludesFrom(current, l.host.Layout.Owner(topology.GroupID(l.host.Genesis.GroupCount), 0)); err != nil {
			return fmt.Errorf("address book version %d %w, and %w", book.Version, errDivergentBook, err)
		}
	}
	previous := l.addressBook.book
	isNewer, err := l.adoptAddressBook(signed)
	if err == nil && !isNewer {
		return l.checkAddressBookConflict(signed)
	}
	if isNewer {
		l.carryRevocations(previous)
		l.pruneUnadoptedBooks()
		l.host.Put(addressBookKey, 0, &l.addressBook.message)
		l.sendToNeighbors(&l.addressBook.message)
	}
	return err
}

// isCurrentAddressBook reports whether signed is the node's book in any format.
func (l *Log) isCurrentAddressBook(signed authority.Signed) bool {
	current := l.addressBook.book
	book, err := topology.OpenAddressBook(l.host.Genesis.Anchor, l.addressBook.chain, signed)
	return err == nil && book.Version == current.Version && book.HasSameNodes(current)
}

func (l *Log) handleAddressBook(from host.Peer, m *wire.AddressBook) {
	if l.breaksGroups(m.Signed, l.addressBook.book) {
		l.keepRotation(m.Signed)
		return
	}
	err := l.InstallAddressBook(m.Signed)
	if err != nil && !errors.Is(err, authority.ErrSuperseded) { // A peer may just be behind.
		l.host.Logger.Warn("rejected an address book", "peer", from.Node, "error", err)
	}
	if bytes.Equal(m.Signed, l.addressBook.message.Signed) {
		return
	}
	l.joinPeerRevocations(m.Signed)
	if errors.Is(err, errDivergentBook) {
		l.SendAddressBook(from) // Gossip never brings the sender a lower version.
	}
}

// checkAddressBookConflict fails if signed, which is not newer than the current book, has the same version but other nodes,
// or a revocation that the current book lacks. A command takes success to mean that the node has stored its revocations.
func (l *Log) checkAddressBookConflict(signed authority.Signed) error {
	var book topology.AddressBook
	err := l.host.Genesis.Anchor.Open(signed, &book)
	if current := l.addressBook.book; err == nil && book.Version == current.Version && !book.HasSameNodes(current) {
		return fmt.Errorf("this node has a different address book with version %d, from another copy of the admin directory", book.Version)
	}
	if missing := l.addressBook.book.ListMissingRevocations(&book); err == nil && len(missing) > 0 {
		return fmt.Errorf("this node has the later address book version %d from another copy of the admin directory, which lacks the revocations of %v", l.addressBook.book.Version, missing)
	}
	return err
}

// GetAddressBook returns the newest address book, which is immutable.
func (l *Log) GetAddressBook() *topology.AddressBook { return l.addressBook.book }

// MayLackAddressBook reports whether an unverified link has recently announced a newer address book.
func (l *Log) MayLackAddressBook() bool {
	return l.unverifiedBookVersion > l.addressBook.book.Version && !l.host.IsDue(l.unverifiedBookExpiry)
}
