package upgrade

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestActivationListsTheExistingKeys(t *testing.T) {
	runOnFixtures(t, []string{"mesh"}, func(t *testing.T, mesh *fixture) {
		mesh.upgradeNodes(allNodes...)
		mesh.RunCommand(exitSuccess, "topology", "activate")
		loaded, err := meshdirectory.LoadMesh(mesh.Directory)
		require.NoError(t, err)
		for _, id := range allNodes {
			expected := topology.HashKey(mesh.LoadNode(id).Credentials.GetLeaf().RawSubjectPublicKeyInfo)
			require.Equal(t, "key hash of "+id.String(), loaded.AddressBook.GetKeys(id).Hash, expected)
		}
		mesh.KillNodes(allNodes...)
		mesh.StartNodes(allNodes...)
		mesh.requireReleasedFacts()
	})
}
