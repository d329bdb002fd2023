package storage

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// loadSectorJournal returns the fixture version4. Its journal has sectorJournalVersion, and is the original file.
func loadSectorJournal(t *testing.T) (*memoryFS, *workload) {
	fileSystem, load := loadLegacyStore(t, "version4")
	paths, err := filepath.Glob("testdata/version4-journal/*")
	require.NoError(t, err)
	data, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	decoded, err := decodeJournal(data)
	require.NoError(t, err)
	require.Equal(t, "format version", decoded.formatVersion, sectorJournalVersion)
	name := filepath.Join(memoryJournalDirectory, filepath.Base(paths[0]))
	fileSystem.setFile(name, data)
	fileSystem.names[name].identity = decoded.newest.stamp.identity
	return fileSystem, load
}

func TestConvertedJournalStaysTrustedAfterAnyCrash(t *testing.T) {
	t.Parallel()
	fileSystem, load := loadSectorJournal(t)
	requireLastingFindings(t, fileSystem, load.copyHistory(), 0)
	names := fileSystem.listJournalNames()
	require.Equal(t, "count of journals", len(names), 1)
	_, version, err := decodeJournalHeader(fileSystem.getFile(names[0]))
	require.NoError(t, err)
	require.Equal(t, "format version", version, journalFormatVersion)
}

func TestConversionOnAFullVolumeKeepsTheJournal(t *testing.T) {
	fileSystem, load := loadSectorJournal(t)
	fileSystem.setHook(func(operation, name string) error {
		if operation == "write" && isInJournalDirectory(name) {
			return syscall.ENOSPC
		}
		return nil
	})
	_, err := tryOpenStore(t, "store", fileSystem, &smallLimits)
	require.Equal(t, "Open fails", err != nil, true)
	requireInjectedError(t, err)
	fileSystem.setHook(nil)
	verifyCrashImage(t, crashImage{"nothing", fileSystem, load.copyHistory()}, OriginFormatted)
}
