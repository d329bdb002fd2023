package release

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

var (
	// shellBlock matches commands and, if the page shows it, their standard output.
	shellBlock   = regexp.MustCompile("(?s)```sh\n(.*?)```\n(?:```text\n(.*?)```)?")
	excerptBlock = regexp.MustCompile("(?s)```(python|xml)\n(.*?)```")
)

// stopJobsOnExit keeps a script's background gateway from outliving it.
const stopJobsOnExit = "trap 'kill $(jobs -p) || true; wait' EXIT\n"

// startTutorialMesh runs the tutorial's first block in a directory like the checkout's root, and returns that directory and the other blocks.
// The mesh directory already exists, because the default ports may be in use.
func startTutorialMesh(t *testing.T) (directory string, blocks [][]string) {
	directory, blocks = t.TempDir(), shellBlock.FindAllStringSubmatch(readRepositoryFile(t, "docs/tutorial.md"), -1)
	mesh := meshtest.CreateMesh(t, meshdirectory.Options{NodeCount: 6}, 0)
	runProgram(t, directory, 0, "cp", "-r", getRepositoryPath(t, "examples"), ".")
	meshtest.RequireNoError(t, os.Symlink(mesh.Directory, filepath.Join(directory, "examples/python/qcmesh-data")))
	// With exec, the end of the test signals qcmesh instead of the shell.
	script := fmt.Sprintf("qcmesh() { exec %q \"$@\"; }\n%s", meshtest.GetExecutable(t), blocks[0][1])
	startServer(t, directory, nil, "bash", "-euc", script)
	mesh.WaitForStatus(func(status meshclient.NodeStatus) bool { return status.Ready }, mesh.ListOwners(0)...)
	return directory, blocks[1:]
}

func TestTutorialPrintsWhatThePageShows(t *testing.T) {
	t.Parallel()
	const separator = "=== end of block"
	directory, blocks := startTutorialMesh(t)
	script := stopJobsOnExit
	for _, block := range blocks {
		script += block[1] + "echo " + separator + "\n"
	}
	// The ledger knows these certificates' UETR, so the tutorial never sends them.
	script += "for name in second resent changed; do qcmesh verify $name.json; done"
	outputs := strings.Split(runScript(t, directory, script, "python3", "sqlite3"), separator+"\n")
	comparedCount := 0
	for index, block := range blocks {
		if block[2] != "" {
			meshtest.RequireEqual(t, "output of\n"+block[1], outputs[index], block[2])
			comparedCount++
		}
	}
	meshtest.RequireEqual(t, "number of compared outputs", comparedCount, strings.Count(readRepositoryFile(t, "docs/tutorial.md"), "```text"))
}

func TestTutorialQuotesTheExampleFiles(t *testing.T) {
	t.Parallel()
	paths := map[string]string{"python": "examples/python/pay.py", "xml": "examples/python/pacs009.xml"}
	excerpts := excerptBlock.FindAllStringSubmatch(readRepositoryFile(t, "docs/tutorial.md"), -1)
	meshtest.RequireEqual(t, "number of excerpts", len(excerpts), len(paths))
	for _, excerpt := range excerpts {
		requireContains(t, readRepositoryFile(t, paths[excerpt[1]]), excerpt[2])
	}
}

func TestTutorialLedgerPaysOnceUnderConcurrencyAndKills(t *testing.T) {
	t.Parallel()
	directory, blocks := startTutorialMesh(t)
	runScript(t, directory, stopJobsOnExit+blocks[0][1]+`tail -n 1 registry.jsonl | sed 's/"epoch": 1/"epoch": 2/' | qcmesh registry apply -
		qcmesh gateway --listen unix:gateway.sock &
		`+fmt.Sprintf("python3 %q", getRepositoryPath(t, "test/release/testdata/check_ledger.py")), "python3")
}
