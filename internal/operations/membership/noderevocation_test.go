package membership

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestThreeReplacedMachinesFromBeforeAGrowthNeedAConfirmation(t *testing.T) {
	book := topology.AddressBook{Nodes: make([]topology.Address, 5), AddedNodes: make([]topology.Address, 1), Growth: topology.GrowthComplete}
	for index := range 3 {
		book.Nodes[index].Keys = topology.KeyState{MinGeneration: 2, MayStillRun: true}
	}
	mesh := &meshdirectory.Mesh{Genesis: registry.Genesis{Replicas: 5}, AddressBook: book}
	manager, groups := New(admin.New(mesh, meshclient.NewOffline(mesh))), []topology.GroupID{0}
	require.ErrorContains(t, manager.CheckReplacedMachines(groups, nil), "--confirm-stopped node-0,node-1,node-2")
	require.NoError(t, manager.CheckReplacedMachines(groups, []topology.NodeID{0}))
}
