package meshdirectory

import (
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func createSmallMesh(t *testing.T) *Mesh {
	t.Helper()
	directory := t.TempDir()
	require.NoError(t, Init(Options{Directory: directory, NodeCount: 2, Replicas: 1}))
	mesh, err := LoadMesh(directory)
	require.NoError(t, err)
	return mesh
}

func TestEachMissingOrForeignFileIsNamed(t *testing.T) {
	mesh, other := createSmallMesh(t), createSmallMesh(t)
	for subdirectory, test := range map[string]struct {
		names []string
		load  func() error
	}{
		"admin": {[]string{config.SettingsFile, config.AddressBookFile, authorityKeyFile, "ca.pem", "ca-key.pem"}, func() error {
			loaded, err := LoadMesh(mesh.Directory)
			if err != nil {
				return err
			}
			return loaded.IssueClient(t.TempDir(), "bank")
		}},
		"nodes/node-0": {[]string{config.AddressBookFile, "ca.pem", "cert.pem", "key.pem"}, func() error {
			_, err := config.Load(mesh.Directory, 0)
			return err
		}},
	} {
		for _, name := range test.names {
			path := filepath.Join(mesh.Directory, subdirectory, name)
			require.NoError(t, os.Rename(path, path+".original"))
			require.ErrorContains(t, test.load(), name)
			require.NoError(t, os.Link(filepath.Join(other.Directory, subdirectory, name), path))
			require.ErrorContains(t, test.load(), name)
			require.NoError(t, os.Rename(path+".original", path))
			require.NoError(t, test.load())
		}
	}
}

func TestAnotherNodesConfigurationIsRejected(t *testing.T) {
	mesh := createSmallMesh(t)
	for _, settings := range []config.NodeSettings{{Node: "node-1"}, {Listen: getListenAddress(mesh.AddressBook.Nodes[1])}} {
		settings.MeshSettings = mesh.settings.MeshSettings
		require.NoError(t, writeSettings(config.GetNodeDirectory(mesh.Directory, 0), settings))
		_, err := config.Load(mesh.Directory, 0)
		require.ErrorContains(t, err, "is the configuration of node-1, expected that of node-0")
	}
}

func TestIssueClientOverwritesNoOtherFile(t *testing.T) {
	mesh := createSmallMesh(t)
	for _, name := range []string{config.SettingsFile, "ca.pem", "cert.pem", "key.pem"} {
		const content = `{"owner": "another program"}`
		path := filepath.Join(t.TempDir(), name)
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		require.ErrorContains(t, mesh.IssueClient(filepath.Dir(path), "bank"), path)
		if actual, _ := os.ReadFile(path); string(actual) != content {
			t.Errorf("%s holds %q, expected %q", name, actual, content)
		}
	}
}

func TestAnOldAdminDirectoryChangesNoAddressBook(t *testing.T) {
	mesh, backup := createSmallMesh(t), t.TempDir()
	require.NoError(t, ReplaceDirectory(backup, GetAdminDirectory(mesh.Directory)))
	_, err := mesh.AddNodes(1, nil, skipPublication)
	require.NoError(t, err)
	require.NoError(t, ReplaceDirectory(GetAdminDirectory(mesh.Directory), backup))
	mesh, err = LoadMesh(mesh.Directory)
	require.NoError(t, err)
	require.ErrorContains(t, mesh.ReplaceNodes([]Replacement{{0, Host{}}}), "the admin directory is out of date")
	_, err = mesh.AddNodes(1, nil, skipPublication)
	require.ErrorContains(t, err, "the admin directory is out of date")
}

func skipPublication() error { return nil }

func TestAnUnpublishedAdditionIsReturnedAgain(t *testing.T) {
	mesh := createSmallMesh(t)
	_, err := mesh.AddNodes(1, nil, func() error { return os.ErrDeadlineExceeded })
	require.ErrorContains(t, err, os.ErrDeadlineExceeded.Error())
	if ids, err := mesh.AddNodes(1, nil, skipPublication); err != nil || ids[0] != 2 {
		t.Errorf("added nodes are %v with error %v, expected node-2", ids, err)
	}
}

func TestAnActivatedAdditionIsNotReturnedAgain(t *testing.T) {
	mesh := createSmallMesh(t)
	var pending []byte
	_, err := mesh.AddNodes(1, nil, func() (err error) {
		pending, err = os.ReadFile(mesh.getPendingFiles().getAdditionPath())
		return err
	})
	require.NoError(t, err)
	require.NoError(t, atomicfile.WriteDurably(mesh.getPendingFiles().getAdditionPath(), pending))
	require.NoError(t, mesh.FinishPendingAddition())
	if ids, err := mesh.AddNodes(1, nil, skipPublication); err != nil || ids[0] != 3 {
		t.Errorf("added nodes are %v with error %v, expected node-3", ids, err)
	}
}

func TestConcurrentCommandsRunOneAtATime(t *testing.T) {
	const commandCount = 4
	directory := t.TempDir()
	var commands sync.WaitGroup
	var initCount atomic.Int32
	for range commandCount {
		commands.Go(func() {
			if Init(Options{Directory: directory, NodeCount: 1, Replicas: 1}) == nil {
				initCount.Add(1)
			}
			mesh, err := LoadMesh(directory)
			if err == nil {
				_, err = mesh.AddNodes(1, nil, skipPublication)
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	commands.Wait()
	node, err := config.Load(directory, commandCount)
	require.NoError(t, err)
	if initCount.Load() != 1 || len(node.AddressBook.Nodes) != 1+commandCount {
		t.Errorf("%d inits succeeded and the mesh has %d nodes, expected 1 and %d", initCount.Load(), len(node.AddressBook.Nodes), 1+commandCount)
	}
}
