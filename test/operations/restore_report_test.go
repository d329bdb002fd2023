package operations

import (
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/restore"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestRestoreReportsACommitteeWhoseHighestLostEpochIsPruned(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	rollBack := mesh.BackUpDisks(meshtest.ListOwners(0)...)
	committee := mesh.RegisterCommittee("eur")
	pruneEpoch(mesh, committee)
	rollBack()
	waitForAnswers(t, mesh)
	var result restore.Result
	mesh.RunCommand(exitSuccess, "restore", "--all", "--json").DecodeJSON(&result)
	meshtest.RequireEqual(t, "sealed epochs", result.SealedEpochs, []meshclient.EpochName{{Committee: committee.Name, Epoch: committee.Epoch}})
	meshtest.RequireEqual(t, "sealed epoch count", result.SealedEpochCount, 1)
}

func TestSecondRestoreReportsNoSecondRegistrationForAReplay(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	rollBackToFirst := mesh.BackUpDisks(meshtest.ListOwners(0)...)
	committee, rollBackToSecond := mesh.RegisterCommittee("eur"), mesh.BackUpDisks(meshtest.ListOwners(0)...)
	for _, rollBack := range []func(){rollBackToFirst, rollBackToSecond} {
		rollBack()
		waitForAnswers(t, mesh)
		var result restore.Result
		mesh.RunCommand(exitSuccess, "restore", "--all", "--json").DecodeJSON(&result)
		if warnings := strings.Join(result.Warnings, "\n"); strings.Contains(warnings, "registered both") {
			t.Errorf("the warnings are %q, expected none about a second registration", warnings)
		}
		mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonSealed)
	}
}

func TestApplyWarnsOfAnEpochThatARestoreHasSealed(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	committee := mesh.RegisterCommittee("eur")
	mesh.RunCommand(exitSuccess, "restore", "--all")
	update := committee.BuildUpdate()
	mesh.RunCommand(exitSuccess, "registry", "apply", writeRegistryFile(t, update)).RequireText(`committee "eur" epoch 1 stays sealed`)

	next := update.Committees[0]
	next.Epoch++
	update.Committees = append(update.Committees, next)
	for _, applied := range []string{writeRegistryFile(t, update), writeRegistryFile(t, committee.BuildUpdate())} {
		var result struct{ Warnings []string }
		mesh.RunCommand(exitSuccess, "registry", "apply", "--json", assumeUnusedFlag, applied).DecodeJSON(&result)
		meshtest.RequireEqual(t, "warning count with a later epoch", len(result.Warnings), 0)
	}
}
