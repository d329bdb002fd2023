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

// fallbackEndpoints are the seeds, and the endpoints that only one verifier's report has replaced, except for retired ones.
type fallbackEndpoints struct {
	// unlisted are those of all that no known node has.
	all, unlisted []string
}

// ListLookupTargets returns the known nodes, and the fallback endpoints that are neither among them nor retired.
// The caller must not modify either.
func (d *Directory) ListLookupTargets() (nodeIDs []topology.NodeID, seeds []string) {
	hasLayout := d.GetLayout().Replicas > 0
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.fallbacks == nil {
		d.fallbacks = d.listFallbacks()
	}
	if !hasLayout {
		return nil, d.fallbacks.all
	}
	return d.nodeIDs, d.fallbacks.unlisted
}

// listFallbacks requires the mutex.
func (d *Directory) listFallbacks() *fallbackEndpoints {
	seeds, isListed := d.listSeeds(), make(map[string]bool, len(d.nodeIDs))
	all := slices.Clone(seeds)
	for _, id := range d.nodeIDs {
		node := d.nodes[id]
		if isListed[node.Endpoint] = true; node.previousEndpoint != "" && !slices.Contains(seeds, node.previousEndpoint) {
			all = append(all, node.previousEndpoint)
		}
	}
	all = slices.DeleteFunc(all, func(endpoint string) bool {
		node, isKnown := d.retiredEndpoints[endpoint]
		return isKnown && d.nodes[node].MinKeyGeneration.IsRetired()
	})
	return &fallbackEndpoints{all, slices.DeleteFunc(slices.Clone(all), func(endpoint string) bool { return isListed[endpoint] })}
}
