package anchordirectory

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// moveNode returns node's earlier configuration, as an image of its machine has it.
func moveNode(t *testing.T, node *config.Node, declaredDirectory string) (image *config.Node) {
	t.Helper()
	image = new(*node)
	node.DeclaredDirectory = declaredDirectory
	require.NoError(t, Prepare(node))
	require.NoError(t, SaveLocation(node))
	return image
}

func requireRelated(t *testing.T, node *config.Node, expected ...string) {
	t.Helper()
	actual, err := ListRelated(node, "")
	require.NoError(t, err)
	require.Equal(t, "related directories", strings.Join(actual, " "), strings.Join(expected, " "))
}

func TestEarlierSettingFindsTheTargetsOfLaterMoves(t *testing.T) {
	node := startNode(t, t.TempDir())
	first := moveNode(t, node, t.TempDir())
	second := moveNode(t, node, t.TempDir())
	requireRelated(t, node)
	requireRelated(t, first, second.GetAnchorDirectory(), node.GetAnchorDirectory())

	third := moveNode(t, node, first.DeclaredDirectory)
	requireRelated(t, second, third.GetAnchorDirectory(), node.GetAnchorDirectory())
	// The node does not depend on a directory that it has left.
	require.NoError(t, os.RemoveAll(second.DeclaredDirectory))
	requireRelated(t, node)
}

func TestMissingTargetOfAMoveIsAnErrorUntilItsPointerIsDeleted(t *testing.T) {
	node := startNode(t, t.TempDir())
	image := moveNode(t, node, t.TempDir())
	require.NoError(t, os.RemoveAll(node.GetAnchorDirectory()))
	pointerPath := filepath.Join(image.GetAnchorDirectory(), movedToFile)
	if _, err := ListRelated(image, ""); err == nil || !strings.Contains(err.Error(), pointerPath) {
		t.Fatalf("the error is %v, expected one that names %s", err, pointerPath)
	}
	require.NoError(t, os.Remove(pointerPath))
	requireRelated(t, image)
}

func TestReplacementAndPredecessorFindEachOther(t *testing.T) {
	node := startNode(t, t.TempDir())
	image, replacement := moveNode(t, node, t.TempDir()), new(*node)
	replacement.AnchorSubdirectory = "node-0.7"
	for _, name := range []string{"node-0.7", "node-0.rehearsal", "node-01", "node-1.7"} {
		require.NoError(t, os.Mkdir(filepath.Join(node.DeclaredDirectory, name), 0o700))
	}
	requireRelated(t, node, replacement.GetAnchorDirectory())
	requireRelated(t, replacement, node.GetAnchorDirectory())
	require.NoError(t, os.RemoveAll(node.GetAnchorDirectory()))
	requireRelated(t, image, replacement.GetAnchorDirectory())
}

func TestMoveAfterARollbackKeepsThePointer(t *testing.T) {
	node := startNode(t, t.TempDir())
	image := moveNode(t, node, t.TempDir())
	require.NoError(t, os.CopyFS(image.GetAnchorDirectory(), content))
	require.NoError(t, SaveLocation(image))
	moveNode(t, image, t.TempDir())
	requireRelated(t, image, node.GetAnchorDirectory())
}
