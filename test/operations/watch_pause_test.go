package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestEvidenceWatchExitsIfAllNodesMoveDuringItsPause(t *testing.T) {
	t.Parallel()
	const minPause = 3 * time.Second
	mesh, directory := meshtest.StartMesh(t, 6), t.TempDir()
	mesh.RunCommand(exitSuccess, "identity", "issue", "auditor/risk", "--output", meshdirectory.GetClientDirectory(directory))
	resumePath, output := filepath.Join(directory, "resume.json"), new(strings.Builder)
	watch := exec.CommandContext(t.Context(), meshtest.GetExecutable(t), "evidence", "watch", "--directory", directory, "--resume-file", resumePath)
	watch.Stderr = output
	meshtest.RequireNoError(t, watch.Start())
	meshtest.WaitUntil(t, func() error {
		_, err := os.Stat(resumePath)
		return err
	})
	meshtest.RequireNoError(t, watch.Process.Signal(syscall.SIGSTOP))
	pauseEnd := time.After(minPause)
	for _, id := range mesh.ListOwners(0) {
		mesh.KillNodes(id)
		mesh.RunCommand(exitSuccess, "topology", "replace", id.String(), "--host", "127.0.0.2")
		mesh.StartNodes(id)
	}
	<-pauseEnd
	meshtest.RequireNoError(t, watch.Process.Signal(syscall.SIGCONT))
	defer time.AfterFunc(meshtest.Timeout, func() { _ = watch.Process.Kill() }).Stop()
	if err := watch.Wait(); watch.ProcessState.ExitCode() != exitError || !strings.Contains(output.String(), "all of them may have moved") {
		t.Errorf("the watch ended with %v and printed %q, expected exit status %d and the cause", err, output, exitError)
	}
}
