package registrylog

import (
	"bytes"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

var unadoptedBooksKey = storage.Key{Space: host.SpaceAddressBook, Round: 2}

const partialAdoptionText = "took only the authority key and the revocations of an address book that lacks an active group, an added owner or a retirement; " +
	"run `qcmesh authority rotate --discard-address-book` from the admin directory that wrote it"

// unadoptedBooks are the address books of which the node obeys only a part: the revocations of a divergent one, and also the
// authority chain of one that breaks its groups. It keeps their signatures, so that it can pass them to any later peer.
type unadoptedBooks struct {
	messages []wire.AddressBook
	// chain is the longest of messages, or nil if none is longer than that of the node's own book.
	chain authority.Chain
	// rotation is the book that has chain.
	rotation authority.Signed
}

func (b *unadoptedBooks) Code(c *codec.Coder) { codec.Slice(c, &b.messages, (*wire.AddressBook).Code) }

// loadUnadoptedBooks must follow loadPeerRevocations.
func (l *Log) loadUnadoptedBooks(configured, saved authority.Signed) {
	add := func(signed authority.Signed) {
		isKnown := slices.ContainsFunc(l.unadopted.messages, func(known wire.AddressBook) bool { return bytes.Equal(known.Signed, signed) })
		if !isKnown && signed != nil && !bytes.Equal(signed, l.addressBook.message.Signed) {
			l.unadopted.messages = append(l.unadopted.messages, wire.AddressBook{Signed: bytes.Clone(signed)})
		}
	}
	if book, err := topology.OpenAddressBook(l.host.Genesis.Anchor, l.addressBook.chain, configured); err == nil && book.Shrinks(l.addressBook.book) {
		l.keepRevocations(book.GetKeys, book.Version)
	}
	add(configured) // Its chain prevails over a conflicting one from the disk.
	add(saved)
	storedBook, _ := l.readStoredBook()
	add(storedBook)
	var stored unadoptedBooks
	l.host.Load(unadoptedBooksKey, &stored)
	for _, message := range stored.messages {
		add(message.Signed)
	}
	l.pruneUnadoptedBooks()
}

// GetUnadoptedRotation returns the book from which the node has taken a later authority key than its own book's, or nil.
func (l *Log) GetUnadoptedRotation() authority.Signed { return l.unadopted.rotation }

// keepRotation takes only the authority chain and the revocations of signed.
func (l *Log) keepRotation(signed authority.Signed) {
	known := l.GetAuthorityChain()
	if chain := authority.GetChain(signed); len(chain) > len(known) && chain.CheckExtends(known) == nil {
		l.keepUnadoptedBook(signed)
	}
}

func (l *Log) keepUnadoptedBook(signed authority.Signed) {
	message := wire.AddressBook{Signed: bytes.Clone(signed)}
	l.unadopted.messages = append(l.unadopted.messages, message)
	l.pruneUnadoptedBooks()
	l.host.Put(unadoptedBooksKey, 0, &l.unadopted)
	l.sendToNeighbors(&message)
}

// pruneUnadoptedBooks removes the books that no longer add anything, and applies the rotations among them.
func (l *Log) pruneUnadoptedBooks() {
	own, previousChain := l.addressBook.book, l.unadopted.chain
	l.unadopted.chain, l.unadopted.rotation = nil, nil
	l.unadopted.messages = slices.DeleteFunc(l.unadopted.messages, func(message wire.AddressBook) bool {
		book, err := topology.OpenAddressBook(l.host.Genesis.Anchor, l.GetAuthorityChain(), message.Signed)
		if err != nil {
			return true
		}
		if !topology.IsSameGeneration(book.Version, own.Version) {
			l.keepRevocations(book.GetKeys, book.Version)
			chain := authority.GetChain(message.Signed)
			isRepeated := len(chain) == len(l.unadopted.chain)
			l.unadopted.chain, l.unadopted.rotation = chain, message.Signed
			return isRepeated
		}
		return !slices.ContainsFunc(own.ListMissingRevocations(book), func(node topology.NodeID) bool {
			return book.GetKeys(node).MinGeneration == l.GetBookKeys(node).MinGeneration
		})
	})
	if len(l.unadopted.chain) > len(previousChain) {
		l.peerRevocations.changeCount++
		l.host.Logger.Error(partialAdoptionText, "generation", len(l.unadopted.chain))
	}
}

// hashAddressBooks differs between two nodes if their books do, or what they have taken from unadopted ones.
func (l *Log) hashAddressBooks() uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	hash := l.addressBook.hash + uint64(len(l.unadopted.chain))
	for _, node := range l.peerRevocations.listNodes() {
		hash = (hash*multiplier+uint64(node))*multiplier + uint64(l.peerRevocations.keys[node].MinGeneration)
	}
	return hash
}

// sendDivergentBooks lets a peer with another hash take what it lacks from this node's books.
func (l *Log) sendDivergentBooks(to host.Peer, announced *wire.Gossip) {
	if announced.AddressBookHash == l.hashAddressBooks() {
		return
	}
	if announced.AddressBookVersion == l.addressBook.book.Version {
		l.SendAddressBook(to)
	}
	for index := range l.unadopted.messages {
		l.host.Send(to, &l.unadopted.messages[index])
	}
}
