package collector

import "github.com/wilhaven/qcmesh/internal/model/topology"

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
