package release

import (
	"os"
	"path/filepath"
	"testing"
)

// The clone has the last commit, without any changes in the working tree.
func TestDemoRunsWithoutSourcesAfterInstallFromAGitURL(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat(getRepositoryPath(t, ".git")); err != nil {
		t.Skip(err)
	}
	sourceDirectory, binaryDirectory := t.TempDir(), t.TempDir()
	runProgram(t, sourceDirectory, 0, "git", "clone", "--depth", "1", "file://"+getRepositoryPath(t, "."), ".")
	runProgram(t, sourceDirectory, 0, "env", "GOBIN="+binaryDirectory, "go", "install", "./cmd/qcmesh")
	if err := os.RemoveAll(sourceDirectory); err != nil {
		t.Fatal(err)
	}
	requireContains(t, runProgram(t, t.TempDir(), 0, filepath.Join(binaryDirectory, "qcmesh"), "demo"), "quarantined")
}
