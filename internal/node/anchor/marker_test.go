package anchor

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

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
		require.NoError(t, file.Write(latest))
		require.NoError(t, file.closeFile()) // as a kill does

		entries, err := os.ReadDir(backup)
		require.NoError(t, err)
		for _, entry := range entries {
			require.NoError(t, os.Rename(filepath.Join(backup, entry.Name()), filepath.Join(directory, entry.Name())))
		}
		require.Equal(t, "progress", reopenAndRead(t, path), latest)
		file = openFile(t, path)
		require.NoError(t, file.Write(wire.Progress{Incarnation: 9}))
		require.NoError(t, file.Close())
		markers, err := filepath.Glob(path + ".*.[0-9]*")
		require.NoError(t, err)
		require.Equal(t, "marker count", len(markers), 1)

		require.NoError(t, errors.Join(os.Remove(path), os.Remove(markers[0])))
		require.Equal(t, "progress after the deletion of both", reopenAndRead(t, path), wire.Progress{})
		require.Equal(t, "progress at the next start", reopenAndRead(t, path), wire.Progress{})
	}
}

func TestWriteReturnsAfterTheMarkerIsDurable(t *testing.T) {
	path, original := filepath.Join(t.TempDir(), "anchor"), syncDirectory
	t.Cleanup(func() { syncDirectory = original })
	file := openFile(t, path)
	defer file.Close()
	var durable []string
	syncDirectory = func(directory string) (err error) {
		durable, err = filepath.Glob(filepath.Join(directory, "anchor.*.[0-9]*"))
		return err
	}
	for progress := (wire.Progress{Incarnation: 7}); progress.Position < 5; progress.Position++ {
		require.NoError(t, file.Write(progress))
		require.Equal(t, "markers after a power loss", strings.Join(durable, " "), file.getMarkerPath(progress))
	}
}

func TestMarkerOutlivesAnUnreadableOrDamagedAnchor(t *testing.T) {
	original, expected := readAt, wire.Progress{Incarnation: 7, Position: 10}
	t.Cleanup(func() { readAt = original })
	for name, damage := range map[string]func(path string){
		"unreadable": func(string) { readAt = func(*os.File, []byte, int64) (int, error) { return 0, syscall.EIO } },
		"deleted":    func(path string) { require.NoError(t, os.Remove(path)) },
		"empty":      func(path string) { require.NoError(t, os.Truncate(path, 0)) },
		"zeroed":     func(path string) { require.NoError(t, os.WriteFile(path, make([]byte, fileSize), 0o600)) },
	} {
		path := filepath.Join(t.TempDir(), "anchor")
		file := openFile(t, path)
		require.NoError(t, file.Write(expected))
		require.NoError(t, file.Close())
		damage(path)
		require.Equal(t, name+": progress", reopenAndRead(t, path), expected)
		readAt = original
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, name+": position in the file", readPosition(t, content), expected.Position)
	}
}

func TestMarkerBelowABootedBackupsLastsUntilTheAnchorRises(t *testing.T) {
	path, lost, booted := filepath.Join(t.TempDir(), "anchor"), wire.Progress{Incarnation: 7, Position: 20}, wire.Progress{Incarnation: 9, Position: 5}
	file := openFile(t, path)
	require.NoError(t, file.Write(lost))
	lostPath := file.marker.path
	require.NoError(t, file.Write(booted))
	require.NoError(t, file.Close())
	require.NoError(t, os.WriteFile(lostPath, nil, 0o600))

	require.Equal(t, "progress", reopenAndRead(t, path), booted)
	file = openFile(t, path)
	require.Equal(t, "the lower marker is listed", slices.Contains(file.ListMarkers(), lost), true)
	require.NoError(t, file.Write(wire.Progress{Incarnation: 10}))
	require.Equal(t, "marker count", len(file.ListMarkers()), 0)
	_, err := os.Stat(lostPath)
	require.Equal(t, "the lower marker is deleted", os.IsNotExist(err), true)
}

func TestAnchorOutlivesABootedBackupsMarker(t *testing.T) {
	path, lost, booted := filepath.Join(t.TempDir(), "anchor"), wire.Progress{Incarnation: 7, Position: 20}, wire.Progress{Incarnation: 9, Position: 5}
	file := openFile(t, path)
	require.NoError(t, file.Write(wire.Progress{Incarnation: 7, Position: 10}))
	laggingPath := file.marker.path
	require.NoError(t, file.Write(lost))
	require.NoError(t, file.Close())
	require.NoError(t, os.Rename(file.marker.path, laggingPath))
	require.NoError(t, os.WriteFile(file.getMarkerPath(booted), nil, 0o600))

	for range 2 {
		file = openFile(t, path)
		require.Equal(t, "the anchor's value is listed", slices.Contains(file.ListMarkers(), lost), true)
		require.NoError(t, file.Close())
	}
}

func TestValueOutlivesABootedBackupsAnchorInAnOpenFile(t *testing.T) {
	path, lost, booted := filepath.Join(t.TempDir(), "anchor"), wire.Progress{Incarnation: 7, Position: 20}, wire.Progress{Incarnation: 9, Position: 5}
	file := openFile(t, path)
	require.NoError(t, file.Write(lost))
	require.NoError(t, os.WriteFile(path, slices.Repeat(encodeRecord(file.owner, booted), copyCount), 0o600))
	require.NoError(t, file.Close())
	require.Equal(t, "the overwritten value is listed", slices.Contains(openFile(t, path).ListMarkers(), lost), true)
}

func TestRepairRestoresTheMarker(t *testing.T) {
	latest := wire.Progress{Incarnation: 7, Position: 20}
	for name, writeWithFault := range map[string]func(*File) error{
		"deleted marker": func(file *File) error { return errors.Join(file.Write(latest), os.Remove(file.getMarkerPath(latest))) },
		"failed rename": func(file *File) error {
			obstacle := file.getMarkerPath(latest)
			return errors.Join(os.Mkdir(obstacle, 0o700), file.Write(latest), os.Remove(obstacle))
		},
	} {
		path := filepath.Join(t.TempDir(), "anchor")
		file := openFile(t, path)
		require.NoError(t, errors.Join(file.Write(wire.Progress{Incarnation: 7, Position: 10}), writeWithFault(file)))
		require.NoError(t, errors.Join(file.Write(wire.Progress{}), file.closeFile(), os.Remove(path)))
		require.Equal(t, "progress after a "+name, reopenAndRead(t, path), latest)
	}
}
