package upgrade

import (
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestReleasedMeshEnrollsARecoveryKeyAndRotates(t *testing.T) {
	t.Parallel()
	mesh, recoveryPath := openFixture(t, "mesh.tar.gz"), filepath.Join(t.TempDir(), "recovery-key.pem")
	mesh.StartNodes(allNodes...)
	mesh.RunCommand(exitSuccess, "authority", "enroll", "--recovery-key", recoveryPath)
	mesh.RunCommand(exitSuccess, "authority", "rotate", "--recovery-key", recoveryPath).RequireText("Generation: 2")
	mesh.KillNodes(allNodes...)
	mesh.StartNodes(allNodes...)
	mesh.RequireReason(meshtest.SignFirst(mesh.RegisterCommittee("after-rotation"), 1), certificate.ReasonQuorumMet)
	mesh.requireReleasedFacts()
}
