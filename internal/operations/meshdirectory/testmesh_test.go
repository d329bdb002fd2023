package meshdirectory

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestBuildTestMeshReplacesOnlyItsOwnIncompleteMesh(t *testing.T) {
	directory := t.TempDir()
	markerPath, notesPath := filepath.Join(directory, incompleteMarkerName), filepath.Join(directory, "notes")
	buildMesh := func(name string, err error) error {
		return BuildTestMesh(Options{Directory: directory, NodeCount: 5, Mesh: name}, func() error { return err })
	}
	require.ErrorContains(t, buildMesh("first", errors.New("interrupted")), "run the command again")

	require.NoError(t, os.WriteFile(notesPath, nil, 0o600))
	require.ErrorContains(t, buildMesh("second", nil), `has "notes"`)
	require.NoError(t, os.Remove(notesPath))
	require.NoError(t, buildMesh("second", nil))
	require.Equal(t, "marker is present", atomicfile.IsPresent(markerPath), false)

	require.ErrorContains(t, buildMesh("third", nil), "expected a new or empty directory")
	require.NoError(t, os.WriteFile(markerPath, []byte("first"), 0o600))
	require.ErrorContains(t, buildMesh("third", nil), "expected a new or empty directory")
	mesh, err := LoadMesh(directory)
	require.NoError(t, err)
	require.Equal(t, "mesh", mesh.settings.Mesh, "second")
}
