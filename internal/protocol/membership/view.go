// Package membership keeps a node's address book (addressbook.go), the revocations of node keys (keys.go) and the
// authority's chain (authority.go, fence.go). These spread without the registry group, because they may be needed to repair it.
// A node obeys only a part of some books (unadopted.go, activegroups.go), and checks those of moved peers (movedpeers.go).
// The book also gives the neighbors for gossip (neighbors.go).
package membership

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

const (
	// unverifiedBookTimeout exceeds the time between two heartbeats from one node to another.
	unverifiedBookTimeout = 20 * time.Second
	// offerProbeDuration exceeds a node's restart, and the backoff of a redial.
	offerProbeDuration = 6 * time.Second
	offerProbeInterval = 500 * time.Millisecond
)

// View is what one start of a node knows of the mesh's nodes and of the authority's key.
type View struct {
	host            *host.Host
	addressBook     addressBook
	peerRevocations peerRevocations
	unadopted       unadoptedBooks
	rotationFence   wire.AddressBook
	// unverifiedBookVersion is the last newer address book version that an unverified link has announced.
	unverifiedBookVersion uint64
	unverifiedBookExpiry  time.Time
	offer                 offeredBook
	nextOfferRequest      time.Time
	groupList             groupList
}

// New returns a view without nodes.
func New(h *host.Host) *View {
	return &View{host: h, addressBook: addressBook{book: new(topology.AddressBook)}}
}

// Load reads the store, and writes nothing. It must follow the replay of the registry log. initialBook is the address
// book in the node's configuration, and unadoptedBook an earlier result of GetUnadoptedRotation. An error stops the host.
func (v *View) Load(initialBook, unadoptedBook authority.Signed) {
	v.loadAddressBook(v.chooseInitialBook(initialBook))
	v.loadPeerRevocations()
	v.loadUnadoptedBooks(initialBook, unadoptedBook)
}
