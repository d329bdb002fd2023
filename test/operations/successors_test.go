package operations

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/restore"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// rollEpochs runs the daily roll of docs/registry.md, and returns the new epochs.
func rollEpochs(t *testing.T, mesh *meshtest.Mesh) map[string]uint64 {
	t.Helper()
	return rollEpochsWithStatus(t, mesh, exitSuccess)
}

func rollEpochsWithStatus(t *testing.T, mesh *meshtest.Mesh, expectedStatus int) map[string]uint64 {
	t.Helper()
	path := filepath.Join(t.TempDir(), "next.jsonl")
	mesh.RunCommand(expectedStatus, "registry", "successors", "--output", path)
	mesh.RunCommand(exitSuccess, "registry", "apply", path)
	return readSuccessorEpochs(t, path)
}

func TestRestorePrintsASummaryAndTheDailyRollGoesOn(t *testing.T) {
	t.Parallel()
	const copyCount = 200
	mesh := meshtest.StartMesh(t, 6)
	committee, ended, disabled := mesh.RegisterCommittee("eur"), mesh.RegisterCommittee("ended"), mesh.RegisterCommittee("disabled")
	update := &registry.Update{Seals: []registry.Range{{Committee: ended.Name, Epoch: 1, ThroughRound: registry.AllRounds}}}
	for index := range demo.MemberCount - demo.Threshold + 1 {
		update.RevokedSigners = append(update.RevokedSigners, disabled.GetMemberID(index))
	}
	for index := range copyCount {
		definition := committee.BuildUpdate().Committees[0]
		definition.Name = fmt.Sprint("copy-", index)
		update.Committees = append(update.Committees, definition)
	}
	mesh.ApplyUpdate(update)
	epochs := rollEpochsWithStatus(t, mesh, exitNegative)
	meshtest.RequireEqual(t, "rolled committees", len(epochs), copyCount+1)
	meshtest.RequireEqual(t, "epoch after a roll", epochs["eur"], 2)

	output := mesh.RunCommand(exitSuccess, "restore", "--all")
	output.RequireText("203 committees need a new epoch", "and 193 more", "ended their highest epoch: ended", "cannot reach the threshold: disabled", "registry apply "+getSuccessorPath(mesh))
	if lineCount := strings.Count(output.Stdout+output.Stderr, "\n"); lineCount > 40 {
		t.Fatalf("the restore printed %d lines, expected at most 40:\n%s%s", lineCount, output.Stderr, output.Stdout)
	}
	paths, err := filepath.Glob(filepath.Join(meshdirectory.GetAdminDirectory(mesh.Directory), "restore-*.json"))
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "result files", len(paths), 1)
	var result restore.Result
	meshtest.RequireNoError(t, json.Unmarshal([]byte(readText(t, paths[0])), &result))
	meshtest.RequireEqual(t, "sealed epochs in the file", len(result.SealedEpochs), copyCount+3)
	epochs = readSuccessorEpochs(t, result.SuccessorFile)
	meshtest.RequireEqual(t, "successor count", len(epochs), copyCount+1)
	meshtest.RequireEqual(t, "successor", epochs["eur"], result.UnusedEpoch)

	mesh.RunCommand(exitSuccess, "registry", "apply", result.SuccessorFile)
	for day, expectedStatus := range []int{exitNegative, exitSuccess} {
		epochs = rollEpochsWithStatus(t, mesh, expectedStatus)
		mesh.RunCommand(exitSuccess, "registry", "apply", "--yes", meshtest.WriteFile(t, "seal.jsonl", `{"seal": {"committee": "disabled", "epoch": 1}}`))
		meshtest.RequireEqual(t, "rolled committees", len(epochs), copyCount+1)
		committee.Epoch = epochs["eur"]
		meshtest.RequireEqual(t, "rolled epoch", committee.Epoch, result.UnusedEpoch+uint64(day)+1)
		mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	}
	// Retention ends the epochs from before the restore, and those after it.
	meshtest.WaitUntil(t, func() error {
		mesh.RunCommand(exitSuccess, "registry", "prune", "--older-than", "1ms")
		state, err := mesh.OpenAdmin().FetchRegistry(t.Context())
		meshtest.RequireNoError(t, err)
		for _, number := range state.Epochs.ListEpochNumbers("eur") {
			if isPruned := state.FindEpoch("eur", number).IsPruned(registry.AllRounds); isPruned != (number < committee.Epoch) {
				return fmt.Errorf("epoch %d is pruned: %t", number, isPruned)
			}
		}
		return nil
	})
	mesh.RequireReason(meshtest.SignFirst(committee, 2), certificate.ReasonQuorumMet)
}

func TestSuccessorsOfAnotherGroupsRestoreContinueTheNumbers(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	committee := mesh.RegisterCommittee("eur")
	mesh.RunCommand(exitSuccess, "restore", "--group", "1")
	meshtest.RequireEqual(t, "successors", readSuccessorEpochs(t, getSuccessorPath(mesh)), map[string]uint64{"eur": 2})
	mesh.RunCommand(exitError, "registry", "successors", "--output", writeRegistryFile(t, committee.BuildUpdate())).RequireText("only committees")
	// The daily roll also replaces the restore's file.
	meshtest.RequireEqual(t, "rolled epochs", rollEpochs(t, mesh), map[string]uint64{"eur": 2})
}
