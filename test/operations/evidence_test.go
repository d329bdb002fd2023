package operations

import (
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
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// quarantineSharedMembers gets meshtest.SignFirst accepted for round, then waits until
// the evidence against members 4 to 6 is stored.
func quarantineSharedMembers(t *testing.T, mesh *meshtest.Mesh, committee *demo.Committee, round uint64) {
	t.Helper()
	mesh.RequireReason(meshtest.SignFirst(committee, round), certificate.ReasonQuorumMet)
	mesh.RequireConflictRefused(committee, round)
	observer := mesh.OpenAdmin()
	meshtest.WaitUntil(t, func() error {
		status := observer.FetchStatus(t.Context())
		if status.StoredEvidenceCount != 3 {
			return fmt.Errorf("storedEvidenceCount is %d, expected 3", status.StoredEvidenceCount)
		}
		for _, group := range status.Groups {
			for _, node := range group.Nodes {
				if node.Ready && node.StoredEvidenceCount != 3 {
					return fmt.Errorf("storedEvidenceCount of %s is %d, expected 3", node.ID, node.StoredEvidenceCount)
				}
			}
		}
		return nil
	})
}

// quarantineWithoutConflictMark is quarantineSharedMembers after which no owner has marked the conflicting digest.
func quarantineWithoutConflictMark(t *testing.T, mesh *meshtest.Mesh, committee *demo.Committee, round uint64) {
	t.Helper()
	mesh.RequireReason(meshtest.SignFirst(committee, round), certificate.ReasonQuorumMet)
	mesh.WaitForMarks(meshtest.SignFirst(committee, round))
	quarantineSharedMembers(t, mesh, committee, round)
}

func TestEvidenceAndRecordWithOnlyAClientDirectory(t *testing.T) {
	t.Parallel()
	mesh, directory := meshtest.StartMesh(t, 5), t.TempDir()
	committee := mesh.RegisterCommittee("eur")
	quarantineSharedMembers(t, mesh, committee, 7)
	mesh.RunCommand(exitSuccess, "committee").RequireText("eur 1 11 8 7 active")

	original := meshdirectory.GetClientDirectory(mesh.Directory) // may be on another file system
	meshtest.RequireNoError(t, os.CopyFS(meshdirectory.GetClientDirectory(directory), os.DirFS(original)))
	meshtest.RequireNoError(t, os.RemoveAll(original))
	runAsClient := func(expectedStatus int, arguments ...string) meshtest.Output {
		return meshtest.RunCommand(t, expectedStatus, append(arguments, "--directory", directory)...)
	}
	runAsClient(exitSuccess, "status").RequireText("Evidence: 3 stored")
	runAsClient(exitSuccess, "evidence", "list").RequireText("eur/signer-04 stored eur 1 7", "eur/signer-05 stored", "eur/signer-06 stored")
	runAsClient(exitSuccess, "record", "--committee", "eur", "--epoch", "1", "--round", "7").
		RequireText("Owners: node-0,", "Statements: 14", "digest "+meshtest.SignFirst(committee, 7).HeadDigest.String()+" 7 signers", `client "client"`)
	runAsClient(exitError, "record", "--committee", "usd", "--epoch", "1", "--round", "7").RequireText("not_found")
	runAsClient(exitError, "evidence", "export", "--signer", "eur/signer-00").RequireText("no evidence")
	single := runAsClient(exitSuccess, "evidence", "export", "--signer", "eur/signer-05").Stdout
	exportPath := filepath.Join(directory, "evidence.json")
	runAsClient(exitSuccess, "evidence", "export", "--output", exportPath)

	mesh.StopAll()
	meshtest.RequireEqual(t, "valid proof count", strings.Count(meshtest.RunCommand(t, exitSuccess, "evidence", "verify", exportPath).Stdout, "valid:"), 3)
	meshtest.RunCommand(t, exitNegative, "evidence", "verify", "--mesh", "production", exportPath).RequireText(`mesh is "local"`)
	altered := meshtest.WriteFile(t, "altered.json", strings.Replace(single, `"round": "7"`, `"round": "8"`, 1))
	meshtest.RunCommand(t, exitNegative, "evidence", "verify", altered).RequireText("INVALID")
	meshtest.RunCommand(t, exitError, "evidence", "verify", meshtest.WriteFile(t, "empty.json", `{"evidence": []}`)).RequireText("no proof")
}

func TestEvidenceExposure(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	committee := mesh.RegisterCommittee("eur")
	rounds := []uint64{mesh.FindRound(committee, 0), mesh.FindRound(committee, 1)}
	mesh.RequireReason(committee.SignRelease(rounds[0], "all members", 0, demo.MemberCount), certificate.ReasonQuorumMet)
	mesh.RequireReason(committee.SignRelease(1000, "without member 0", 1, demo.MemberCount), certificate.ReasonQuorumMet)
	mesh.RequireReason(committee.SignRelease(1001, "refused", 0, 3), certificate.ReasonBelowThreshold)
	quarantineWithoutConflictMark(t, mesh, committee, rounds[1])

	arguments := []string{"evidence", "exposure", "--signer", committee.GetMemberID(0)}
	mesh.KillNodes(5, 6)
	var exposure reports.Exposure
	mesh.RunCommand(exitSuccess, append(arguments, "--json")...).DecodeJSON(&exposure)
	weights := map[uint64]int{}
	for _, release := range exposure.Releases {
		weights[release.Round] += release.RemainingWeight
	}
	meshtest.RequireEqual(t, "remaining weight by round", weights, map[uint64]int{rounds[0]: 7, rounds[1]: 3})
	mesh.RunCommand(exitSuccess, "evidence", "exposure", "--signer", exposure.PublicKey).RequireText("2 possibly accepted releases")
	mesh.RunCommand(exitError, "evidence", "exposure", "--signer", "unknown").RequireText(`signer "unknown"`)

	pruned := []registry.Range{{Committee: committee.Name, Epoch: committee.Epoch}}
	mesh.ApplyUpdate(&registry.Update{Seals: pruned, Prunes: pruned})
	mesh.KillNodes(7)
	mesh.RunCommand(exitHold, arguments...).RequireText("incomplete: no majority of group 1", `incomplete: committee "eur" epoch 1 was pruned`)
}

func TestCommitteeAndLineageExplainClones(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	mesh.RegisterCommittee("eur")
	clones := demo.NewCommittee(meshdirectory.DefaultMesh, "usd")
	clones.Parent = "snapshot"
	mesh.RunCommand(exitSuccess, "registry", "apply", "--yes", meshtest.WriteFile(t, "registry.jsonl", formatRegistryFile(t, clones.BuildUpdate()))).
		RequireText("warning:", "snapshot")
	mesh.RunCommand(exitSuccess, "committee").RequireText("eur 1 11 11 7 active", "usd 1 11 1 7 disabled")
	mesh.RunCommand(exitSuccess, "committee", "usd").RequireText("shared_lineage (ancestor snapshot)")
	mesh.RunCommand(exitError, "committee", "gbp").RequireText("not registered")
	mesh.RunCommand(exitSuccess, "lineage", "usd/signer-00", "usd/signer-01").RequireText("usd/signer-00 -> snapshot", "usd/signer-01 -> snapshot")
	mesh.RunCommand(exitSuccess, "lineage", "usd/signer-00", "usd/signer-01", "--graphviz").RequireText("digraph", `"usd/signer-01" -> "snapshot"`)
	mesh.RunCommand(exitSuccess, "lineage", "usd/signer-00", "eur/signer-00").RequireText("independent")
}
