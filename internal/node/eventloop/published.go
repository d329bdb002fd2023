package eventloop

import (
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/rpc/identity"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// publishedState is what other goroutines may read without an event.
type publishedState struct {
	addressBook atomic.Pointer[topology.AddressBook]
	store       atomic.Pointer[storage.Store]
	revoked     sync.Map // identity name to struct{}
	// revokedCount is the number of the registry's revocations in revoked.
	revokedCount int
}

func (l *Loop) publish() {
	p := &l.published
	if l.store != nil && p.store.Load() != l.store {
		p.store.Store(l.store)
		p.revokedCount = 0
	}
	if book := l.verifier.Log.GetAddressBook(); book != p.addressBook.Load() {
		p.addressBook.Store(book)
		l.network.closeMovedLinks(book)
	}
	for _, name := range l.verifier.Registry.Revocations()[p.revokedCount:] {
		p.revoked.Store(name, struct{}{})
		p.revokedCount++
	}
}

// GetAddressBook returns the newest address book, which is immutable.
func (l *Loop) GetAddressBook() *topology.AddressBook { return l.published.addressBook.Load() }

// CheckRevocation returns an error if the registry log revokes the named identity.
func (l *Loop) CheckRevocation(name string) error {
	if _, isRevoked := l.published.revoked.Load(name); isRevoked {
		return fmt.Errorf("identity %q is revoked", name)
	}
	return nil
}

// GetPeerIdentity returns the identity at the other end of a TLS connection.
func GetPeerIdentity(state *tls.ConnectionState) (identity.Identity, error) {
	if state == nil || len(state.PeerCertificates) == 0 {
		return identity.Identity{}, errors.New("the connection has no TLS certificate")
	}
	return identity.FromCertificate(state.PeerCertificates[0])
}

// Stats is a snapshot of the loop's counters.
type Stats struct {
	storage.Stats
	SentMessageCount    uint64
	PeerConnectionCount int
}

// GetStats returns the current counters.
func (l *Loop) GetStats() Stats {
	return Stats{l.published.store.Load().GetStats(), l.network.sentCount.Load(), int(l.network.linkCount.Load())}
}
