package eventloop

import (
	"crypto/x509"
	"fmt"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// CheckRevocation returns an error if the registry log revokes the named identity.
func (l *Loop) CheckRevocation(name string) error {
	if _, isRevoked := l.published.revoked.Load(name); isRevoked {
		return fmt.Errorf("identity %q is revoked", name)
	}
	return nil
}

// CheckCaller returns an error if the caller is revoked: a node by its key, and any other identity by its name.
// It also rejects a node that the address book lacks, because a rotation may have dropped its group with its revocations.
func (l *Loop) CheckCaller(caller credentials.Identity) error {
	if caller.Role != credentials.RoleNode {
		return l.CheckRevocation(caller.Name)
	}
	book := l.GetAddressBook()
	if node, err := topology.ParseNodeID(caller.Name); err != nil || !book.Has(node) {
		return fmt.Errorf("address book version %d lacks %s", book.Version, caller.Name)
	}
	return l.published.nodeKeys.CheckNode(caller)
}

// GetNodeRevocations returns the revoked node keys, which the loop keeps current.
func (l *Loop) GetNodeRevocations() *credentials.NodeRevocations { return &l.published.nodeKeys }

func describeKey(leaf *x509.Certificate, node credentials.Identity) topology.NodeKey {
	return topology.NodeKey{Generation: node.KeyGeneration, Hash: topology.HashKey(leaf.RawSubjectPublicKeyInfo)}
}
