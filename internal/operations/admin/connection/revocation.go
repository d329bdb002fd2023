package connection

import (
	"crypto/tls"
	"fmt"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// rejectRevokedServers returns a copy of config that also rejects the node keys
// which addresses revoke.
func rejectRevokedServers(config *tls.Config, addresses []topology.Address) *tls.Config {
	revocations := new(credentials.NodeRevocations)
	for index, address := range addresses {
		revocations.RevokeBelow(topology.NodeID(index).String(), address.Keys.MinGeneration)
	}
	return revocations.RestrictConfig(config)
}

// discardRevokedReplies replaces the reply of each revoked node with an error
// that wraps credentials.ErrRevoked. A revoked node may not know that it is, so the
// address book and the replies of all nodes count.
func (c *Connection) discardRevokedReplies(replies []StatusReply) {
	reported := map[string]topology.KeyState{}
	for _, status := range replies {
		for _, revocation := range status.Response.GetKeyRevocations() {
			if minGeneration := topology.KeyGeneration(revocation.MinKeyGeneration); minGeneration > reported[revocation.NodeId].MinGeneration {
				reported[revocation.NodeId] = topology.KeyState{MinGeneration: minGeneration, AwaitsReplacement: revocation.AwaitsReplacement}
			}
		}
	}
	for index, status := range replies {
		keys := reported[status.Node.String()]
		if known := c.addresses[status.Node].Keys; known.MinGeneration > keys.MinGeneration {
			keys = known
		}
		switch isRevoked := keys.IsRevoked(topology.KeyGeneration(status.Response.GetKeyGeneration())); {
		case keys.MinGeneration.IsRetired():
			replies[index] = StatusReply{Node: status.Node, Err: ErrRetired}
		case isRevoked && keys.AwaitsReplacement:
			replies[index] = StatusReply{Node: status.Node, Err: fmt.Errorf(
				"its key is %w; run `qcmesh topology replace %s`", credentials.ErrRevoked, status.Node)}
		case isRevoked && status.Err == nil:
			replies[index] = StatusReply{Node: status.Node, Err: fmt.Errorf(
				"its key is %w; start the directory that `qcmesh topology replace` wrote", credentials.ErrRevoked)}
		}
	}
}
