package upgrade

import (
	"fmt"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestReleasedMeshRotatesItsAuthorityKey(t *testing.T) {
	runOnFixtures(t, []string{"mesh"}, func(_ *testing.T, mesh *fixture) {
		recoveryPath := mesh.getPath("keys", "recovery.pem")
		mesh.upgradeNodes(allNodes...)
		generation := 3
		if mesh.release == firstRelease {
			mesh.RunCommand(exitError, "authority", "rotate", "--recovery-key", recoveryPath).RequireText("authority enroll")
			mesh.RunCommand(exitSuccess, "authority", "enroll", "--recovery-key", recoveryPath)
			generation = 2
		}
		mesh.RunCommand(exitSuccess, "authority", "rotate", "--recovery-key", recoveryPath).RequireText(fmt.Sprint("Generation: ", generation))
		mesh.KillNodes(allNodes...)
		mesh.StartNodes(allNodes...)
		mesh.RequireReason(meshtest.SignFirst(mesh.RegisterCommittee("after-rotation"), 1), certificate.ReasonQuorumMet)
		mesh.requireReleasedFacts()
	})
}
