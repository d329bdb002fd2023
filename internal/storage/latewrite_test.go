package storage

import (
	"bytes"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// A direct write can complete after its process was killed and a successor has opened the store.
func TestLateJournalWriteOfAKilledProcessDamagesNothing(t *testing.T) {
	fileSystem, load := formatMemoryFS(t, 1), newWorkload(1, 30)
	store := openMemoryStore(t, fileSystem)
	load.writeSingleCommits(store, 2)
	restarted := fileSystem.simulateCrash(1)
	store.closeStore()
	oldName := restarted.findNames(journalSuffix)[0]
	oldJournal, err := restarted.OpenDirect("store/" + oldName)
	require.NoError(t, err)

	store = openMemoryStore(t, restarted)
	// Unlike memoryFS, the operating system truncates an existing file in Create, and keeps its inode.
	require.Equal(t, "the old journal's name is in use", slices.Contains(restarted.findNames(journalSuffix), oldName), false)
	load.writeSingleCommits(store, 3)
	_, err = oldJournal.WriteAt(bytes.Repeat([]byte{0xff}, 3*sectorSize), 0)
	require.NoError(t, err)
	require.NoError(t, oldJournal.Sync())
	crashed := restarted.simulateCrash(2)
	store.closeStore()

	store = openMemoryStore(t, crashed)
	defer store.closeStore()
	require.Equal(t, "origin", store.GetOrigin(), OriginFormatted)
	require.Equal(t, "count of surviving records", load.verifyPrefix(store), len(load.puts))
}
