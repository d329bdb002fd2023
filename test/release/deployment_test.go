package release

import (
	"os"
	"slices"
	"strings"
	"testing"
)

func TestRollingUpgradeScriptFailsIfAnyStepDoes(t *testing.T) {
	t.Parallel()
	_, section, _ := strings.Cut(readRepositoryFile(t, "docs/operations.md"), "## Rolling upgrade")
	_, script, _ := strings.Cut(section, "```sh\n")
	script, _, _ = strings.Cut(script, "```")
	// Each mock fails if its command line contains $FAILING.
	const mocks = `succeed() { [[ $* != *"$FAILING"* ]]; }
		qcmesh() {
			succeed "$@" || return
			case $* in
			"status --json") echo "{\"protocolMismatch\": $(succeed mismatch && echo false || echo true)}" ;;
			topology*) echo '{"groups": [{"nodes": [{"id": "node-0", "metrics": "a:7002"}, {"id": "node-1", "metrics": "b:7005"}]}]}' ;;
			esac
		}
		ssh() { succeed ssh "$@" && echo "$@"; }
		curl() { succeed "$@"; }
		sleep() { :; }
		`
	for failing, expected := range map[string]struct{ status, restartCount int }{
		"nothing": {0, 2}, "mismatch": {1, 0}, "status --json": {1, 0}, "topology": {1, 0},
		"--safe-to-stop node-1": {1, 1}, "ssh -n b": {1, 1}, "a:7002/readyz": {1, 1}, "b:7005/readyz": {1, 2},
	} {
		runProgram(t, "", 0, "jq", "--version")
		output := runProgram(t, "", expected.status, "env", "FAILING="+failing, "bash", "-c", mocks+script)
		if count := strings.Count(output, "systemctl restart"); count != expected.restartCount {
			t.Errorf("with a failure of %q, %d nodes restarted, expected %d", failing, count, expected.restartCount)
		}
	}
}

// Go stamps a build as dirty if its context lacks a tracked file.
func TestDockerContextHasEveryTrackedFileAndNothingBesideThem(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat(getRepositoryPath(t, ".git")); err != nil {
		t.Skip(err)
	}
	patterns := strings.Split(readRepositoryFile(t, ".dockerignore"), "\n")
	if !slices.Contains(patterns, "*") {
		t.Error(".dockerignore lacks the pattern *, which excludes mesh directories")
	}
	for name := range strings.FieldsSeq(runProgram(t, getRepositoryPath(t, "."), 0, "git", "ls-tree", "--name-only", "HEAD")) {
		if !slices.Contains(patterns, "!"+name) {
			t.Errorf(".dockerignore lacks the line !%s", name)
		}
	}
}
