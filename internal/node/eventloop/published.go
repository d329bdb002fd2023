package eventloop

import (
	"crypto/tls"
	"errors"
	"fmt"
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
	revokedCount int
}

func (l *Loop) publish() {
	p := &l.published
	if p.store.Load() != l.store.Store {
		p.store.Store(l.store.Store)
		p.revokedCount = 0
	}
	book, names := l.verifier.Log.GetAddressBook(), l.verifier.Registry.Revocations()[p.revokedCount:]
	if book == p.addressBook.Load() && len(names) == 0 {
		return
	}
	for _, name := range names {
		p.revoked.Store(name, struct{}{})
	}
	p.revokedCount += len(names)
	for node := range topology.NodeID(len(book.Nodes)) {
		p.nodeKeys.RevokeBelow(node.String(), l.verifier.Log.GetKeys(node).MinGeneration)
	}
	l.saveAuthorityGeneration()
	p.addressBook.Store(book)
	l.network.closeMovedLinks(book)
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

// CheckCaller returns an error if the caller is revoked: a node by its key, and
// any other identity by its name.
func (l *Loop) CheckCaller(caller credentials.Identity) error {
	if caller.Role == credentials.RoleNode {
		return l.published.nodeKeys.CheckNode(caller)
	}
	return l.CheckRevocation(caller.Name)
}

// GetNodeRevocations returns the revoked node keys, which the loop keeps current.
func (l *Loop) GetNodeRevocations() *credentials.NodeRevocations { return &l.published.nodeKeys }

// GetPeerIdentity returns the identity at the other end of a TLS connection.
func GetPeerIdentity(state *tls.ConnectionState) (credentials.Identity, error) {
	if state == nil || len(state.PeerCertificates) == 0 {
		return credentials.Identity{}, errors.New("the connection has no TLS certificate")
	}
	return credentials.FromCertificate(state.PeerCertificates[0])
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
