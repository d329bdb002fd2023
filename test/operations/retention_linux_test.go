package operations

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/operations/retention"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestPruneRunsAgainAfterAKillAndLosesNoAcceptance(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	committee := mesh.RegisterCommittee("eur")
	verifier, _ := mesh.OpenClient()
	killAtEachFileOperation(t, func(runAndKill func(...string) bool) {
		signed, exportDirectory := meshtest.SignFirst(committee, 1), t.TempDir()
		mesh.RequireReason(signed, certificate.ReasonQuorumMet)
		committee = registerNextEpoch(mesh, committee)
		arguments := []string{"registry", "prune", "--older-than=0", "--export-directory", exportDirectory}
		runAndKill(append(arguments, "--directory", mesh.Directory)...)
		mesh.RunCommand(exitSuccess, arguments...)
		requirePrunedRefusal(t, verifier, signed)
		paths, err := filepath.Glob(filepath.Join(exportDirectory, "*")) // with any temporary file
		meshtest.RequireNoError(t, err)
		acceptances := readAcceptances(t, paths...)
		isOther := func(acceptance retention.Acceptance) bool { return acceptance.Epoch != signed.Epoch }
		if len(paths) == 0 || len(acceptances) != len(paths) || slices.ContainsFunc(acceptances, isOther) {
			t.Fatalf("files %q have %+v, expected each to have the acceptance of %s", paths, acceptances, signed.Key)
		}
	})
}
