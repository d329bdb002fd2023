package meshdirectory

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func createMesh(t *testing.T, options Options) *Mesh {
	t.Helper()
	options.Directory = t.TempDir()
	require.NoError(t, Init(options))
	mesh, err := LoadMesh(options.Directory)
	require.NoError(t, err)
	return mesh
}

func loadNode(t *testing.T, mesh *Mesh, id topology.NodeID) *config.Node {
	t.Helper()
	node, err := config.Load(mesh.Directory, id)
	require.NoError(t, err)
	return node
}

func setAnchorDirectory(t *testing.T, mesh *Mesh, id topology.NodeID, directory string) {
	t.Helper()
	require.NoError(t, ChangeNodeSettings(mesh.Directory, id, func(settings *config.NodeSettings) { settings.AnchorDirectory = directory }))
}

func addNode(t *testing.T, mesh *Mesh) *config.Node {
	t.Helper()
	ids, err := mesh.AddNodes(1, nil, func() error { return nil })
	require.NoError(t, err)
	return loadNode(t, mesh, ids[0])
}

func TestDefaultGroupSize(t *testing.T) {
	for nodeCount, expected := range map[int]int{5: 5, 6: 6, 10: 5, 30: 6} {
		require.Equal(t, "replicas", createMesh(t, Options{NodeCount: nodeCount}).Genesis.Replicas, expected)
	}
	require.Equal(t, "replicas with hosts", createMesh(t, Options{NodeCount: 6, Hosts: generateHosts(3)}).Genesis.Replicas, 6)
	require.ErrorContains(t, Init(Options{Directory: t.TempDir(), NodeCount: 10, Hosts: generateHosts(3)}), "--replicas 5")
	require.ErrorContains(t, Init(Options{Directory: t.TempDir(), NodeCount: 7}), "node count is 7")
}

func TestAnchorDirectoryOfInitialAndAddedNodes(t *testing.T) {
	for _, test := range []struct {
		expected string
		options  Options
	}{
		{"MESH/anchors/NODE", Options{IsTestMesh: true}},
		{"MESH/nodes/NODE/anchor", Options{}},
		{"MESH/nodes/NODE/anchor", Options{Hosts: generateHosts(1)}},
		{"/anchors/NODE", Options{Hosts: generateHosts(1), AnchorDirectory: "/anchors"}},
	} {
		expected, options := test.expected, test.options
		options.NodeCount, options.Replicas = 1, 1
		mesh := createMesh(t, options)
		nodes := []*config.Node{loadNode(t, mesh, 0), addNode(t, mesh)}
		require.NoError(t, os.RemoveAll(config.GetNodesDirectory(mesh.Directory)))
		for _, node := range append(nodes, addNode(t, mesh)) {
			require.Equal(t, "anchor directory", node.GetAnchorDirectory(), strings.NewReplacer("MESH", mesh.Directory, "NODE", node.ID.String()).Replace(expected))
			require.Equal(t, "declaration of "+expected, node.IsAnchorDeclared(), expected != "MESH/nodes/NODE/anchor")
		}
	}
}

func TestAddedNodeIsDeclaredOnlyIfAllOthersAgree(t *testing.T) {
	mesh := createMesh(t, Options{NodeCount: 1, Replicas: 1})
	setAnchorDirectory(t, mesh, 0, "/anchors")
	require.Equal(t, "changed setting", addNode(t, mesh).DeclaredDirectory, "/anchors")
	setAnchorDirectory(t, mesh, 1, "")
	require.Equal(t, "declaration after a withdrawal", addNode(t, mesh).IsAnchorDeclared(), false)
}

func TestReplacementKeepsTheSettingButNotTheJournal(t *testing.T) {
	mesh := createMesh(t, Options{NodeCount: 2, Replicas: 1})
	require.NoError(t, mesh.ReplaceNodes([]Replacement{{1, Host{}}})) // leaves a renamed directory with another setting
	setAnchorDirectory(t, mesh, 1, "/anchors")
	isUsed := map[string]bool{"/anchors/node-1": true, loadNode(t, mesh, 1).GetAnchorDirectory(): true}
	for _, isInterrupted := range []bool{false, true} {
		if isInterrupted {
			require.NoError(t, moveAside(config.GetNodeDirectory(mesh.Directory, 1), "replaced-10"))
		}
		require.NoError(t, mesh.ReplaceNodes([]Replacement{{1, Host{}}}))
		directory := loadNode(t, mesh, 1).GetAnchorDirectory()
		require.Equal(t, "setting", filepath.Dir(directory), "/anchors")
		require.Equal(t, "earlier use of "+directory, isUsed[directory], false)
		isUsed[directory] = true
	}
}

func TestFormerDefaultLocatesAnchorsButDeclaresNothing(t *testing.T) {
	mesh := createMesh(t, Options{NodeCount: 1, Replicas: 1})
	setAnchorDirectory(t, mesh, 0, "../../anchors")
	for _, node := range []*config.Node{loadNode(t, mesh, 0), addNode(t, mesh)} {
		require.Equal(t, "anchor directory", node.GetAnchorDirectory(), filepath.Join(mesh.Directory, "anchors", node.ID.String()))
		require.Equal(t, "declaration", node.IsAnchorDeclared(), false)
	}
}
