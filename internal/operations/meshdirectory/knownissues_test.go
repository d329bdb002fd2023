package meshdirectory

import (
	"os"
	"testing"
	"testing/synctest"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestKnownIssueRevocationWithALateClockMissesAKey(t *testing.T) {
	mesh, backupDirectory := createSmallMesh(t), t.TempDir()
	require.NoError(t, os.CopyFS(GetAdminDirectory(backupDirectory), os.DirFS(GetAdminDirectory(mesh.Directory))))
	require.NoError(t, mesh.ReplaceNode(1, Host{}))
	backup, err := LoadMesh(backupDirectory)
	require.NoError(t, err)
	// The clock of synctest starts in 2000.
	synctest.Test(t, func(t *testing.T) { require.NoError(t, backup.RevokeNode(1)) })
	if backup.AddressBook.GetKeys(1).IsRevoked(mesh.AddressBook.GetKeys(1).MinGeneration) {
		t.Error("the backup has revoked the other copy's key; remove this known issue from README.md, and invert its test")
	}
}
