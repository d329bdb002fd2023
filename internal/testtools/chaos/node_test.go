package chaos

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/wilhaven/qcmesh/internal/storage"
)

type syncCountingFile struct {
	storage.WritableFile
	syncCount int
}

func (f *syncCountingFile) Sync() error {
	f.syncCount++
	return nil
}

func TestFailingDirectSyncKeepsSomeBatchesAndLosesOthers(t *testing.T) {
	fileSystem := faultyFS{markerDirectory: t.TempDir()}
	if err := os.WriteFile(filepath.Join(fileSystem.markerDirectory, failingSyncMarker), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	writer := new(syncCountingFile)
	file := faultyDirectFile{faultyFile: faultyFile{writer: writer, fileSystem: fileSystem}}
	const batchCount = 100
	for range batchCount {
		if err := file.Sync(); !errors.Is(err, syscall.EIO) {
			t.Fatalf("Sync returned %v, expected EIO", err)
		}
	}
	if writer.syncCount == 0 || writer.syncCount == batchCount {
		t.Errorf("%d of %d batches were written, expected both outcomes", writer.syncCount, batchCount)
	}
}
