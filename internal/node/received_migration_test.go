package node

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

type fileContents = map[string]string

func writeFiles(t *testing.T, directory string, files fileContents) {
	t.Helper()
	require.NoError(t, os.MkdirAll(directory, 0o700))
	for name, content := range files {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
}

func readFiles(t *testing.T, directory string) fileContents {
	t.Helper()
	paths, err := fs.Glob(os.DirFS(directory), "[^.]*")
	require.NoError(t, err)
	files := fileContents{}
	for _, name := range paths {
		content, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		files[name] = string(content)
	}
	return files
}

func newNodeConfig(t *testing.T) *config.Node {
	t.Helper()
	return &config.Node{DataDirectory: filepath.Join(t.TempDir(), "data"), DeclaredDirectory: t.TempDir()}
}

func TestMigrationOfReceivedUpdatesFinishesAfterAKillAtAnyStep(t *testing.T) {
	expected := fileContents{"a.update": "update", "b.entry": "entry", "1-2.order": ""}
	for name, state := range map[string]struct{ source, target fileContents }{
		"before the copy":       {fileContents{"a.update": "update", "b.entry": "entry", "1-2.order": "", "complete": "", ".tmp": "u"}, nil},
		"during the copy":       {expected, fileContents{"1-2.order": "", ".a.update.tmp": "upd"}},
		"after the copy":        {expected, expected},
		"during the removal":    {fileContents{"b.entry": "entry"}, expected},
		"after the removal":     {nil, expected},
		"with a partial source": {fileContents{"b.entry": "en"}, expected},
		"with a partial target": {expected, fileContents{"b.entry": "en"}},
	} {
		t.Run(name, func(t *testing.T) {
			for index := range 2 {
				node := newNodeConfig(t)
				source := node.ListEarlierReceivedUpdatesDirectories()[index]
				writeFiles(t, source, state.source)
				writeFiles(t, node.GetReceivedUpdatesDirectory(), state.target)
				require.NoError(t, migrateReceivedUpdates(node))
				require.Equal(t, "files", readFiles(t, node.GetReceivedUpdatesDirectory()), expected)
				_, err := os.Stat(source)
				require.Equal(t, "the source is removed", os.IsNotExist(err), true)
			}
		})
	}
}

func TestReceivedUpdatesThatCannotBeMovedStayListed(t *testing.T) {
	node := newNodeConfig(t)
	source, target := node.ListEarlierReceivedUpdatesDirectories()[0], node.GetReceivedUpdatesDirectory()
	writeFiles(t, source, fileContents{"a.update": "first", "b.update": "second"})
	writeFiles(t, filepath.Dir(target), fileContents{filepath.Base(target): "not a directory"})
	require.Equal(t, "the migration fails", migrateReceivedUpdates(node) != nil, true)
	paths, _ := (&server{config: node}).findReceivedFiles()
	require.Equal(t, "names", slices.Sorted(maps.Keys(paths)), []string{"a.update", "b.update"})
}

func TestMigrationKeepsReceivedUpdatesBehindASymbolicLink(t *testing.T) {
	node, expected := newNodeConfig(t), fileContents{"a.update": "update"}
	writeFiles(t, node.GetReceivedUpdatesDirectory(), expected)
	require.NoError(t, os.Symlink(node.GetReceivedUpdatesDirectory(), node.ListEarlierReceivedUpdatesDirectories()[0]))
	require.NoError(t, migrateReceivedUpdates(node))
	require.Equal(t, "files", readFiles(t, node.GetReceivedUpdatesDirectory()), expected)
}
