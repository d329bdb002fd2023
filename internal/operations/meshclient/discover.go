package meshclient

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

// Discover returns an observer with the identity in the client directory of meshDirectory, and with the
// addresses that the mesh reports. It rejects revoked nodes. For needsMajority, see LearnRevocations.
func Discover(ctx context.Context, meshDirectory string, options Options, needsMajority bool) (*Observer, error) {
	directory := meshdirectory.GetClientDirectory(meshDirectory)
	settings, err := client.LoadConfig(directory)
	if err != nil {
		return nil, fmt.Errorf("load the mesh in directory %s: %w", meshDirectory, err)
	}
	if err := endpoint.ValidateList(settings.Endpoints); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(directory, config.SettingsFile), err)
	}
	o := &Observer{Options: options, HTTP: newHTTPClient(settings.TLS), Addresses: buildEndpointBook(settings.Endpoints...)}
	// This waits for the mesh to answer, possibly through a revoked node.
	if err := o.fetchPublicAddresses(ctx, o.ListNodes()); err != nil {
		return nil, err
	}
	discovered := o.Addresses
	o.Addresses = buildEndpointBook(settings.Endpoints...)
	hasRevocations, err := o.LearnRevocations(ctx, cmp.Or(settings.Replicas, o.Layout.Replicas), needsMajority)
	if err != nil || !hasRevocations {
		o.Addresses = discovered
		return o, err
	}
	return o, o.fetchPublicAddresses(ctx, o.ListNodes())
}

// buildEndpointBook returns a book in which endpoints stand for nodes, whose real IDs are unknown.
func buildEndpointBook(endpoints ...string) (book topology.AddressBook) {
	for _, endpoint := range endpoints {
		book.Nodes = append(book.Nodes, topology.Address{API: endpoint})
	}
	return book
}

// DiscardRevokedReplies replaces the reply of each revoked node with an error
// that wraps credentials.ErrRevoked. A revoked node may not know that it is, so the
// address book and the replies of all nodes count.
func (o *Observer) DiscardRevokedReplies(replies []StatusReply) {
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
		if known := o.Addresses.Find(status.Node).Keys; known.MinGeneration > keys.MinGeneration {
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
