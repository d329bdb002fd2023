package collector

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// retireNode keeps only the revocation of node, so that nothing dials it again.
// The caller holds the mutex.
func (d *Directory) retireNode(node clientwire.Node) {
	d.retiredEndpoints[node.Endpoint] = true
	if d.nodes[node.ID].MinKeyGeneration.IsRetired() {
		return
	}
	d.nodes[node.ID] = knownNode{Node: clientwire.Node{ID: node.ID, MinKeyGeneration: topology.RetiredGeneration}}
	d.nodeIDs = slices.DeleteFunc(slices.Clone(d.nodeIDs), func(id topology.NodeID) bool { return id == node.ID })
}

func (d *Directory) isEndpointRetired(endpoint string) bool {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.retiredEndpoints[endpoint]
}
