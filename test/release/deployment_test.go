package release

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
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
			topology*) echo '{"groups": [{"nodes": [{"id": "node-0", "metrics": "a:7002"}, {"id": "node-1", "metrics": "[b::1]:7005"}]}]}' ;;
			esac
		}
		ssh() { succeed ssh "$@" && echo "$@"; }
		curl() { succeed "$@"; }
		sleep() { :; }
		`
	for failing, expected := range map[string]struct{ status, restartCount int }{
		"nothing": {0, 2}, "mismatch": {1, 0}, "status --json": {1, 0}, "topology": {1, 0},
		"--safe-to-stop node-1": {1, 1}, "ssh -n b::1 ": {1, 1}, "a:7002/readyz": {1, 1}, "//[b::1]:7005/readyz": {1, 2},
	} {
		runProgram(t, "", 0, "jq", "--version")
		output := runProgram(t, "", expected.status, "env", "FAILING="+failing, "bash", "-c", mocks+script)
		if count := strings.Count(output, "systemctl restart"); count != expected.restartCount {
			t.Errorf("with a failure of %q, %d nodes restarted, expected %d", failing, count, expected.restartCount)
		}
	}
}

func TestInstallationCopiesTheStoresOntoMountedVolumes(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	// Each host is a directory. A newly formatted volume has only lost+found.
	const setup = `printf '%s\n' 'fd00::1 a' 'fd00::2 a' '192.0.2.3 b' '192.0.2.4 b' 'v5.mesh.test. c' 'v6.mesh.test c' > hosts.txt
		ssh() {
			local root=$PWD/hosts/${1#root@}
			mkdir -p "$root/nodes/$node/data/lost+found" && bash -c "${2//\/var\/lib\/qcmesh/$root}"
		}
		`
	steps, _, _ := strings.Cut(readShellBlocks(t, "operations.md", "Install"), "install qcmesh")
	runScript(t, directory, setup+steps, "jq", "tar")
	for _, host := range []string{"fd00::1", "fd00::2", "192.0.2.3", "192.0.2.4", "v5.mesh.test.", "v6.mesh.test"} {
		root := filepath.Join(directory, "hosts", host)
		nodes, err := meshdirectory.ListNodes(root, host)
		meshtest.RequireNoError(t, err)
		meshtest.RequireEqual(t, "node count of "+host, len(nodes), 3)
		for _, id := range nodes {
			if err := storage.Format(config.GetDataDirectory(root, id)); !errors.Is(err, fs.ErrExist) {
				t.Errorf("formatting the volume of %s gives error %v, expected it to hold the store of init", id, err)
			}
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
