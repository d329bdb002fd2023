package eventloop

import (
	"sync"
	"sync/atomic"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// publishedState is what other goroutines may read without an event.
type publishedState struct {
	addressBook atomic.Pointer[topology.AddressBook]
	store       atomic.Pointer[storage.Store]
	revoked     sync.Map // identity name to struct{}
	nodeKeys    credentials.NodeRevocations
	// revokedCount is the number of the registry's revocations in revoked.
	revokedCount        int
	peerRevocationCount int
	// registryChanges gets a signal when the address book or logSize has changed.
	registryChanges chan struct{}
	logSize         uint64
}

// publish copies the verifier's store, address book and revocations to l.published. It runs after
// every Flush, and returns early unless the address book or the revocations have changed.
func (l *Loop) publish() {
	p := &l.published
	if p.store.Load() != l.store.Store {
		p.store.Store(l.store.Store)
		p.revokedCount = 0 // The verifier is a new start, whose registry log may be shorter.
	}
	if size := l.verifier.Registry.Size(); size != p.logSize {
		p.logSize = size
		p.signalRegistryChange()
	}
	book, names := l.verifier.Log.Members.GetAddressBook(), l.verifier.Registry.Identities.ListRevoked()[p.revokedCount:]
	peerRevocationCount := l.verifier.Log.Members.CountPeerRevocations()
	if book == p.addressBook.Load() && len(names) == 0 && peerRevocationCount == p.peerRevocationCount {
		return
	}
	p.peerRevocationCount = peerRevocationCount
	for _, name := range names {
		p.revoked.Store(name, struct{}{})
	}
	p.revokedCount += len(names)
	previous := p.addressBook.Load()
	isRotated := previous != nil && book.Version > previous.Version && !topology.IsSameGeneration(book.Version, previous.Version)
	for node := range book.All() {
		minGeneration := l.verifier.Log.Members.GetKeys(node).MinGeneration
		p.nodeKeys.RevokeBelow(node.String(), minGeneration)
		if isRotated {
			p.nodeKeys.ReinstateFrom(node.String(), minGeneration)
		}
	}
	l.saveAuthorityGeneration()
	p.addressBook.Store(book)
	p.signalRegistryChange()
	l.network.closeMovedLinks(book)
}

// GetAddressBook returns the newest address book, which is immutable.
func (l *Loop) GetAddressBook() *topology.AddressBook { return l.published.addressBook.Load() }

// SubscribeToRegistry returns a channel that gets a signal after the registry log or the address
// book has changed. Call it once, before Run.
func (l *Loop) SubscribeToRegistry() <-chan struct{} {
	l.published.registryChanges = make(chan struct{}, 1)
	return l.published.registryChanges
}

func (p *publishedState) signalRegistryChange() {
	select {
	case p.registryChanges <- struct{}{}:
	default:
	}
}
