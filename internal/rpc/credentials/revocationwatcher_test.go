package credentials

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestNoLaterFileClearsAWatchedRevocation(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, RevokedNodesFile)
	watcher, err := NewRevocationWatcher(directory)
	require.NoError(t, err)
	requireGenerations := func(step string, expected map[string]topology.KeyGeneration) {
		t.Helper()
		require.Equal(t, "the minimums after "+step, watcher.LoadMinGenerations(), expected)
	}
	require.NoError(t, os.WriteFile(path, []byte(`{"formatVersion": 1, "minKeyGenerations": {"node-0": 9}}`), 0o600))
	requireGenerations("a new file", map[string]topology.KeyGeneration{"node-0": 9})

	expected := map[string]topology.KeyGeneration{"node-0": 9, "node-1": 4}
	require.NoError(t, os.WriteFile(path, []byte(`{"formatVersion": 1, "minKeyGenerations": {"node-0": 5, "node-1": 4}}`), 0o600))
	requireGenerations("an older file", expected)
	require.NoError(t, os.WriteFile(path, []byte("{"), 0o600))
	requireGenerations("a damaged file", expected)
	require.ErrorContains(t, watcher.Reload(), RevokedNodesFile)
	require.NoError(t, os.Remove(path))
	requireGenerations("a deletion", expected)

	require.NoError(t, os.Symlink("unmounted", path))
	_, err = NewRevocationWatcher(directory)
	require.ErrorContains(t, err, RevokedNodesFile)
}
