package meshdirectory

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/ca"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestRerunRevokesTheKeyOfAnInterruptedChange(t *testing.T) {
	for id, change := range map[topology.NodeID]func(*Mesh) error{
		1: func(mesh *Mesh) error { return mesh.ReplaceNodes([]Replacement{{1, Host{}}}) },
		2: func(mesh *Mesh) error {
			return mesh.changeAddressBook(func(c *bookChange) error {
				return c.writeAddedNodes(&addition{FormatVersion: additionFormatVersion, NodeCount: 1})
			})
		},
	} {
		mesh := createSmallMesh(t)
		bookPath := filepath.Join(GetAdminDirectory(mesh.Directory), config.AddressBookFile)
		firstBook, err := os.ReadFile(bookPath)
		require.NoError(t, err)
		var generations []topology.KeyGeneration
		for _, version := range []string{"2", "3", "4"} {
			require.NoError(t, change(mesh))
			issued, err := credentials.LoadCredentials(config.GetNodeDirectory(mesh.Directory, id))
			require.NoError(t, err)
			generations = append(generations, issued.Identity().KeyGeneration)
			for index, generation := range generations {
				require.Equal(t, "revocation of a key of "+id.String(), mesh.AddressBook.GetKeys(id).IsRevoked(generation), index < len(generations)-1)
			}
			// A kill before the admin directory has the book leaves these files.
			require.NoError(t, os.WriteFile(bookPath, firstBook, 0o600))
			require.NoError(t, os.WriteFile(mesh.getPendingFiles().getVersionPath(), []byte(version), 0o600))
		}
	}
}

func TestSecondRotationRetiresAPendingCA(t *testing.T) {
	directory := GetAdminDirectory(createSmallMesh(t).Directory)
	require.NoError(t, ca.Add(directory, ""))
	stolen, err := ca.LoadNext(directory)
	require.NoError(t, err)
	require.NoError(t, ca.Add(directory, ""))
	require.NoError(t, ca.Activate(directory))
	active, err := ca.Load(directory)
	require.NoError(t, err)
	require.Equal(t, "trust in the first pending CA", active.GetNewestTrust().Contains(stolen.GetTrust().Certificates[0]), false)
}

func TestExistingRecoveryKeyIsSynced(t *testing.T) {
	mesh, path := createSmallMesh(t), filepath.Join(t.TempDir(), "recovery.pem")
	_, err := mesh.LoadOrCreateRecoveryKey(path)
	require.NoError(t, err)
	var synced []string
	syncPath = func(path string) error {
		synced = append(synced, filepath.Base(path))
		return nil
	}
	defer func() { syncPath = atomicfile.SyncDirectory }()
	_, err = mesh.LoadOrCreateRecoveryKey(path)
	require.NoError(t, err)
	require.Equal(t, "synced names", synced, []string{filepath.Base(path), filepath.Base(filepath.Dir(path))})
}

func TestRevocationExceedsAnInterruptedReplacementsGeneration(t *testing.T) {
	mesh := &Mesh{Directory: t.TempDir()}
	require.NoError(t, os.Mkdir(GetAdminDirectory(mesh.Directory), 0o700))
	require.NoError(t, os.WriteFile(mesh.getPendingFiles().getGenerationPath(1), []byte("3400000000"), 0o600))
	change := bookChange{mesh: mesh, book: &mesh.AddressBook, pending: mesh.getPendingFiles()}
	require.Equal(t, "key generation", uint64(change.chooseKeyGeneration(1)), 3400000001)
}
