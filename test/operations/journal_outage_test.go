package operations

import (
	"bufio"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestEvidenceCommandsCompleteTheJournalAfterAnOutage(t *testing.T) {
	t.Parallel()
	for _, subcommand := range []string{"list", "export"} {
		t.Run(subcommand, func(t *testing.T) { checkJournalAfterOutage(t, subcommand) })
	}
}

func checkJournalAfterOutage(t *testing.T, subcommand string) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10) // Group 1 lets the command start.
	ids := equivocate(mesh, mesh.RegisterCommittee("eur"))
	client, endpoints := mesh.OpenClient()
	receiveProofs(t, openEvidenceStream(t, client.Service(endpoints[0]), ""), ids)
	mesh.KillNodes(meshtest.ListOwners(0)...)

	command := exec.CommandContext(meshtest.NewContext(t), mesh.Executable, "evidence", subcommand, "--timeout", meshtest.Timeout.String(), "--directory", mesh.Directory)
	stderr, err := command.StderrPipe()
	meshtest.RequireNoError(t, errors.Join(err, command.Start()))
	warnings := bufio.NewReader(stderr)
	for line := ""; !strings.Contains(line, "the journal may lack recent updates"); {
		if line, err = warnings.ReadString('\n'); err != nil {
			t.Fatalf("standard error ended with %v, expected a warning about the journal", err)
		}
	}
	mesh.StartNodes(meshtest.ListOwners(0)...)
	laterWarnings, err := io.ReadAll(warnings)
	meshtest.RequireNoError(t, errors.Join(err, command.Wait()))
	paths, err := filepath.Glob(filepath.Join(meshdirectory.GetAdminDirectory(mesh.Directory), "journal", "*.proofs"))
	meshtest.RequireNoError(t, err)
	// On a slow machine the last copy can time out too.
	if len(paths) == 0 && !strings.Contains(string(laterWarnings), "the journal") {
		t.Errorf("the journal has no proofs and the later warnings are %q, expected one of them", laterWarnings)
	}
}

func TestEvidenceCommandsCompleteTheJournalAfterTheirReaderEnds(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	ids := equivocate(mesh, mesh.RegisterCommittee("eur"))
	client, endpoints := mesh.OpenClient()
	receiveProofs(t, openEvidenceStream(t, client.Service(endpoints[0]), ""), ids)
	for _, subcommand := range []string{"list", "export", "watch"} {
		directory := t.TempDir()
		adminDirectory := meshdirectory.GetAdminDirectory(directory)
		meshtest.RequireNoError(t, os.CopyFS(adminDirectory, os.DirFS(meshdirectory.GetAdminDirectory(mesh.Directory))))
		reader, writer, err := os.Pipe()
		meshtest.RequireNoError(t, errors.Join(err, reader.Close()))
		var warnings strings.Builder
		command := exec.CommandContext(meshtest.NewContext(t), mesh.Executable, "evidence", subcommand, "--directory", directory)
		command.Stdout, command.Stderr = writer, &warnings
		if err := errors.Join(command.Run(), writer.Close()); command.ProcessState.ExitCode() != exitError {
			t.Fatalf("evidence %s ended with %v, expected exit status %d", subcommand, err, exitError)
		}
		paths, err := filepath.Glob(filepath.Join(adminDirectory, "journal", "*.proofs"))
		meshtest.RequireNoError(t, err)
		if len(paths) == 0 && !strings.Contains(warnings.String(), "the journal") {
			t.Errorf("after evidence %s the journal has no proofs and the warnings are %q, expected one of them", subcommand, &warnings)
		}
	}
}
