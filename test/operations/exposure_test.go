package operations

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/reports"
	"github.com/wilhaven/qcmesh/internal/operations/restore"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestExposureOfSeveralSigners(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	const lastRound = 1<<64 - 1
	committee, other := mesh.RegisterCommittee("-A1/B2"), mesh.RegisterCommittee("usd")
	mesh.RunCommand(exitSuccess, "evidence", "exposure", "--all").RequireText("0 possibly accepted releases carry any of 0 signers")
	mesh.RequireReason(committee.SignRelease(1, "all members", 0, demo.MemberCount), certificate.ReasonQuorumMet)
	mesh.RequireReason(committee.SignRelease(2, "members 4 to 10", 4, demo.MemberCount), certificate.ReasonQuorumMet)
	mesh.RequireReason(meshtest.SignFirst(other, 3), certificate.ReasonQuorumMet)
	quarantineWithoutConflictMark(t, mesh, committee, lastRound)

	requireWeights := func(expected map[uint64]int, flags ...string) reports.Exposure {
		t.Helper()
		var exposure reports.Exposure
		mesh.RunCommand(exitSuccess, append([]string{"evidence", "exposure", "--json"}, flags...)...).DecodeJSON(&exposure)
		weights := map[uint64]int{}
		for _, release := range exposure.Releases {
			weights[release.Round] = release.RemainingWeight
		}
		meshtest.RequireEqual(t, "remaining weight by round", weights, expected)
		meshtest.RequireEqual(t, "release count", len(exposure.Releases), len(expected))
		return exposure
	}
	all := requireWeights(map[uint64]int{1: 8, 2: 4, lastRound: 4}, "--all")
	meshtest.RequireEqual(t, "signers", all.Releases[0].Signers, []string{"-A1/B2/signer-04", "-A1/B2/signer-05", "-A1/B2/signer-06"})
	requireWeights(map[uint64]int{2: 4, lastRound: 4}, "--all", "--quorum-lost")
	requireWeights(map[uint64]int{1: 6, lastRound: 2}, "--signer="+committee.GetMemberID(0), "--signer="+committee.GetMemberID(1))
	requireWeights(map[uint64]int{1: 8, 2: 4, 3: 5, lastRound: 4}, "--all", "--signer=usd/signer-00,usd/signer-01,usd/signer-10")
	mesh.RunCommand(exitError, "evidence", "exposure").RequireText("--signer SIGNERS or --all")
	mesh.RunCommand(exitError, "evidence", "exposure", "--all", "--csv", "--json").RequireText("at most one")

	disabled := `{"committee": {"name": "new", "epoch": 1, "threshold": 2, "members": ["-A1/B2/signer-03", "-A1/B2/signer-04"]}}`
	disabledPath := meshtest.WriteFile(t, "registry.jsonl", disabled)
	mesh.RunCommand(exitError, "registry", "apply", disabledPath).RequireText("below its threshold of 2", "evidence against 1", "needs --yes")
	mesh.RunCommand(exitSuccess, "registry", "apply", "--yes", disabledPath).RequireText("cannot reach its threshold of 2", "evidence against 1")

	auditorDirectory := t.TempDir()
	mesh.RunCommand(exitSuccess, "identity", "issue", "auditor/risk", "--output", filepath.Join(auditorDirectory, "client"))
	meshtest.RunCommand(t, exitSuccess, "evidence", "exposure", "--all", "--directory", auditorDirectory).RequireText("3 possibly accepted releases carry any of 3 signers")

	pruned := []registry.Range{{Committee: committee.Name, Epoch: committee.Epoch, ThroughRound: 2}}
	mesh.ApplyUpdate(&registry.Update{Seals: pruned, Prunes: pruned})
	output := mesh.RunCommand(exitHold, "evidence", "exposure", "--all", "--csv")
	output.RequireText("The list is incomplete")
	rows, err := csv.NewReader(strings.NewReader(output.Stdout)).ReadAll()
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "header", rows[0][:3], []string{"committee", "epoch", "round"})
	meshtest.RequireEqual(t, "last row", rows[len(rows)-1][:3], []string{"'-A1/B2", "1", "'18446744073709551615"})
}

func TestExposureCoversMembersThatALaterParentMadeRelated(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	committee := mesh.RegisterCommittee("eur")
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	mesh.RequireReason(committee.SignRelease(2, "all members", 0, demo.MemberCount), certificate.ReasonQuorumMet)
	mesh.RequireReason(committee.SignRelease(3, "one of the clones", 1, demo.MemberCount), certificate.ReasonQuorumMet)
	mesh.ApplyUpdate(&registry.Update{Lineage: []registry.Declaration{{ID: committee.GetMemberID(0), Parents: []string{committee.GetMemberID(1)}}}})
	mesh.RequireReason(registerNextEpoch(mesh, committee).SignRelease(4, "related from the start", 0, demo.MemberCount), certificate.ReasonQuorumMet)

	listRows := func(flags ...string) (rows []string) {
		var exposure reports.Exposure
		mesh.RunCommand(exitSuccess, append([]string{"evidence", "exposure", "--json", "--all"}, flags...)...).DecodeJSON(&exposure)
		for _, release := range exposure.Releases {
			rows = append(rows, fmt.Sprint(release.Round, release.RemainingWeight, release.Signers))
		}
		return rows
	}
	meshtest.RequireEqual(t, "rows", listRows(), []string{"1 6 [eur/signer-00 eur/signer-01]", "2 10 [eur/signer-00 eur/signer-01]"})
	meshtest.RequireEqual(t, "rows with a suspect", listRows("--quorum-lost", "--signer=eur/signer-02"), []string{"1 5 [eur/signer-00 eur/signer-01 eur/signer-02]"})
	mesh.RunCommand(exitSuccess, "evidence", "exposure", "--all", "--quorum-lost", "--csv").RequireText("eur/signer-00 eur/signer-01", "1 possibly accepted releases carry any of 2 signers")

	pruned := []registry.Range{{Committee: committee.Name, Epoch: committee.Epoch, ThroughRound: registry.AllRounds}}
	mesh.ApplyUpdate(&registry.Update{Seals: pruned, Prunes: pruned})
	mesh.RunCommand(exitReconcile, "evidence", "exposure", "--all").RequireText(`incomplete: committee "eur" epoch 1`, "lacks only those 1 entirely pruned")
}

func TestExposureIsIncompleteAfterARollback(t *testing.T) {
	t.Parallel()
	lost := newLostEpoch(t)
	lost.mesh.RunCommand(exitSuccess, "evidence", "exposure", "--all") // completes the journal
	lost.rollBack(wholeMachine)
	var exposure reports.Exposure
	lost.mesh.RunCommand(exitHold, "evidence", "exposure", "--all", "--json").DecodeJSON(&exposure)
	meshtest.RequireEqual(t, "incomplete and rolledBack", []bool{exposure.Incomplete, exposure.RolledBack}, []bool{true, true})
}

func TestAuditorsExposureIsIncompleteAfterARollbackPastItsLastRun(t *testing.T) {
	t.Parallel()
	lost, directory := newLostEpoch(t), t.TempDir()
	lost.mesh.RunCommand(exitSuccess, "identity", "issue", "auditor/risk", "--output", filepath.Join(directory, "client"))
	isRolledBack := func(expectedStatus int) bool {
		var exposure reports.Exposure
		meshtest.RunCommand(t, expectedStatus, "--directory", directory, "evidence", "exposure", "--all", "--json").DecodeJSON(&exposure)
		return exposure.RolledBack
	}
	meshtest.RequireEqual(t, "rolledBack at first", isRolledBack(exitSuccess), false)
	lost.rollBack(wholeMachine)
	for range 2 {
		meshtest.RequireEqual(t, "rolledBack after the rollback", isRolledBack(exitHold), true)
	}
	lost.restoreAndRegisterAgain()
	meshtest.RequireEqual(t, "rolledBack after the restore", isRolledBack(exitSuccess), false)
}

func TestAuditorsExposureStaysIncompleteUntilEveryGroupIsRestored(t *testing.T) {
	t.Parallel()
	mesh, directory := meshtest.StartMesh(t, 10), t.TempDir()
	mesh.RunCommand(exitSuccess, "identity", "issue", "auditor/risk", "--output", filepath.Join(directory, "client"))
	runExposure := func(expectedStatus int) meshtest.Output {
		return meshtest.RunCommand(t, expectedStatus, "--directory", directory, "evidence", "exposure", "--all")
	}
	runExposure(exitSuccess)
	path := filepath.Join(directory, "client", "seen-log.json")
	content, err := os.ReadFile(path)
	meshtest.RequireNoError(t, err)
	var seen map[string]any
	meshtest.RequireNoError(t, json.Unmarshal(content, &seen))
	seen["size"] = "1000" // as after a run that saw entries which a rollback has lost
	content, err = json.Marshal(seen)
	meshtest.RequireNoError(t, err)
	meshtest.RequireNoError(t, os.WriteFile(path, content, 0o600))

	mesh.RunCommand(exitSuccess, "restore", "--group", "0", "--yes")
	meshtest.RequireEqual(t, "the output names the file", strings.Contains(runExposure(exitHold).Stderr, path), true)
	mesh.RunCommand(exitSuccess, "restore", "--group", "1", "--yes")
	runExposure(exitSuccess)
	info, err := os.Stat(path)
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "the file's permissions", info.Mode().Perm(), 0o644)
}

func TestExposureIsIncompleteAfterARestoreThatMayLackEpochs(t *testing.T) {
	t.Parallel()
	lost := newLostEpoch(t)
	lost.rollBack(wholeMachine)
	var result restore.Result
	lost.mesh.RunCommand(exitSuccess, "restore", "--all", "--json").DecodeJSON(&result)
	lost.committee.Epoch = result.UnusedEpoch
	lost.mesh.ApplyUpdate(lost.committee.BuildUpdate())
	lost.mesh.RunCommand(exitHold, "evidence", "exposure", "--signer", lost.committee.GetMemberID(0)).RequireText("may have erased whole epochs")
}

func TestDamagedJournalHidesNoRollback(t *testing.T) {
	t.Parallel()
	lost := newLostEpoch(t)
	lost.mesh.RunCommand(exitSuccess, "evidence", "exposure", "--all") // completes the journal
	damagedPath := filepath.Join(meshdirectory.GetAdminDirectory(lost.mesh.Directory), "journal", "0-damaged.proofs")
	meshtest.RequireNoError(t, os.WriteFile(damagedPath, nil, 0o600))
	lost.mesh.RunCommand(exitHold, "evidence", "exposure", "--all").RequireText("cannot be checked for a rollback")
	lost.rollBack(wholeMachine)
	lost.mesh.RunCommand(exitSuccess, "committee").RequireText("the mesh was rolled back")
}

func TestExposureIsIncompleteUntilAnotherCopysLossIsReplayed(t *testing.T) {
	t.Parallel()
	lost := newLostEpoch(t)
	lost.rollBack(wholeMachine)
	lost.mesh.RunCommand(exitSuccess, "restore", "--all")
	meshtest.RunCommand(t, exitHold, "--directory", lost.copyDirectory, "evidence", "exposure", "--all").RequireText("the mesh was rolled back")
	meshtest.RunCommand(t, exitSuccess, "--directory", lost.copyDirectory, "registry", "apply", writeRegistryFile(t, &registry.Update{Lineage: []registry.Declaration{{ID: "image"}}}))
	meshtest.RunCommand(t, exitSuccess, "--directory", lost.copyDirectory, "evidence", "exposure", "--all")
}
