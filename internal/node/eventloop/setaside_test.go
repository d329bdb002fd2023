package eventloop

import (
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// failingRenameFS fails every Rename after the first remainingCount.
type failingRenameFS struct {
	storage.OSFS
	remainingCount int
}

func (f *failingRenameFS) Rename(oldPath, newPath string) error {
	if f.remainingCount--; f.remainingCount < 0 {
		return syscall.EIO
	}
	return f.OSFS.Rename(oldPath, newPath)
}

func listNames(t *testing.T, directory string) (names []string) {
	t.Helper()
	entries, err := os.ReadDir(directory)
	meshtest.RequireNoError(t, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

func TestInterruptedSetAsideEndsWithTheWholeStoreMoved(t *testing.T) {
	fileNames := []string{"MANIFEST", "first.log", "second.run"}
	for renameCount := range len(fileNames) + 1 {
		dataDirectory, now := t.TempDir(), time.Date(2027, 1, 2, 3, 4, 5, 0, time.UTC)
		meshtest.RequireNoError(t, os.Mkdir(filepath.Join(dataDirectory, "lost+found"), 0o700))
		for _, name := range fileNames {
			meshtest.RequireNoError(t, os.WriteFile(filepath.Join(dataDirectory, name), []byte(name), 0o600))
		}
		meshtest.RequireNoError(t, beginSetAside(storage.OSFS{}, dataDirectory, nil))
		if _, err := finishSetAside(&failingRenameFS{remainingCount: renameCount}, dataDirectory, now); err == nil {
			t.Fatalf("the move succeeded with %d renames, expected an error", renameCount)
		}

		movedDirectory, err := finishSetAside(storage.OSFS{}, dataDirectory, now)
		meshtest.RequireNoError(t, err)
		meshtest.RequireEqual(t, "moved files", listNames(t, movedDirectory), fileNames)
		meshtest.RequireEqual(t, "data directory", listNames(t, dataDirectory), []string{"lost+found", "set-aside-20270102T030405.000Z"})

		movedDirectory, err = finishSetAside(storage.OSFS{}, dataDirectory, now)
		meshtest.RequireNoError(t, err)
		meshtest.RequireEqual(t, "directory of a move that was not begun", movedDirectory, "")
	}
}

func TestProofsMoveWithTheStore(t *testing.T) {
	dataDirectory := t.TempDir()
	var expected []certificate.Evidence
	for round := range uint64(2) {
		cause := &registrylog.ObsoleteLogError{Proofs: []certificate.Evidence{{Key: certificate.Key{Committee: "eur", Round: round}}}}
		meshtest.RequireNoError(t, beginSetAside(storage.OSFS{}, dataDirectory, cause))
		_, err := finishSetAside(storage.OSFS{}, dataDirectory, time.Unix(int64(round), 0))
		meshtest.RequireNoError(t, err)
		expected = append(expected, cause.Proofs...)
		meshtest.RequireEqual(t, "proofs", readSetAsideProofs(dataDirectory, slog.New(slog.DiscardHandler)), expected)
	}
}
