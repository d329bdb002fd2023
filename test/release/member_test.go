package release

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestManualRemovesAMemberFromEveryOpenEpoch(t *testing.T) {
	t.Parallel()
	const lastEpoch = 4
	mesh, directory := meshtest.StartMesh(t, 6), t.TempDir()
	committee := mesh.RegisterCommittee("eur")
	for committee.Epoch = 2; committee.Epoch <= lastEpoch; committee.Epoch++ {
		update := committee.BuildUpdate()
		if committee.Epoch == lastEpoch {
			update.Committees[0].Members = update.Committees[0].Members[1:]
		}
		mesh.ApplyUpdate(update)
	}
	meshtest.RequireNoError(t, os.Symlink(mesh.Directory, filepath.Join(directory, "qcmesh-data")))
	runScript(t, directory, strings.ReplaceAll(readShellBlocks(t, "operations.md", "Remove a member"), "bank-04/signer", committee.GetMemberID(0)), "jq")
	for committee.Epoch = 1; committee.Epoch < lastEpoch; committee.Epoch++ {
		mesh.RequireReason(committee.SignRelease(1, "with the removed member", 0, 7), certificate.ReasonSealed)
	}
	mesh.RequireReason(committee.SignRelease(1, "without it", 1, 8), certificate.ReasonQuorumMet)
}
