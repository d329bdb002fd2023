package anchordirectory

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

var content = fstest.MapFS{
	"1.journal": {Data: []byte("commits")}, "received-updates/1.bin": {Data: []byte("update")}, "latest-address-book.bin": {Data: []byte("book")},
}

// startNode returns a node that has run with declaredDirectory.
func startNode(t *testing.T, declaredDirectory string) *config.Node {
	t.Helper()
	node := &config.Node{DataDirectory: filepath.Join(t.TempDir(), "data"), DeclaredDirectory: declaredDirectory}
	require.NoError(t, os.Mkdir(node.DataDirectory, 0o700))
	require.NoError(t, Prepare(node))
	require.NoError(t, os.CopyFS(node.GetAnchorDirectory(), content))
	require.NoError(t, SaveLocation(node))
	return node
}

func requireContent(t *testing.T, directory string) {
	t.Helper()
	requireFiles(t, directory, content)
}

func requireFiles(t *testing.T, directory string, expected fstest.MapFS) {
	t.Helper()
	for name, file := range expected {
		actual, err := fs.ReadFile(os.DirFS(directory), name)
		require.NoError(t, err)
		require.Equal(t, name, actual, file.Data)
	}
}

func requireEmpty(t *testing.T, directory string) {
	t.Helper()
	names, err := listContent(directory)
	require.NoError(t, err)
	require.Equal(t, "content of "+directory, names, nil)
}

func TestContentFollowsTheSetting(t *testing.T) {
	node, first := startNode(t, ""), t.TempDir()
	for _, declaredDirectory := range []string{first, t.TempDir(), first, ""} {
		source := node.GetAnchorDirectory()
		node.DeclaredDirectory = declaredDirectory
		for range 2 {
			require.NoError(t, Prepare(node))
			require.NoError(t, SaveLocation(node))
			requireContent(t, node.GetAnchorDirectory())
			requireEmpty(t, source)
			require.Equal(t, "IsMoved before a recovery", IsMoved(node.GetAnchorDirectory()), true)
		}
	}
	require.NoError(t, ClearMoved(node.GetAnchorDirectory()))
	require.NoError(t, Prepare(node))
	require.Equal(t, "IsMoved after a recovery", IsMoved(node.GetAnchorDirectory()), false)
}

func TestInterruptedMoveIsFinished(t *testing.T) {
	for name, test := range map[string]struct {
		targetFiles       fstest.MapFS
		removedSourceFile string
	}{
		"before the copy":    {fstest.MapFS{}, "none"},
		"during the copy":    {fstest.MapFS{"1.journal": {Data: []byte("com")}}, "none"},
		"during the removal": {fstest.MapFS{"1.journal": content["1.journal"], "received-updates/1.bin": content["received-updates/1.bin"], movedFile: {}}, "1.journal"},
	} {
		t.Run(name, func(t *testing.T) {
			node := startNode(t, "")
			source := node.GetAnchorDirectory()
			node.DeclaredDirectory = t.TempDir()
			test.targetFiles[movingFile] = &fstest.MapFile{Data: []byte(source)}
			require.NoError(t, os.CopyFS(node.GetAnchorDirectory(), test.targetFiles))
			require.NoError(t, os.RemoveAll(filepath.Join(source, test.removedSourceFile)))
			require.NoError(t, Prepare(node))
			requireContent(t, node.GetAnchorDirectory())
			requireEmpty(t, source)
			require.Equal(t, "IsMoved", IsMoved(node.GetAnchorDirectory()), true)
		})
	}
}

// A machine returns to an image from before the declaration, and gets the setting again.
func TestOldJournalNeverReplacesTheDeclaredOne(t *testing.T) {
	node := startNode(t, "")
	source := node.GetAnchorDirectory()
	node.DeclaredDirectory = t.TempDir()
	require.NoError(t, os.CopyFS(node.GetAnchorDirectory(), fstest.MapFS{"2.journal": {}}))
	require.NoError(t, Prepare(node))
	names, err := listContent(node.GetAnchorDirectory())
	require.NoError(t, err)
	require.Equal(t, "declared content", names, []string{"2.journal"})
	requireContent(t, source)
}

func TestCopyOfTheDataDirectoryTakesNoJournal(t *testing.T) {
	original := startNode(t, t.TempDir())
	copied := &config.Node{DataDirectory: filepath.Join(t.TempDir(), "data"), DeclaredDirectory: t.TempDir()}
	require.NoError(t, os.CopyFS(copied.DataDirectory, os.DirFS(original.DataDirectory)))
	replacement := *original
	replacement.AnchorSubdirectory = "node-0.7"
	for _, node := range []*config.Node{copied, &replacement} {
		require.NoError(t, Prepare(node))
		requireEmpty(t, node.GetAnchorDirectory())
		requireContent(t, original.GetAnchorDirectory())
	}
}

// interruptMove copies the content of the node's anchor directory to that of the result, and stops before it empties the source.
func interruptMove(t *testing.T, node *config.Node) (moved *config.Node) {
	t.Helper()
	moved = &config.Node{DataDirectory: node.DataDirectory, DeclaredDirectory: t.TempDir()}
	require.NoError(t, os.CopyFS(moved.GetAnchorDirectory(), content))
	require.NoError(t, os.CopyFS(moved.GetAnchorDirectory(), fstest.MapFS{movingFile: {Data: []byte(node.GetAnchorDirectory())}, movedFile: {}}))
	return moved
}

// The operator reverts the setting after a failed move, runs the node, and retries.
func TestRetriedMoveLosesNoFile(t *testing.T) {
	laterContent := fstest.MapFS{"2.journal": {Data: []byte("later commits")}, "received-updates/2.bin": {Data: []byte("later update")}}
	for name, change := range map[string]func(node *config.Node) error{
		"intact source":  func(*config.Node) error { return nil },
		"emptied source": func(node *config.Node) error { return os.RemoveAll(node.GetAnchorDirectory()) },
		"partial update": func(node *config.Node) error {
			return os.Truncate(filepath.Join(node.GetAnchorDirectory(), "received-updates/1.bin"), 2)
		},
		"third directory": func(node *config.Node) error {
			node.DeclaredDirectory = t.TempDir()
			return errors.Join(Prepare(node), SaveLocation(node))
		},
	} {
		t.Run(name, func(t *testing.T) {
			node := startNode(t, t.TempDir())
			moved := interruptMove(t, node)
			require.NoError(t, change(node))
			require.NoError(t, os.CopyFS(node.GetAnchorDirectory(), laterContent))
			require.NoError(t, Prepare(moved))
			requireFiles(t, moved.GetAnchorDirectory(), content)
			requireFiles(t, moved.GetAnchorDirectory(), laterContent)
			requireEmpty(t, node.GetAnchorDirectory())
		})
	}
}

// After a failed move, the operator links or mounts the target at the source's path.
func TestSourceThatIsTheTargetIsNotEmptied(t *testing.T) {
	node := startNode(t, t.TempDir())
	moved := interruptMove(t, node)
	require.NoError(t, os.RemoveAll(node.GetAnchorDirectory()))
	require.NoError(t, os.Symlink(moved.GetAnchorDirectory(), node.GetAnchorDirectory()))
	require.NoError(t, Prepare(moved))
	requireContent(t, moved.GetAnchorDirectory())
}

// The declaration names the undeclared directory, so the node's subdirectory is inside the source.
func TestTargetInsideTheSourceKeepsTheContent(t *testing.T) {
	node := startNode(t, "")
	source := node.GetAnchorDirectory()
	node.DeclaredDirectory = source
	require.NoError(t, Prepare(node))
	requireContent(t, node.GetAnchorDirectory())
	names, err := fs.Glob(os.DirFS(source), "*")
	require.NoError(t, err)
	require.Equal(t, "entries of the source", names, []string{movedToFile, "node-0"})
}

// An anchor directory may be the node's own directory, or may have the anchor file of an earlier release.
func TestOtherFilesNeitherMoveNorPreventAMove(t *testing.T) {
	for _, targetFiles := range []fstest.MapFS{{}, {"anchor.bin": {}, "received-updates/0.bin": {}}} {
		otherFiles := fstest.MapFS{"key.pem": {Data: []byte("key")}, "data/1.journal": {Data: []byte("earlier release")}}
		node := startNode(t, t.TempDir())
		source := node.GetAnchorDirectory()
		node.DeclaredDirectory = t.TempDir()
		require.NoError(t, errors.Join(os.CopyFS(source, otherFiles), os.CopyFS(node.GetAnchorDirectory(), targetFiles)))
		require.NoError(t, Prepare(node))
		requireContent(t, node.GetAnchorDirectory())
		requireFiles(t, source, otherFiles)
	}
}

func TestSharedReceivedUpdatesAreKept(t *testing.T) {
	node := startNode(t, t.TempDir())
	updateDirectory := node.GetReceivedUpdatesDirectory()
	node.DeclaredDirectory = t.TempDir()
	require.NoError(t, errors.Join(os.Mkdir(node.GetAnchorDirectory(), 0o700), os.Symlink(updateDirectory, node.GetReceivedUpdatesDirectory())))
	require.NoError(t, Prepare(node))
	requireContent(t, node.GetAnchorDirectory())
}
