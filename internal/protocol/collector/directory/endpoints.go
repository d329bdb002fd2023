package directory

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// GetEndpoints returns the endpoint of each node that is known from an address book above version.
func (d *Directory) GetEndpoints(version uint64) map[topology.NodeID]string {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	endpoints := make(map[topology.NodeID]string)
	for _, id := range d.nodeIDs {
		if node := d.nodes[id]; node.addressBookVersion > version {
			endpoints[id] = node.Endpoint
		}
	}
	return endpoints
}

// GetAddressBookVersion returns the version from which the directory has the address of node.
func (d *Directory) GetAddressBookVersion(node topology.NodeID) uint64 {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.nodes[node].addressBookVersion
}

// ListLookupTargets returns the known nodes, and the fallback endpoints that are neither among them nor retired.
func (d *Directory) ListLookupTargets() (nodeIDs []topology.NodeID, seeds []string) {
	isKnown := make(map[string]bool)
	if d.GetLayout().Replicas > 0 {
		nodeIDs = d.ListNodeIDs()
	}
	for _, id := range nodeIDs {
		isKnown[d.GetNode(id).Endpoint] = true
	}
	return nodeIDs, slices.DeleteFunc(d.listFallbackEndpoints(), func(seed string) bool { return isKnown[seed] || d.isEndpointRetired(seed) })
}

// listFallbackEndpoints returns the seeds, and the endpoints that only one verifier's report has replaced.
func (d *Directory) listFallbackEndpoints() []string {
	seeds := d.ListSeeds()
	endpoints := slices.Clone(seeds)
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for _, id := range d.nodeIDs {
		if previous := d.nodes[id].previousEndpoint; previous != "" && !slices.Contains(seeds, previous) {
			endpoints = append(endpoints, previous)
		}
	}
	return endpoints
}

func (d *Directory) isEndpointRetired(endpoint string) bool {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	node, isKnown := d.retiredEndpoints[endpoint]
	return isKnown && d.nodes[node].MinKeyGeneration.IsRetired()
}
