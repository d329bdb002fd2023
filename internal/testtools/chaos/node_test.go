package chaos

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/wilhaven/qcmesh/internal/storage/aio"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestFailingDirectWritesReachTheDiskOrAreLost(t *testing.T) {
	const writeCount, sectorSize = 40, 4096
	fileSystem, path := faultyFS{markerDirectory: t.TempDir()}, filepath.Join(t.TempDir(), "journal")
	require.NoError(t, os.WriteFile(filepath.Join(fileSystem.markerDirectory, failingSyncMarker), nil, 0o600))
	require.NoError(t, os.WriteFile(path, make([]byte, writeCount*sectorSize), 0o600))
	completed, err := aio.NewEvent()
	require.NoError(t, err)
	defer completed.Close()
	file, err := fileSystem.OpenDirect(path, completed)
	require.NoError(t, err)
	defer file.Close()
	for index := range int64(writeCount) {
		err := file.SubmitWrite(bytes.Repeat([]byte{1}, sectorSize), index*sectorSize)
		if err == nil {
			_, err = file.TakeResult()
		}
		require.Equal(t, "the write reports EIO", errors.Is(err, syscall.EIO), true)
	}
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	if keptCount := bytes.Count(content, []byte{1}) / sectorSize; keptCount == 0 || keptCount == writeCount {
		t.Errorf("%d of %d writes reached the disk, expected both outcomes", keptCount, writeCount)
	}
}
