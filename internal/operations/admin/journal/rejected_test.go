package journal

import (
	"os"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestRejectionInAMergedJournalDoesNotHideAnotherAttempt(t *testing.T) {
	const hash = updateHash("0123")
	isRejected := func(journalDirectories ...string) bool {
		merged := t.TempDir()
		for _, directory := range journalDirectories {
			require.NoError(t, os.CopyFS(merged, os.DirFS(directory)))
		}
		files, err := os.ReadDir(merged)
		require.NoError(t, err)
		return findRejectedUpdates(files)[hash]
	}
	oldJournal, newJournal := t.TempDir(), t.TempDir()
	first, err := beginAttempt(oldJournal, hash)
	require.NoError(t, err)
	require.Equal(t, "rejection during the first attempt", isRejected(oldJournal), false)
	require.NoError(t, first.MarkRejected())
	require.Equal(t, "rejection after the first attempt", isRejected(oldJournal), true)

	second, err := beginAttempt(newJournal, hash)
	require.NoError(t, err)
	require.Equal(t, "rejection during the second attempt", isRejected(oldJournal, newJournal), false)
	require.NoError(t, second.MarkRejected())
	require.Equal(t, "rejection after both attempts", isRejected(oldJournal, newJournal), true)
}
