package router

import (
	"crypto/tls"
	"crypto/x509"
	"sync/atomic"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/collector"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// Roots follows the trusted CAs through a rotation. It is safe for concurrent use.
type Roots struct {
	initial    *x509.CertPool
	loadPool   func() *x509.CertPool
	newChecker func(*x509.CertPool) collector.VoteChecker
	current    atomic.Pointer[rootSet]
}

type rootSet struct {
	pool    *x509.CertPool
	checker collector.VoteChecker
}

// NewRoots returns roots that trust initial. loadPool, unless it is nil, returns the CAs that are
// trusted now, and may read files.
func NewRoots[C collector.VoteChecker](initial *x509.CertPool, loadPool func() *x509.CertPool, newChecker func(*x509.CertPool) C) *Roots {
	roots := &Roots{initial: initial, loadPool: loadPool, newChecker: func(pool *x509.CertPool) collector.VoteChecker { return newChecker(pool) }}
	roots.current.Store(&rootSet{initial, newChecker(initial)})
	return roots
}

func (r *Roots) reload() *rootSet {
	if r.loadPool != nil {
		if pool := r.loadPool(); pool != r.current.Load().pool {
			r.current.Store(&rootSet{pool, r.newChecker(pool)})
		}
	}
	return r.current.Load()
}

// attachedRoots is a session cache that stores no session. It is the only field of a tls.Config
// that can carry Roots, the client's own certificate and its revocations through Clone.
type attachedRoots struct {
	roots       *Roots
	loadLeaf    func() *x509.Certificate
	revocations *credentials.RevocationWatcher
}

func (attachedRoots) Get(string) (*tls.ClientSessionState, bool) { return nil, false }

func (attachedRoots) Put(string, *tls.ClientSessionState) {}

// AttachTo makes FindAttachedRoots return r, ListOwnLeaves the result of loadLeaf, and FindAttachedRevocations revocations, for config and its clones.
func (r *Roots) AttachTo(config *tls.Config, loadLeaf func() *x509.Certificate, revocations *credentials.RevocationWatcher) {
	config.ClientSessionCache = attachedRoots{r, loadLeaf, revocations}
}

// FindAttachedRevocations returns nil if config has none.
func FindAttachedRevocations(config *tls.Config) *credentials.RevocationWatcher {
	attached, _ := config.ClientSessionCache.(attachedRoots)
	return attached.revocations
}

// ListOwnLeaves returns the attached certificate and those of config.Certificates. It does not use
// config.GetClientCertificate, whose calls the server controls.
func ListOwnLeaves(config *tls.Config) (leaves []*x509.Certificate) {
	if attached, isAttached := config.ClientSessionCache.(attachedRoots); isAttached {
		leaves = append(leaves, attached.loadLeaf())
	}
	for _, keyPair := range config.Certificates {
		if len(keyPair.Certificate) > 0 {
			if leaf, err := x509.ParseCertificate(keyPair.Certificate[0]); err == nil {
				leaves = append(leaves, leaf)
			}
		}
	}
	return leaves
}

// FindAttachedRoots returns nil if config has no attached roots, or has other CAs by now.
func FindAttachedRoots(config *tls.Config) *Roots {
	if attached, isAttached := config.ClientSessionCache.(attachedRoots); isAttached && config.RootCAs == attached.roots.initial {
		return attached.roots
	}
	return nil
}

// Follow returns a copy of config whose CAs UpdateConfig replaces, if they are the current ones.
func (r *Roots) Follow(config *tls.Config) *tls.Config {
	config = config.Clone()
	if config.RootCAs.Equal(r.reload().pool) {
		config.RootCAs = r.initial
	}
	return config
}

// UpdateConfig returns a copy of config for one handshake. Unless config
// has its own CAs, the copy has the current ones.
func (r *Roots) UpdateConfig(config *tls.Config) *tls.Config {
	config = config.Clone()
	if config.RootCAs.Equal(r.initial) {
		config.RootCAs = r.reload().pool
	}
	return config
}

// CheckVote implements collector.VoteChecker. After a failure it reloads the CAs and checks again:
// a node adopts the certificate of a new CA without closing its connections, so a vote can be
// the first thing that the client sees from that CA.
func (r *Roots) CheckVote(acceptance *certificate.Acceptance, vote *certificate.ReceiptVote) error {
	if r.current.Load().checker.CheckVote(acceptance, vote) == nil {
		return nil
	}
	return r.reload().checker.CheckVote(acceptance, vote)
}
