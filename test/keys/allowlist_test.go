package keys

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

const exitSuperseded = 78

func TestSecondKeyFromTheCAStopsItsNode(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	mesh.KillNodes(4)
	loaded, err := meshdirectory.LoadMesh(mesh.Directory)
	require.NoError(t, err)
	directory := config.GetNodeDirectory(mesh.Directory, 4)
	require.NoError(t, os.Remove(filepath.Join(directory, credentials.KeyFile)))
	require.NoError(t, loaded.CA.Issue(directory, credentials.FromName("node-4"), meshdirectory.LoopbackHost))
	mesh.RunCommand(exitSuperseded, "node", "--id", "node-4").RequireText("does not list the key")
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-4")
	mesh.StartNodes(4)
}

// A rotation of an earlier release could lower a node's minimum generation below that of the key which the node uses.
func TestKeyAboveTheMinimumOfABookWithoutHashesStaysAPeer(t *testing.T) {
	t.Parallel()
	mesh, nodes := meshtest.StartMesh(t, 5), meshtest.ListOwners(0)
	mesh.KillNodes(4)
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-4")
	mesh.StartNodes(4)
	mesh.KillNodes(nodes...)
	loaded, err := meshdirectory.LoadMesh(mesh.Directory)
	require.NoError(t, err)
	listedHash, addresses := loaded.AddressBook.GetKeys(4).Hash, slices.Clone(loaded.AddressBook.Nodes)
	for index := range addresses {
		addresses[index].Keys = topology.KeyState{}
	}
	recoveryKey, err := credentials.ReadPrivateKey[ed25519.PrivateKey](meshdirectory.GetInitialRecoveryKeyPath(mesh.Directory))
	require.NoError(t, err)
	require.NoError(t, loaded.RotateAuthority(recoveryKey, recoveryKey, meshdirectory.Rotation{Book: topology.AddressBook{Nodes: addresses}}))
	mesh.StartNodes(nodes...)
	mesh.RunCommand(exitSuccess, "topology", "activate")
	require.Equal(t, "keys of node-4", backup{t: t, directory: mesh.Directory}.readKeys(4), topology.KeyState{Hash: listedHash})
	mesh.KillNodes(4)
	mesh.StartNodes(4)
}
