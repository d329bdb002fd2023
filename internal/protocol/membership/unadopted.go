package membership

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
func (v *View) loadUnadoptedBooks(configured, saved authority.Signed) {
	add := func(signed authority.Signed) {
		isKnown := slices.ContainsFunc(v.unadopted.messages, func(known wire.AddressBook) bool { return bytes.Equal(known.Signed, signed) })
		if !isKnown && signed != nil && !bytes.Equal(signed, v.addressBook.message.Signed) {
			v.unadopted.messages = append(v.unadopted.messages, wire.AddressBook{Signed: bytes.Clone(signed)})
		}
	}
	if book, err := topology.OpenAddressBook(v.host.Genesis.Anchor, v.addressBook.chain, configured); err == nil && book.Shrinks(v.addressBook.book) {
		v.keepRevocations(book.GetKeys, book.Version)
	}
	add(configured) // Its chain prevails over a conflicting one from the disk.
	add(saved)
	storedBook, _ := v.readStoredBook()
	add(storedBook)
	var stored unadoptedBooks
	v.host.Load(unadoptedBooksKey, &stored)
	for _, message := range stored.messages {
		add(message.Signed)
	}
	v.pruneUnadoptedBooks()
}

// GetUnadoptedRotation returns the book from which the node has taken a later authority key than its own book's, or nil.
func (v *View) GetUnadoptedRotation() authority.Signed { return v.unadopted.rotation }

// keepRotation takes only the authority chain and the revocations of signed.
func (v *View) keepRotation(signed authority.Signed) {
	known := v.GetAuthorityChain()
	if chain := authority.GetChain(signed); len(chain) > len(known) && chain.CheckExtends(known) == nil {
		v.keepUnadoptedBook(signed)
	}
}

func (v *View) keepUnadoptedBook(signed authority.Signed) {
	message := wire.AddressBook{Signed: bytes.Clone(signed)}
	v.unadopted.messages = append(v.unadopted.messages, message)
	v.pruneUnadoptedBooks()
	v.host.Put(unadoptedBooksKey, 0, &v.unadopted)
	v.SendToNeighbors(&message)
}

// pruneUnadoptedBooks removes the books that no longer add anything, and applies the rotations among them.
func (v *View) pruneUnadoptedBooks() {
	own, previousChain := v.addressBook.book, v.unadopted.chain
	v.unadopted.chain, v.unadopted.rotation = nil, nil
	v.unadopted.messages = slices.DeleteFunc(v.unadopted.messages, func(message wire.AddressBook) bool {
		book, err := topology.OpenAddressBook(v.host.Genesis.Anchor, v.GetAuthorityChain(), message.Signed)
		if err != nil {
			return true
		}
		if !topology.IsSameGeneration(book.Version, own.Version) {
			v.keepRevocations(book.GetKeys, book.Version)
			chain := authority.GetChain(message.Signed)
			isRepeated := len(chain) == len(v.unadopted.chain)
			v.unadopted.chain, v.unadopted.rotation = chain, message.Signed
			return isRepeated
		}
		return !slices.ContainsFunc(own.ListMissingRevocations(book), func(node topology.NodeID) bool {
			return book.GetKeys(node).MinGeneration == v.GetBookKeys(node).MinGeneration
		})
	})
	if len(v.unadopted.chain) > len(previousChain) {
		v.peerRevocations.changeCount++
		v.host.Logger.Error(partialAdoptionText, "generation", len(v.unadopted.chain))
	}
}

// HashAddressBooks differs between two nodes if their books do, or what they have taken from unadopted ones.
func (v *View) HashAddressBooks() uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	hash := v.addressBook.hash + uint64(len(v.unadopted.chain))
	for _, node := range v.peerRevocations.listNodes() {
		hash = (hash*multiplier+uint64(node))*multiplier + uint64(v.peerRevocations.keys[node].MinGeneration)
	}
	return hash
}

// SendDivergentBooks lets a peer with another hash take what it lacks from this node's books.
func (v *View) SendDivergentBooks(to host.Peer, announced *wire.Gossip) {
	if announced.AddressBookHash == v.HashAddressBooks() {
		return
	}
	if announced.AddressBookVersion == v.addressBook.book.Version {
		v.SendAddressBook(to)
	}
	for index := range v.unadopted.messages {
		v.host.Send(to, &v.unadopted.messages[index])
	}
}
