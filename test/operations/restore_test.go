package operations

import (
	"fmt"
	"os"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/restore"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// requireSealedUntilNextEpoch checks that round is never decided again, and that
// group accepts a certificate of the committee's next epoch.
func requireSealedUntilNextEpoch(t *testing.T, mesh *meshtest.Mesh, committee *demo.Committee, round uint64, group topology.GroupID) {
	t.Helper()
	result := mesh.RequireReason(meshtest.SignConflict(committee, round), certificate.ReasonSealed)
	meshtest.RequireEqual(t, "historyIncomplete", result.HistoryIncomplete, true)
	committee.Epoch++
	state, err := mesh.OpenAdmin().FetchRegistry(t.Context())
	meshtest.RequireNoError(t, err)
	// Only a restore of the registry group makes the new number need a confirmation.
	confirmation := fmt.Sprint(assumeUnusedFlag, "=", state.Groups.GetRestoreID(topology.RegistryGroup) != 0)
	mesh.RunCommand(exitSuccess, "registry", "apply", confirmation, meshtest.WriteFile(t, "registry.jsonl", formatRegistryFile(t, committee.BuildUpdate())))
	mesh.RequireReason(committee.SignRelease(mesh.FindRound(committee, group), "next", 0, demo.MemberCount), certificate.ReasonQuorumMet)
}

func TestRestoreReactivatesAGroupFromABackup(t *testing.T) {
	t.Parallel()
	for name, group := range map[string]topology.GroupID{"registry group": 0, "other group": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mesh, owners := meshtest.StartMesh(t, 10), meshtest.ListOwners(group)
			committees := []*demo.Committee{mesh.RegisterCommittee("before-backup")}
			rollBack := mesh.BackUpDisks(owners...)
			committees = append(committees, mesh.RegisterCommittee("after-backup"))
			var rounds []uint64
			for index, committee := range committees {
				rounds = append(rounds, mesh.FindRound(committee, group))
				mesh.RequireReason(meshtest.SignFirst(committee, rounds[index]), certificate.ReasonQuorumMet)
			}
			rollBack()

			waitForRecoveryState(t, mesh, "qcmesh restore", owners...)
			mesh.RunCommand(exitSuccess, "restore", "--dry-run").RequireText(fmt.Sprintf("groups [%d]", group))
			mesh.RunCommand(exitNegative, "status").RequireText("unavailable 0/5", "stale")
			mesh.RunCommand(exitHold, "verify", "--timeout", "500ms", writeCertificate(t, meshtest.SignConflict(committees[0], rounds[0])))

			var result restore.Result
			mesh.RunCommand(exitSuccess, "restore", "--json").DecodeJSON(&result)
			meshtest.RequireEqual(t, "restored groups", result.Groups, []topology.GroupID{group})
			meshtest.RequireEqual(t, "sealed epoch count", len(result.SealedEpochs), 2)
			mesh.RunCommand(exitSuccess, "status").RequireText("10 of 10 ready")
			for index, committee := range committees {
				requireSealedUntilNextEpoch(t, mesh, committee, rounds[index], group)
			}
		})
	}
}

func TestRestoreOfTheWholeMeshReplaysTheJournalAndImportsEvidence(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	equivocating := mesh.RegisterCommittee("before-backup")
	rollBack := mesh.BackUpDisks(meshtest.ListOwners(0, 1)...)
	rollBackUnnoticed := backUpForUnnoticedRollback(t, mesh, meshtest.ListOwners(0, 1)...)
	lost := mesh.RegisterCommittee("after-backup")
	mesh.RequireReason(meshtest.SignFirst(lost, 1), certificate.ReasonQuorumMet)
	quarantineSharedMembers(t, mesh, equivocating, 1)
	evidencePath := meshtest.WriteFile(t, "evidence.json", mesh.RunCommand(exitSuccess, "evidence", "export").Stdout)

	// The second pass replays a journal that itself contains a restore.
	for _, keepsAnchors := range []bool{true, false} {
		if nodes := meshtest.ListOwners(0, 1); keepsAnchors {
			rollBack()
			waitForRecoveryState(t, mesh, "qcmesh restore", nodes...)
		} else {
			rollBackUnnoticed()
			mesh.RunCommand(exitError, "restore").RequireText("--all")
		}
		mesh.RunCommand(exitSuccess, "restore", "--all", "--evidence", evidencePath).RequireText("Restored groups [0 1]", "2 committees need a new epoch")

		// Registering the lost epoch again must not reopen it.
		mesh.ApplyUpdate(lost.BuildUpdate())
		requireSealedUntilNextEpoch(t, mesh, lost, 1, 1)
		equivocating.Epoch++
		mesh.ApplyUpdate(equivocating.BuildUpdate())
		meshtest.RequireEqual(t, "weight", mesh.RequireReason(meshtest.SignFirst(equivocating, 1), certificate.ReasonBelowThreshold).Weight, 4)
	}
}

func TestRestoreOfTheRegistryGroupRequiresEveryNode(t *testing.T) {
	t.Parallel()
	mesh, owners := meshtest.StartMesh(t, 10), meshtest.ListOwners(0)
	committee := mesh.RegisterCommittee("eur")
	round := mesh.FindRound(committee, 0)
	mesh.RequireReason(meshtest.SignFirst(committee, round), certificate.ReasonQuorumMet)
	mesh.KillNodes(append(owners, 9)...)
	for _, id := range owners {
		meshtest.RequireNoError(t, os.RemoveAll(config.GetDataDirectory(mesh.Directory, id)))
	}
	mesh.RunCommand(exitError, "restore", "--group", "0").RequireText("every owner of group 0 must run")
	meshtest.RequireNoError(t, mesh.Start(owners...))
	waitForRecoveryState(t, mesh, "qcmesh restore", owners...)

	mesh.RunCommand(exitError, "restore").RequireText("--replaced node-9")
	mesh.RunCommand(exitSuccess, "restore", "--replaced", "node-9")
	requireSealedUntilNextEpoch(t, mesh, committee, round, 0)
}
