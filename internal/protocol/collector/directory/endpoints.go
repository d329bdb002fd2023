package directory

import "slices"

// ListEndpoints returns the seeds and the addresses of the known nodes, except those of retired groups, in ascending order.
func (d *Directory) ListEndpoints() []string {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	endpoints := slices.DeleteFunc(slices.Clone(d.seeds), func(seed string) bool { return d.retiredEndpoints[seed] })
	for _, id := range d.nodeIDs {
		endpoints = append(endpoints, d.nodes[id].Endpoint)
	}
	slices.Sort(endpoints)
	return slices.Compact(endpoints)
}

// ListGroupEndpoints returns the addresses of the owners of each of ListGroups, by slot.
func (d *Directory) ListGroupEndpoints() (groups [][]string) {
	layout := d.GetLayout()
	for _, group := range d.ListGroups() {
		endpoints := make([]string, layout.Replicas)
		for slot := range endpoints {
			endpoints[slot] = d.GetNode(layout.Owner(group, slot)).Endpoint
		}
		groups = append(groups, endpoints)
	}
	return groups
}

// IsEndpointRetired reports whether endpoint was that of a node in a retired group.
func (d *Directory) IsEndpointRetired(endpoint string) bool {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.retiredEndpoints[endpoint]
}

// ListSeeds returns the configured endpoints, of which a verifier has none. The caller must not modify the result.
func (d *Directory) ListSeeds() []string { return d.seeds }
