package release

import (
	"encoding/csv"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// readProcedure returns the shell examples of a page in docs/ from the heading first up to the heading end.
func readProcedure(t *testing.T, page, first, end string) string {
	t.Helper()
	_, text, found := strings.Cut(readRepositoryFile(t, "docs/"+page), "\n"+first+"\n")
	text, _, hasEnd := strings.Cut(text+"\n# End\n", "\n"+end+"\n")
	if !found || !hasEnd {
		t.Fatalf("%s lacks the heading %q or %q", page, first, end)
	}
	return extractShellBlocks(text)
}

// prepareDailyRoll returns a directory with a mesh, the keys of 11 banks and committees.jsonl. The
// script that it returns does the daily roll, and defines a function that gets a release accepted.
func prepareDailyRoll(t *testing.T) (directory, script string) {
	mesh, directory := meshtest.StartMesh(t, 5), t.TempDir()
	meshtest.RequireNoError(t, os.Symlink(mesh.Directory, filepath.Join(directory, "qcmesh-data")))
	runScript(t, directory, `mkdir old; for bank in bank-{01..11}; do qcmesh keygen --output old/$bank.pem --id $bank/signer-1; done > keys.jsonl
		qcmesh registry apply keys.jsonl
		jq -sc '{committee: {name: ("eur", "usd"), threshold: 7, members: map(.lineage.id)}}' keys.jsonl > committees.jsonl`, "jq")
	return directory, readProcedure(t, "registry.md", "## Daily roll", "## Retention") + `
		verify_release() { qcmesh sign --committee eur --epoch "$epoch" --round "$1" --message "$2" "${@:3}" | qcmesh verify -; }
		`
}

func TestDailyRollProcedure(t *testing.T) {
	t.Parallel()
	directory, roll := prepareDailyRoll(t)
	// The check must fail if only one of the two committees gets its epoch.
	requireContains(t, runScript(t, directory, `qcmesh() { if [[ $1 == registry ]]; then grep eur | command qcmesh "$@"; else command qcmesh "$@"; fi; }
		set +e; trap 'echo check failed' ERR
		`+roll), "false\ncheck failed")
	requireContains(t, runScript(t, directory, roll+"verify_release 1 first old/*.pem"), "accept")
	// In the second run, the reconciled day ends tomorrow, and so has the release.
	runScript(t, directory, `date() { [[ $* == *%Y%m%d* ]] && echo 9999123100 || TZ=UTC command date -d "$([[ $* == *yesterday* ]] || echo tomorrow)" "${@: -1}"; }
		`+roll+"verify_release 1 second old/*.pem")
	requireContains(t, runScript(t, directory, `jq -sc 'map([.committee, .round, .client])' acceptances.jsonl`), `[["eur","1","client"]]`)
}

func TestIncidentProcedures(t *testing.T) {
	t.Parallel()
	for _, incident := range []struct{ heading, nextHeading, trigger, expectedReason string }{
		{"### Equivocation", "### Stolen key", "verify_release 2 conflict old/bank-04.pem || [[ $? == 4 ]]", "equivocation"},
		{"### Stolen key", "### Clones", "", "revoked"},
		{"### Clones", "## 2. Assess", "", "shared_lineage"},
	} {
		t.Run(incident.expectedReason, func(t *testing.T) {
			t.Parallel()
			directory, roll := prepareDailyRoll(t)
			output := runScript(t, directory, roll+`verify_release 1 minimal old/bank-0[1-7].pem; verify_release 2 unanimous old/*.pem
				cp old/bank-{0[^4],1?}.pem .; echo '<release/>' > release.xml
				jq -c '.committee.epoch = 9999123100' committees.jsonl | qcmesh registry apply - # registered ahead
				`+incident.trigger+"\n"+
				readProcedure(t, "incidents.md", incident.heading, incident.nextHeading)+readProcedure(t, "incidents.md", "## 2. Assess", "# End"))
			requireContains(t, output, "Signers that do not count: 1 ")
			requireContains(t, output, "2 possibly accepted releases carry")
			_, reissue, _ := strings.Cut(output, "2 possibly accepted releases carry")
			requireContains(t, reissue, "accept (quorum_met): Weight 11")
			rows, err := csv.NewReader(strings.NewReader(runScript(t, directory, "cat recall.csv"))).ReadAll()
			meshtest.RequireNoError(t, err)
			meshtest.RequireEqual(t, "row count of recall.csv", len(rows), 2)
			meshtest.RequireEqual(t, "round, remainingWeight and reasons", []string{rows[1][2], rows[1][4], rows[1][9]}, []string{"1", "6", incident.expectedReason})
			requireContains(t, runScript(t, directory, `qcmesh committee eur --json | jq -c '[.committees[].state]'`), `["sealed","active","active"]`)
		})
	}
}
