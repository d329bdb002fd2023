package registry

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// IdentityRevocations has the names of the revoked identities.
type IdentityRevocations struct {
	names     []string
	nodes     []topology.NodeID
	isRevoked map[string]bool
}

// IsRevoked reports whether the log revokes the named identity.
func (r *IdentityRevocations) IsRevoked(name string) bool { return r.isRevoked[name] }

// IsNodeRevoked reports whether the log revokes the name of node.
func (r *IdentityRevocations) IsNodeRevoked(node topology.NodeID) bool {
	return slices.Contains(r.nodes, node)
}

// ListRevoked returns the revoked identity names in log order.
func (r *IdentityRevocations) ListRevoked() []string { return slices.Clip(r.names) }

func (r *IdentityRevocations) addRevocation(name string) {
	if r.isRevoked[name] {
		return
	}
	setMapEntry(&r.isRevoked, name, true)
	r.names = append(r.names, name)
	if node, err := topology.ParseNodeID(name); err == nil {
		r.nodes = append(r.nodes, node)
	}
}
