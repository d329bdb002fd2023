package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// ErrRevoked is wrapped by the error for a revoked identity or node key.
var ErrRevoked = errors.New("revoked")

// NodeRevocations holds each node's minimum key generation. Only ReinstateFrom
// lowers one, so an answer from a node with an old address book restores no trust.
// The zero value revokes nothing. It is safe for concurrent use.
type NodeRevocations struct {
	mutex          sync.RWMutex
	minGenerations map[string]topology.KeyGeneration // by node name
}

// RevokeBelow revokes the keys of the named node below minGeneration. It reports
// whether that is new, in which case the caller must check its open connections.
func (r *NodeRevocations) RevokeBelow(name string, minGeneration topology.KeyGeneration) (isNew bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if minGeneration <= r.minGenerations[name] {
		return false
	}
	if r.minGenerations == nil {
		r.minGenerations = make(map[string]topology.KeyGeneration)
	}
	r.minGenerations[name] = minGeneration
	return true
}

// ReinstateFrom lowers the named node's minimum to minGeneration, if it is higher.
func (r *NodeRevocations) ReinstateFrom(name string, minGeneration topology.KeyGeneration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if minGeneration < r.minGenerations[name] {
		r.minGenerations[name] = minGeneration
	}
}

// GetMinGeneration returns the lowest unrevoked key generation of the named node.
func (r *NodeRevocations) GetMinGeneration(name string) topology.KeyGeneration {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.minGenerations[name]
}

// CheckNode returns an error that wraps ErrRevoked if the key of node is revoked.
func (r *NodeRevocations) CheckNode(node Identity) error {
	if minGeneration := r.GetMinGeneration(node.Name); node.KeyGeneration < minGeneration {
		return fmt.Errorf("the key of %s is %w: it has generation %d, expected at least %d", node.Name, ErrRevoked, node.KeyGeneration, minGeneration)
	}
	return nil
}

// CheckServer returns the node that leaf identifies, or an error unless leaf is a
// node's certificate that is neither expired nor revoked. The caller has
// verified its chain.
func (r *NodeRevocations) CheckServer(leaf *x509.Certificate) (topology.NodeID, error) {
	server, err := FromCertificate(leaf)
	if err != nil {
		return 0, err
	}
	if server.Role != RoleNode {
		return 0, fmt.Errorf("server %q has role %s, expected %s", server.Name, server.Role, RoleNode)
	}
	if err := errors.Join(CheckExpiry(leaf, time.Now()), r.CheckNode(server)); err != nil {
		return 0, err
	}
	return topology.ParseNodeID(server.Name)
}

// RestrictConfig returns a copy of a client's config whose handshakes also run CheckServer.
func (r *NodeRevocations) RestrictConfig(config *tls.Config) *tls.Config {
	restricted := config.Clone()
	restricted.VerifyConnection = func(state tls.ConnectionState) error {
		if _, err := r.CheckServer(state.PeerCertificates[0]); err != nil || config.VerifyConnection == nil {
			return err
		}
		return config.VerifyConnection(state)
	}
	return restricted
}

// CheckExpiry returns an error if leaf has expired by now. TLS checks that only
// in the handshake.
func CheckExpiry(leaf *x509.Certificate, now time.Time) error {
	if now.After(leaf.NotAfter) {
		return fmt.Errorf("the certificate of %q expired at %s", leaf.Subject.CommonName, leaf.NotAfter.Format(time.RFC3339))
	}
	return nil
}
