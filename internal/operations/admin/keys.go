package admin

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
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

// discoverMesh replaces the endpoints of a client directory with the mesh's addresses, and
// makes later handshakes reject revoked nodes.
func (o *Observer) discoverMesh(ctx context.Context, config client.Config) error {
	endpoints := *o
	// This waits for the mesh to answer, possibly through a revoked node.
	if err := o.fetchPublicAddresses(ctx, o.listNodes()); err != nil {
		return err
	}
	revocations, err := endpoints.fetchRevocations(ctx, topology.Layout{Replicas: cmp.Or(config.Replicas, meshdirectory.DefaultReplicas)})
	if err != nil || revocations == nil {
		return err
	}
	o.http.CloseIdleConnections()
	o.addresses, o.http = endpoints.addresses, newHTTPClient(revocations.RestrictConfig(config.TLS))
	return o.fetchPublicAddresses(ctx, o.listNodes())
}

// fetchRevocations joins the revocations that a group's majority of nodes report, or all that answer,
// because a revoked node omits its own. It returns nil if there is none.
func (o *Observer) fetchRevocations(ctx context.Context, layout topology.Layout) (*credentials.NodeRevocations, error) {
	ctx, cancel := o.startTimeout(ctx)
	defer cancel()
	revocations := new(credentials.NodeRevocations)
	var replyCount, revocationCount atomic.Int64
	var calls errgroup.Group
	calls.SetLimit(2 * layout.Replicas)
	for _, id := range o.listNodes() {
		calls.Go(func() error {
			result := callEach(ctx, o, []topology.NodeID{id}, nodeClient.GetTopology, &qcmeshv1.GetTopologyRequest{PlacementOffset: math.MaxUint32})[0]
			for _, node := range result.response.GetNodes() {
				if revocations.RevokeBelow(node.Id, topology.KeyGeneration(node.MinKeyGeneration)) {
					revocationCount.Add(1)
				}
			}
			if result.err == nil && replyCount.Add(1) >= int64(max(layout.Majority(), 2)) {
				cancel()
			}
			return result.err
		})
	}
	if err := calls.Wait(); replyCount.Load() == 0 {
		return nil, fmt.Errorf("read the revocations of nodes: %w", err)
	}
	if revocationCount.Load() == 0 {
		revocations = nil
	}
	return revocations, nil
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
		if known := o.addresses[status.node].Keys; known.MinGeneration > keys.MinGeneration {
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
