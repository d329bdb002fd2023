package operations

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// backdateJournal makes every update so far look 100 days old.
func backdateJournal(t *testing.T, mesh *meshtest.Mesh) {
	paths, err := filepath.Glob(filepath.Join(meshdirectory.GetAdminDirectory(mesh.Directory), "journal", "*"))
	meshtest.RequireNoError(t, err)
	for _, path := range paths {
		meshtest.RequireNoError(t, os.Chtimes(path, time.Time{}, time.Now().AddDate(0, 0, -100)))
	}
}

func runPrune(mesh *meshtest.Mesh, arguments ...string) (result admin.RetentionResult) {
	mesh.RunCommand(exitSuccess, append([]string{"registry", "prune", "--json"}, arguments...)...).DecodeJSON(&result)
	return result
}

func listEpochNames(epochs []admin.SupersededEpoch) (names []admin.EpochName) {
	for _, epoch := range epochs {
		names = append(names, epoch.EpochName)
	}
	return names
}

func readAcceptances(t *testing.T, paths ...string) (acceptances []admin.Acceptance) {
	for _, path := range paths {
		for line := range strings.Lines(readText(t, path)) {
			var acceptance admin.Acceptance
			meshtest.RequireNoError(t, json.Unmarshal([]byte(line), &acceptance))
			acceptances = append(acceptances, acceptance)
		}
	}
	return acceptances
}

func TestPruneSelectsEpochsBySupersessionAndLastUse(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	idle, ahead, mistaken := mesh.RegisterCommittee("idle"), mesh.RegisterCommittee("ahead"), mesh.RegisterCommittee("mistaken")
	idleSecond := registerNextEpoch(mesh, idle)
	registerNextEpoch(mesh, registerNextEpoch(mesh, ahead))
	registerNextEpoch(mesh, mistaken)
	mesh.ApplyUpdate(&registry.Update{Seals: []registry.Range{{Committee: "mistaken", Epoch: 2, ThroughRound: registry.AllRounds}}})
	mesh.RunCommand(exitSuccess, "registry", "prune", "--older-than", "90d").RequireText("pruned 0 epochs. Another 3 were")
	backdateJournal(t, mesh)
	registerNextEpoch(mesh, idleSecond)
	mesh.RequireReason(meshtest.SignFirst(ahead, 1), certificate.ReasonQuorumMet)

	exportDirectory := filepath.Join(t.TempDir(), "exports")
	mesh.RunCommand(exitSuccess, "registry", "prune", "--older-than", "90d", "--dry-run", "--export-directory", exportDirectory).
		RequireText("idle", "Would seal and prune 1 epochs", `committee "ahead" epoch 1`)
	_, err := os.Stat(exportDirectory)
	meshtest.RequireEqual(t, "absence of the export directory after a dry run", os.IsNotExist(err), true)
	meshtest.RequireEqual(t, "epoch count at 101 days", len(runPrune(mesh, "--older-than", "101d").Epochs), 0)

	result := runPrune(mesh, "--older-than", "90d")
	meshtest.RequireEqual(t, "pruned epochs", listEpochNames(result.Epochs), []admin.EpochName{{Committee: "idle", Epoch: 1}})
	meshtest.RequireEqual(t, "epochs in use", listEpochNames(result.InUseEpochs), []admin.EpochName{{Committee: "ahead", Epoch: 1}, {Committee: "ahead", Epoch: 2}})
	meshtest.RequireEqual(t, "younger epoch count", result.YoungerEpochCount, 1)
	verifier, _ := mesh.OpenClient()
	requirePrunedRefusal(t, verifier, meshtest.SignFirst(idle, 1))
	for _, kept := range []*demo.Committee{idleSecond, ahead, mistaken} {
		mesh.RequireReason(meshtest.SignFirst(kept, 2), certificate.ReasonQuorumMet)
	}
	for _, age := range []string{"90", "-1h", "-1d", "1.5d", ""} {
		mesh.RunCommand(exitError, "registry", "prune", "--older-than="+age).RequireText("such as 90d")
	}
	mesh.RunCommand(exitError, "registry", "prune").RequireText("older-than")
	mesh.RunCommand(exitError, "registry", "prune", "--older-than=0", "--export-directory=").RequireText("expected a directory")
}

func TestPruneExportsEveryAcceptanceOrPrunesNothing(t *testing.T) {
	t.Parallel()
	const roundCount = 200
	mesh := meshtest.StartMesh(t, 10)
	committee := mesh.RegisterCommittee("eur")
	mesh.KillNodes(0, 1)
	acceptRounds(t, mesh, committee, roundCount)
	mesh.StartNodes(0, 1)
	next := registerNextEpoch(mesh, committee)
	mesh.RequireReason(meshtest.SignFirst(next, 1), certificate.ReasonQuorumMet)

	keyPath := generateKeyFile(t)
	key := readText(t, keyPath)
	mesh.RunCommand(exitError, "registry", "prune", "--older-than=0", "--export-directory", keyPath)
	meshtest.RequireEqual(t, "content of the key file", readText(t, keyPath), key)
	exportDirectory := t.TempDir()
	mesh.KillNodes(5, 6, 7)
	mesh.RunCommand(exitError, "registry", "prune", "--older-than=0", "--export-directory", exportDirectory, "--timeout=3s").RequireText("groups [1]")
	mesh.StartNodes(5, 6, 7)
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)

	mesh.KillNodes(3, 4, 8, 9)
	export := runPrune(mesh, "--older-than=0", "--export-directory", exportDirectory).Export
	acceptances := readAcceptances(t, export.Path)
	meshtest.RequireEqual(t, "acceptance counts", []int{export.AcceptanceCount, len(acceptances)}, []int{roundCount, roundCount})
	seenRounds := map[uint64]bool{}
	for _, acceptance := range acceptances {
		signed := meshtest.SignFirst(committee, acceptance.Round)
		if acceptance.Epoch != 1 || seenRounds[acceptance.Round] || !slices.Equal(acceptance.HeadDigest, signed.HeadDigest[:]) || acceptance.Client == "" ||
			len(acceptance.PublicKeys) != demo.Threshold || acceptance.PublicKeys[0] != signed.Signatures[0].PublicKey.String() {
			t.Fatalf("the export has %+v, expected one line for %+v", acceptance, signed)
		}
		seenRounds[acceptance.Round] = true
	}
	verifier, _ := mesh.OpenClient()
	requirePrunedRefusal(t, verifier, meshtest.SignFirst(committee, 1))

	meshtest.RequireEqual(t, "export of a repeated run", runPrune(mesh, "--older-than=0", "--export-directory", exportDirectory).Export, nil)
	files, err := os.ReadDir(exportDirectory)
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "file count", len(files), 1)
}
