package anchor

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func reopenAndRead(t *testing.T, path string) wire.Progress {
	t.Helper()
	file := openFile(t, path)
	progress, err := file.Read()
	require.NoError(t, err)
	require.NoError(t, file.Close())
	return progress
}

func TestOlderCopyOfTheDirectoryDoesNotLowerTheAnchor(t *testing.T) {
	for _, latest := range []wire.Progress{{Incarnation: 7, Position: 20}, {Incarnation: 8, Position: 5}} {
		directory, backup := t.TempDir(), t.TempDir()
		path := filepath.Join(directory, "anchor")
		file := openFile(t, path)
		require.NoError(t, file.Write(wire.Progress{Incarnation: 7, Position: 10}))
		require.NoError(t, os.CopyFS(backup, os.DirFS(directory)))
		if latest.Incarnation == 7 {
			file.marker.nextRename = time.Now()
		}
		require.NoError(t, file.Write(latest))
		require.NoError(t, file.closeFile()) // as a kill does

		entries, err := os.ReadDir(backup)
		require.NoError(t, err)
		for _, entry := range entries {
			require.NoError(t, os.Rename(filepath.Join(backup, entry.Name()), filepath.Join(directory, entry.Name())))
		}
		require.Equal(t, "progress", reopenAndRead(t, path), latest)
		entries, err = os.ReadDir(directory)
		require.NoError(t, err)
		require.Equal(t, "file count", len(entries), 2)

		require.NoError(t, os.Remove(path))
		require.Equal(t, "progress after the anchor's deletion", reopenAndRead(t, path), wire.Progress{})
		require.Equal(t, "progress at the next start", reopenAndRead(t, path), wire.Progress{})
	}
}
