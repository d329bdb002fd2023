package operations

import (
	"errors"
	"fmt"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// startWithTwoValues returns a group in which nodes 1 and 2 have accepted one value
// of a ballot of node-0, and nodes 4 and 5 another. All but node-3 are ready.
func startWithTwoValues(t *testing.T, start func(testing.TB, int) *meshtest.Mesh) (*meshtest.Mesh, *demo.Committee) {
	t.Helper()
	mesh := start(t, 6)
	committee := mesh.RegisterCommittee("eur")
	var status *meshclient.Status
	meshtest.WaitUntil(t, func() error {
		if status = mesh.OpenAdmin().FetchStatus(meshtest.NewContext(t)); status.Registry != meshclient.Consistent {
			return fmt.Errorf("the registry is %s", status.Registry)
		}
		return nil
	})
	mesh.StopNodes(mesh.ListOwners(0)...)
	ballot := wire.Ballot{Round: 1000, Incarnation: 1}
	for id, value := range map[topology.NodeID]string{1: "first", 2: "first", 4: "second", 5: "second"} {
		node := mesh.LoadNode(id)
		identity := host.NewIdentity(node.Genesis, node.ID)
		store, err := storage.Open(node.DataDirectory, storage.Options{
			JournalDirectory: node.GetAnchorDirectory(), Owner: codec.Append(nil, &identity), OnDurable: func(storage.Position) {}, OnFailure: func(error) {},
		})
		meshtest.RequireNoError(t, err)
		register := wire.AcceptorState{Index: status.RegistrySize, Promised: ballot, Accepted: ballot, Value: []byte(value)}
		store.Put(storage.Key{Space: host.SpaceAcceptor}, 0, codec.Append(nil, &register))
		meshtest.RequireNoError(t, errors.Join(store.ReleaseJournal(), store.Close()))
	}
	meshtest.RequireNoError(t, mesh.Start(0, 1, 2, 4, 5))
	mesh.Resume()
	return mesh, committee
}

func TestPlainRestoreEndsTheWaitBetweenTwoValuesOfOneBallot(t *testing.T) {
	t.Parallel()
	mesh, committee := startWithTwoValues(t, meshtest.StartMesh)
	mesh.RemoveAnchor(3)
	mesh.StartNodes(3)
	mesh.WaitForStatus(func(node meshclient.NodeStatus) bool { return node.Ready && node.NeedsRestore }, 1, 2, 3, 4, 5)
	mesh.RunCommand(1, "status").RequireText("two values for one registry entry", "`qcmesh restore`")

	mesh.RunCommand(0, "restore", "--yes")
	mesh.RunCommand(0, "status")
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonSealed)
	mesh.RequireReason(meshtest.SignFirst(mesh.RegisterCommittee("usd"), 1), certificate.ReasonQuorumMet)
}

func TestResumeEndsTheWaitBetweenTwoValuesOfOneBallot(t *testing.T) {
	t.Parallel()
	mesh, committee := startWithTwoValues(t, meshtest.StartUndeclaredMesh)
	meshtest.RequireNoError(t, mesh.Start(3))
	mesh.WaitForStatus(func(node meshclient.NodeStatus) bool { return node.NeedsResume }, 3)
	mesh.RunCommand(0, "status").RequireText("two values for one registry entry", "Group 0 waits for an operator")

	mesh.RunCommand(0, "resume", "--yes").RequireText("node-3")
	mesh.RegisterCommittee("usd")
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
}
