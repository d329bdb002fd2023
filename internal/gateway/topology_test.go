package gateway

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/collector"
	"github.com/wilhaven/qcmesh/internal/rpc/router"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func TestVerdictsUseTheAddressesAndRevocationsOfReads(t *testing.T) {
	directory := collector.NewDirectory([]string{"seed:1"}, 0)
	r := &reader{http: &router.CheckedHTTPClient{Directory: directory}}
	r.joinTopology(&qcmeshv1.GetTopologyResponse{AddressBookVersion: 3, Nodes: []*qcmeshv1.Node{{Id: "node-0", Endpoint: "new:1"}}})
	r.joinTopology(&qcmeshv1.GetTopologyResponse{AddressBookVersion: 2, Nodes: []*qcmeshv1.Node{{Id: "node-0", Endpoint: "old:1", MinKeyGeneration: 1}}})
	require.Equal(t, "endpoints", directory.GetEndpoints(0), map[topology.NodeID]string{0: "new:1"})
	require.Equal(t, "generation 0 is rejected", directory.CheckKey(0, 0) != nil, true)
	require.NoError(t, directory.CheckKey(0, 1))
}
