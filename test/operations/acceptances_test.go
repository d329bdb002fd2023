package operations

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

const sinceEver = "--since=2000-01-01T00:00:00+01:00"

// acceptAtAllOwners returns a time after every owner's mark for the release.
func acceptAtAllOwners(t *testing.T, mesh *meshtest.Mesh, committee *demo.Committee, round uint64) string {
	t.Helper()
	verifier, endpoints := mesh.OpenClient()
	for _, endpoint := range endpoints {
		result, err := verifier.VerifyAt(meshtest.NewContext(t), endpoint, meshtest.SignFirst(committee, round))
		meshtest.RequireNoError(t, err)
		meshtest.RequireEqual(t, "reason", result.Reason, certificate.ReasonQuorumMet)
	}
	return takeTimestamp()
}

// takeTimestamp returns a time in a later millisecond than every earlier event.
func takeTimestamp() string {
	time.Sleep(2 * time.Millisecond)
	return time.Now().Format(time.RFC3339Nano)
}

func listAcceptedRounds(t *testing.T, directory string, expectedStatus int, flags ...string) (rounds []uint64) {
	t.Helper()
	output := meshtest.RunCommand(t, expectedStatus, append([]string{"acceptances", "--directory", directory}, flags...)...)
	for _, acceptance := range readAcceptances(t, meshtest.WriteFile(t, "lines.jsonl", output.Stdout)) {
		rounds = append(rounds, acceptance.Round)
	}
	slices.Sort(rounds)
	return rounds
}

func TestAuditorListsAcceptancesOfPeriod(t *testing.T) {
	t.Parallel()
	mesh, auditor := meshtest.StartMesh(t, 10), t.TempDir()
	mesh.RunCommand(exitSuccess, "identity", "issue", "auditor/risk", "--output", filepath.Join(auditor, "client"))
	meshtest.RequireEqual(t, "rounds of an empty registry", listAcceptedRounds(t, auditor, exitSuccess, sinceEver), nil)
	eur, usd := mesh.RegisterCommittee("eur"), mesh.RegisterCommittee("usd")
	first, second := mesh.FindRound(eur, 0), mesh.FindRound(eur, 1)
	boundary := acceptAtAllOwners(t, mesh, eur, first)
	acceptAtAllOwners(t, mesh, eur, second)
	afterPruned := acceptAtAllOwners(t, mesh, usd, 1000)
	mesh.RequireReason(meshtest.SignFirst(eur, first), certificate.ReasonQuorumMet)
	mesh.RequireReason(eur.SignRelease(1001, "too few", 0, 1), certificate.ReasonBelowThreshold)

	meshtest.RequireEqual(t, "rounds until the boundary", listAcceptedRounds(t, auditor, exitSuccess, sinceEver, "--until", boundary), []uint64{first})
	meshtest.RequireEqual(t, "rounds since the boundary", listAcceptedRounds(t, auditor, exitSuccess, "--since", boundary), []uint64{second, 1000})
	meshtest.RequireEqual(t, "rounds of usd", listAcceptedRounds(t, auditor, exitSuccess, sinceEver, "--committee", "usd"), []uint64{1000})
	mesh.RunCommand(exitError, "acceptances").RequireText("since")
	mesh.RunCommand(exitError, "acceptances", "--since", "2027-01-08").RequireText("RFC 3339")
	mesh.RunCommand(exitError, "acceptances", "--since", boundary, "--until", boundary).RequireText("expected a time after --since")
	mesh.RunCommand(exitError, "acceptances", sinceEver, "--committee", "gbp").RequireText(`"gbp" is not registered`)

	lines := mesh.RunCommand(exitSuccess, "acceptances", sinceEver, "--committee", "usd").Stdout
	const third = 2000
	acceptAtAllOwners(t, mesh, mesh.RegisterCommittee("chf"), third)
	registerNextEpoch(mesh, usd)
	exported := readText(t, runPrune(mesh, "--older-than=0", "--export-directory", t.TempDir()).Export.Path)
	// Until anti-entropy has joined the owners' marks, two majorities may report different times.
	timeField := regexp.MustCompile(`"time":"[^"]+"`)
	meshtest.RequireEqual(t, "exported lines", timeField.ReplaceAllString(exported, "TIME"), timeField.ReplaceAllString(lines, "TIME"))

	meshtest.RequireEqual(t, "rounds after the prune", listAcceptedRounds(t, auditor, exitReconcile, sinceEver), []uint64{min(first, second), max(first, second), third})
	meshtest.RequireEqual(t, "rounds since a pruned release", listAcceptedRounds(t, auditor, exitReconcile, "--since", boundary), []uint64{second, third})
	meshtest.RequireEqual(t, "rounds since the last pruned release", listAcceptedRounds(t, auditor, exitSuccess, "--since", afterPruned), []uint64{third})
	// An owner with an empty disk assumes that everything before its start is pruned.
	mesh.KillNodes(1)
	meshtest.RequireNoError(t, os.RemoveAll(config.GetDataDirectory(mesh.Directory, 1)))
	mesh.StartNodes(1)
	meshtest.RequireEqual(t, "rounds of usd since then", listAcceptedRounds(t, auditor, exitSuccess, "--since", afterPruned, "--committee", "usd"), nil)
	if output := mesh.RunCommand(exitSuccess, "acceptances", "--committee", "eur", "--since=2999-01-01t00:00:00z"); !strings.Contains(output.Stderr, "omits every release") {
		t.Errorf("standard error is %q for a future --since, expected a warning", output.Stderr)
	}

	mesh.KillNodes(meshtest.ListOwners(1)...)
	meshtest.RequireEqual(t, "rounds without group 1", listAcceptedRounds(t, auditor, exitHold, sinceEver, "--committee", "eur"), []uint64{first})
}

// The stopped owners may have held a request in the period, whose time a later acceptance would keep.
func TestPeriodIsIncompleteUntilEveryOwnerAnswers(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	boundary := acceptAtAllOwners(t, mesh, mesh.RegisterCommittee("eur"), 1)
	mesh.KillNodes(0, 1)
	output := mesh.RunCommand(exitHold, "acceptances", sinceEver, "--until", boundary)
	if !strings.Contains(output.Stderr, "[node-0 node-1] did not answer") || strings.Count(output.Stdout, "\n") != 1 {
		t.Fatalf("the output is %+v, expected one line and a message that names node-0 and node-1", output)
	}
	mesh.StartNodes(0, 1)
	meshtest.RequireEqual(t, "rounds with all owners", listAcceptedRounds(t, mesh.Directory, exitSuccess, sinceEver, "--until", boundary), []uint64{1})
}

func TestAcceptancesAfterARestoreAreIncomplete(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	committee := mesh.RegisterCommittee("eur")
	owners := meshtest.ListOwners(0)
	rollBack := mesh.BackUpDisks(owners...)
	acceptAtAllOwners(t, mesh, committee, 1)
	rollBack()
	waitForRecoveryState(t, mesh, "qcmesh restore", owners...)
	mesh.RunCommand(exitSuccess, "restore")
	if output := mesh.RunCommand(exitHold, "acceptances", sinceEver); !strings.Contains(output.Stderr, `"eur" epoch 1`) {
		t.Fatalf("standard error is %q, expected it to name epoch 1", output.Stderr)
	}
	mesh.RunCommand(exitHold, "acceptances", "--since", time.Now().Add(30*time.Minute).Format(time.RFC3339))
	mesh.RunCommand(exitSuccess, "acceptances", "--since", time.Now().Add(2*time.Hour).Format(time.RFC3339))
}
