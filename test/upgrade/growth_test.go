package upgrade

import "testing"

func TestReleasedMeshGrowsToSixOwners(t *testing.T) {
	runOnFixtures(t, []string{"mesh"}, func(_ *testing.T, mesh *fixture) {
		mesh.upgradeNodes(allNodes...)
		mesh.BeginGrowth()
		mesh.FinishGrowth()
		// Every quorum now has an added owner.
		mesh.KillNodes(0, 1, 5, 6)
		mesh.requireRounds("eur", eurRounds)
		mesh.StartNodes(0, 1, 5, 6)
		mesh.requireReleasedFacts()
	})
}
