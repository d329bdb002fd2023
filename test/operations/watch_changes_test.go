package operations

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// startEvidenceWatch returns a function that waits for the next line, of either stream, that contains fragment.
func startEvidenceWatch(t *testing.T, directory string, arguments ...string) (waitForLine func(fragment string)) {
	command := exec.CommandContext(t.Context(), meshtest.GetExecutable(t), append([]string{"evidence", "watch", "--directory", directory}, arguments...)...)
	reader, writer, err := os.Pipe()
	meshtest.RequireNoError(t, err)
	command.Stdout, command.Stderr = writer, writer
	meshtest.RequireNoError(t, command.Start())
	meshtest.RequireNoError(t, writer.Close())
	t.Cleanup(func() { _, _ = command.Wait(), reader.Close() })
	var output strings.Builder
	lines := bufio.NewScanner(io.TeeReader(reader, &output))
	return func(fragment string) {
		t.Helper()
		meshtest.RequireNoError(t, reader.SetReadDeadline(time.Now().Add(meshtest.Timeout)))
		for lines.Scan() {
			if strings.Contains(lines.Text(), fragment) {
				return
			}
		}
		t.Fatalf("the watch's output lacks %q, with error %v:\n%s", fragment, lines.Err(), &output)
	}
}

func TestEvidenceWatchStartsInAnOutageAndFollowsACARotation(t *testing.T) {
	t.Parallel()
	mesh, directory := meshtest.StartMesh(t, 5), t.TempDir()
	eur, usd := mesh.RegisterCommittee("eur"), mesh.RegisterCommittee("usd")
	meshtest.RequireNoError(t, os.Symlink(meshdirectory.GetClientDirectory(mesh.Directory), meshdirectory.GetClientDirectory(directory)))
	mesh.KillNodes(meshtest.ListOwners(0)...)
	waitForLine := startEvidenceWatch(t, directory, "--timeout", "5s")
	for range 3 { // These lines are 3 s apart, so the outage outlasts the timeout.
		waitForLine("Retrying")
	}
	mesh.StartNodes(meshtest.ListOwners(0)...)
	waitForLine(equivocate(mesh, eur)[0])
	for _, arguments := range []string{"ca add", "ca activate", "identity renew", "ca retire"} {
		mesh.RunCommand(exitSuccess, strings.Fields(arguments)...)
	}
	// The restart ends the connections from before the rotation.
	mesh.KillNodes(meshtest.ListOwners(0)...)
	mesh.StartNodes(meshtest.ListOwners(0)...)
	waitForLine(equivocate(mesh, usd)[0])
}

func TestEvidenceWatchFollowsReplacedNodesUntilItsRevocation(t *testing.T) {
	t.Parallel()
	mesh, directory := meshtest.StartMesh(t, 10), t.TempDir()
	mesh.RunCommand(exitSuccess, "identity", "issue", "risk", "--output", meshdirectory.GetClientDirectory(directory))
	waitForLine := startEvidenceWatch(t, directory)
	waitForLine(equivocate(mesh, mesh.RegisterCommittee("eur"))[0])
	for _, id := range meshtest.ListOwners(0) {
		mesh.KillNodes(id)
		mesh.RunCommand(exitSuccess, "topology", "replace", id.String(), "--host", "127.0.0.2")
		mesh.StartNodes(id)
	}
	waitForLine(equivocate(mesh, mesh.RegisterCommittee("usd"))[0])
	mesh.RunCommand(exitSuccess, "identity", "revoke", "risk")
	waitForLine("qcmesh: ")
}
