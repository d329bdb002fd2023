package admin

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"

	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/base/endpoint"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// discover returns an observer with the identity in the client directory of meshDirectory, and with the
// addresses that the mesh reports. It rejects revoked nodes. For needsMajority, see learnRevocations.
func discover(ctx context.Context, meshDirectory string, options Options, needsMajority bool) (*Observer, error) {
	directory := meshdirectory.GetClientDirectory(meshDirectory)
	settings, err := client.LoadConfig(directory)
	if err != nil {
		return nil, fmt.Errorf("load the mesh in directory %s: %w", meshDirectory, err)
	}
	if err := endpoint.ValidateList(settings.Endpoints); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(directory, config.SettingsFile), err)
	}
	o := &Observer{Options: options, http: newHTTPClient(settings.TLS), addresses: buildEndpointBook(settings.Endpoints...)}
	// This waits for the mesh to answer, possibly through a revoked node.
	if err := o.fetchPublicAddresses(ctx, o.listNodes()); err != nil {
		return nil, err
	}
	discovered := o.addresses
	o.addresses = buildEndpointBook(settings.Endpoints...)
	hasRevocations, err := o.learnRevocations(ctx, cmp.Or(settings.Replicas, o.layout.Replicas), needsMajority)
	if err != nil || !hasRevocations {
		o.addresses = discovered
		return o, err
	}
	return o, o.fetchPublicAddresses(ctx, o.listNodes())
}

// buildEndpointBook returns a book in which endpoints stand for nodes, whose real IDs are unknown.
func buildEndpointBook(endpoints ...string) (book topology.AddressBook) {
	for _, endpoint := range endpoints {
		book.Nodes = append(book.Nodes, topology.Address{API: endpoint})
	}
	return book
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
