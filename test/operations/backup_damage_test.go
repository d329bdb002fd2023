package operations

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/backup"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestVerifyChecksNestedAndLinkedCopies(t *testing.T) {
	t.Parallel()
	mesh, parent := meshtest.StartMesh(t, 6), t.TempDir()
	mesh.RegisterCommittee("eur")
	directory := createBackup(t, mesh)
	meshtest.RequireNoError(t, os.Symlink(directory, filepath.Join(parent, "monday")))
	meshtest.RequireNoError(t, os.Symlink(parent, filepath.Join(directory, "cycle")))
	meshtest.RunCommand(t, exitSuccess, "backup", "verify", parent).RequireText("monday")

	meshtest.RequireNoError(t, os.Symlink("unmounted", filepath.Join(parent, "tuesday")))
	meshtest.RequireNoError(t, os.Truncate(filepath.Join(directory, "registry-1.jsonl"), 0))
	meshtest.RunCommand(t, exitNegative, "backup", "verify", parent).RequireText("monday/registry-1.jsonl", "tuesday is a symbolic link")
}

func TestWriterNoticesDamageAfterItsStart(t *testing.T) {
	t.Parallel()
	mesh, directory := meshtest.StartMesh(t, 6), t.TempDir()
	writer, err := backup.OpenWriter(directory, t.Logf)
	meshtest.RequireNoError(t, err)
	defer writer.Close()
	exporter, logPath := backup.NewExporter(&mesh.OpenAdmin().Observer), filepath.Join(directory, "registry-1.jsonl")
	updateBackup := func() error {
		_, err := writer.Update(meshtest.NewContext(t), exporter)
		return err
	}
	meshtest.RequireNoError(t, updateBackup())
	olderLog := readText(t, logPath)

	mesh.RegisterCommittee("eur")
	meshtest.RequireNoError(t, os.Remove(filepath.Join(directory, config.AddressBookFile)))
	meshtest.RequireNoError(t, os.WriteFile(logPath, []byte(olderLog), 0o600)) // Equal content is no damage.
	meshtest.RequireNoError(t, updateBackup())
	currentAt := verifyBackup(t, directory).Backup.CurrentAt

	currentLog := readText(t, logPath)
	meshtest.RequireNoError(t, os.WriteFile(logPath, []byte(olderLog), 0o600))
	if err := updateBackup(); err == nil || !strings.Contains(err.Error(), logPath) {
		t.Fatalf("the error is %v, expected one that names %s", err, logPath)
	}
	meshtest.RequireNoError(t, os.WriteFile(logPath, []byte(currentLog), 0o600))
	meshtest.RequireEqual(t, "currentAt", verifyBackup(t, directory).Backup.CurrentAt, currentAt)
}
