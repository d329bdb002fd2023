package admin

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// rejectRevokedServers returns a copy of config that also rejects the node keys
// which book revokes.
func rejectRevokedServers(config *tls.Config, book *topology.AddressBook) *tls.Config {
	revocations := new(credentials.NodeRevocations)
	for node, address := range book.All() {
		revocations.RevokeBelow(node.String(), address.Keys.MinGeneration)
	}
	return revocations.RestrictConfig(config)
}

// discoverMesh replaces the endpoints of a client directory with the mesh's addresses, and
// makes later handshakes reject revoked nodes.
func (o *Observer) discoverMesh(ctx context.Context, replicas int, needsMajority bool) error {
	endpoints := o.addresses
	// This waits for the mesh to answer, possibly through a revoked node.
	if err := o.fetchPublicAddresses(ctx, o.listNodes()); err != nil {
		return err
	}
	replicas, discovered := cmp.Or(replicas, o.layout.Replicas), o.addresses
	o.addresses = endpoints
	hasRevocations, err := o.learnRevocations(ctx, replicas, needsMajority)
	if err != nil || !hasRevocations {
		o.addresses = discovered
		return err
	}
	return o.fetchPublicAddresses(ctx, o.listNodes())
}

// discardRevokedReplies replaces the reply of each revoked node with an error
// that wraps credentials.ErrRevoked. A revoked node may not know that it is, so the
// address book and the replies of all nodes count.
func (o *Observer) discardRevokedReplies(replies []statusReply) {
	reported := map[string]topology.KeyState{}
	for _, status := range replies {
		for _, revocation := range status.response.GetKeyRevocations() {
			if minGeneration := topology.KeyGeneration(revocation.MinKeyGeneration); minGeneration > reported[revocation.NodeId].MinGeneration {
				reported[revocation.NodeId] = topology.KeyState{MinGeneration: minGeneration, AwaitsReplacement: revocation.AwaitsReplacement}
			}
		}
	}
	for index, status := range replies {
		keys := reported[status.node.String()]
		if known := o.addresses.Find(status.node).Keys; known.MinGeneration > keys.MinGeneration {
			keys = known
		}
		switch isRevoked := keys.IsRevoked(topology.KeyGeneration(status.response.GetKeyGeneration())); {
		case keys.MinGeneration.IsRetired():
			replies[index] = statusReply{node: status.node, err: errRetired}
		case isRevoked && keys.AwaitsReplacement:
			replies[index] = statusReply{node: status.node, err: fmt.Errorf(
				"its key is %w; run `qcmesh topology replace %s`", credentials.ErrRevoked, status.node)}
		case isRevoked && status.err == nil:
			replies[index] = statusReply{node: status.node, err: fmt.Errorf(
				"its key is %w; start the directory that `qcmesh topology replace` wrote", credentials.ErrRevoked)}
		}
	}
}
