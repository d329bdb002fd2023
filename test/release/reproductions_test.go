package release

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// A build tag hides these programs from `go vet ./...`, so a change of the packages that they import can break them unnoticed.
func TestReproductionProgramsCompile(t *testing.T) {
	root := getRepositoryPath(t, "test/reproductions")
	runProgram(t, root, 0, "go", "vet", "-tags", "reproduction", "./checkpoint", "./clients", "./stress")

	// capacity/scenarios/build.sh combines these files in a module of its own.
	paths, err := filepath.Glob(filepath.Join(root, "capacity/scenarios/*.go"))
	meshtest.RequireNoError(t, err)
	for _, name := range []string{"common.go", "harness.go", "traffic.go", "gateway.go"} {
		paths = append(paths, filepath.Join(root, "stress", name))
	}
	directory := t.TempDir()
	for _, path := range paths {
		meshtest.RequireNoError(t, os.Symlink(path, filepath.Join(directory, filepath.Base(path))))
	}
	runProgram(t, directory, 0, "go", "mod", "init", "github.com/wilhaven/qcmesh/stress")
	runProgram(t, directory, 0, "go", "work", "init", ".", getRepositoryPath(t, "."))
	runProgram(t, directory, 0, "go", "vet", "-tags", "reproduction", ".")
}

var scriptName = regexp.MustCompile(`\w+\.(py|sh)\b`)

func TestManualListsExactlyTheScriptsOfOpenBugs(t *testing.T) {
	listScripts := func(path string) []string {
		return slices.Compact(slices.Sorted(slices.Values(scriptName.FindAllString(readRepositoryFile(t, path), -1))))
	}
	meshtest.RequireEqual(t, "scripts in docs/known-issues.md", listScripts("docs/known-issues.md"), listScripts("test/reproductions/known_issues.txt"))
}
