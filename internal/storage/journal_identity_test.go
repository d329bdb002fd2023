package storage

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestJournalIsACopyIfAnAttributeDiffersOrNoneIsReadable(t *testing.T) {
	for _, scenario := range []struct {
		recorded, actual FileIdentity
		expected         Findings
	}{
		{FileIdentity{1, 2, 1}, FileIdentity{1, 2, 1}, 0},
		{FileIdentity{1, 2, 1}, FileIdentity{0, 2, 1}, 0},
		{FileIdentity{1, 0, 1}, FileIdentity{1, 2, 1}, 0},
		{FileIdentity{0, 2, 1}, FileIdentity{0, 2, 1}, 0},
		{FileIdentity{1, 2, 1}, FileIdentity{1, 3, 1}, JournalCopied},
		{FileIdentity{1, 2, 1}, FileIdentity{3, 2, 1}, JournalCopied},
		{FileIdentity{0, 2, 1}, FileIdentity{0, 3, 1}, JournalCopied},
		{FileIdentity{1, 0, 1}, FileIdentity{0, 2, 1}, JournalCopied},
		{FileIdentity{1, 2, 1}, FileIdentity{1, 3, 2}, 0},
		{FileIdentity{0, 2, 1}, FileIdentity{0, 2, 2}, JournalCopied},
		{FileIdentity{}, FileIdentity{}, JournalCopied},
	} {
		fileSystem := formatMemoryFS(t, 1)
		node := fileSystem.names[fileSystem.listJournalNames()[0]]
		node.identity = scenario.recorded
		store := openMemoryStore(t, fileSystem)
		require.NoError(t, errors.Join(store.ReleaseJournal(), store.Close()))
		node.identity = scenario.actual
		verifyImageWithFindings(t, crashImage{"nothing", fileSystem, history{}}, OriginFormatted, scenario.expected)
	}
}

func TestChangeTimeIsExplainedOnlyByTheStoresOwnChanges(t *testing.T) {
	const second = int64(time.Second)
	named, renamed := drawNameID(time.Unix(100, 0)), drawNameID(time.Unix(120, 0))
	running, closed := fileStamp{nameID: named, writeTime: 110 * second}, fileStamp{nameID: renamed, writeTime: 120 * second, isSealed: true}
	for name, scenario := range map[string]struct {
		stamp       fileStamp
		nameID      journalNameID
		times       FileTimes
		isExplained bool
	}{
		"write":                          {running, named, FileTimes{111 * second, 111 * second}, true},
		"write whose times are lost":     {running, named, FileTimes{90 * second, 100 * second}, true},
		"rename":                         {running, renamed, FileTimes{110 * second, 121 * second}, true},
		"torn write after a rename":      {running, renamed, FileTimes{121 * second, 121 * second}, true},
		"chown after Close":              {closed, renamed, FileTimes{120 * second, 900 * second}, true},
		"cp -a right after a write":      {running, named, FileTimes{110 * second, 110*second + 1}, false},
		"cp -a after a rename":           {running, renamed, FileTimes{110 * second, 123 * second}, false},
		"cp after a write":               {running, named, FileTimes{113 * second, 113 * second}, false},
		"cp after a rename":              {running, renamed, FileTimes{123 * second, 123 * second}, false},
		"closed file under another name": {closed, drawNameID(time.Unix(200, 0)), FileTimes{900 * second, 900 * second}, false},
	} {
		require.Equal(t, name, scenario.stamp.explainsChangeTime(scenario.nameID, scenario.times, 2*time.Second), scenario.isExplained)
	}
}

// shiftedFS adds shift to the times of each file, as if its last change had come that much later. While isFailing, it fails OpenDirect.
type shiftedFS struct {
	OSFS
	shift     time.Duration
	isFailing bool
}

type shiftedFile struct {
	File
	shift int64
}

func (f shiftedFS) Open(path string) (File, error) {
	file, err := f.OSFS.Open(path)
	return shiftedFile{file, int64(f.shift)}, err
}

func (f shiftedFS) OpenDirect(path string) (WritableFile, error) {
	if f.isFailing {
		return nil, syscall.EIO
	}
	return f.OSFS.OpenDirect(path)
}

func (f shiftedFile) GetTimes() (FileTimes, error) {
	times, err := f.File.GetTimes()
	return FileTimes{times.Modification + f.shift, times.Change + f.shift}, err
}

// abandonStore ends store without a last frame, as a kill does.
func (s *testStore) abandonStore() {
	s.recordFailure(ErrFileChanged)
	_ = s.Close() // It returns the failure.
}

func (s *testStore) getJournalPath() string {
	return s.writer.journal.directory.getPath(s.writer.journal.getName())
}

func requireFindings(t *testing.T, directory string, fileSystem FS, expected Findings) {
	t.Helper()
	store := openStore(t, directory, fileSystem, &smallLimits)
	defer store.closeStore()
	require.Equal(t, "findings", store.GetFindings(), expected)
}

// changeFileUntilItShows repeats change until the file system's coarse clock has passed the present.
func changeFileUntilItShows(t *testing.T, path string, change func() error) {
	start := time.Now().UnixNano()
	waitUntil(t, "the change time has advanced", func() bool {
		var status syscall.Stat_t
		require.NoError(t, errors.Join(change(), syscall.Stat(path, &status)))
		return status.Ctim.Nano() > start
	})
}

// No checkpoint follows the backup, so the journal keeps its name.
func TestBackupThatIsCopiedOverAKilledStoreIsACopy(t *testing.T) {
	for name, overwrite := range map[string]func(path string, content []byte) error{
		"cp -a": overwriteFile,
		"cp":    func(path string, content []byte) error { return os.WriteFile(path, content, 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			store := openReleasedStore(t, directory)
			path := store.getJournalPath()
			backup, err := os.ReadFile(path)
			require.NoError(t, err)
			newWorkload(1, 30).writeSingleCommits(store, 1)
			store.abandonStore()
			changeFileUntilItShows(t, path, func() error { return overwrite(path, backup) })
			failing := shiftedFS{isFailing: true}
			if name == "cp" {
				failing.shift = 2 * smallLimits.maxChangeDelay
			}
			// This start renames the journal, and ends before its first frame.
			_, err = tryOpenStore(t, directory, failing, &smallLimits)
			require.Equal(t, "the start fails with EIO", errors.Is(err, syscall.EIO), true)
			requireFindings(t, directory, shiftedFS{shift: failing.shift}, JournalCopied)
		})
	}
}

func TestKilledStoreIsNoCopy(t *testing.T) {
	directory := t.TempDir()
	openReleasedStore(t, directory).closeStore()
	for commitCount := range 8 {
		store := openStore(t, directory, nil, &smallLimits)
		require.Equal(t, "findings", store.GetFindings(), 0)
		newWorkload(1, 30).writeSingleCommits(store, commitCount)
		store.abandonStore()
	}
}

func TestChangedModeMakesNoCopyOfAClosedOrRunningJournal(t *testing.T) {
	directory := t.TempDir()
	store := openReleasedStore(t, directory)
	path := store.getJournalPath()
	changeFileUntilItShows(t, path, func() error { return os.Chmod(path, 0o600) })
	require.NoError(t, store.writer.runTask(store.writer.monitorJournal))
	store.abandonStore()
	requireFindings(t, directory, nil, 0)

	paths, err := filepath.Glob(filepath.Join(filepath.Dir(path), "*"+journalSuffix))
	require.NoError(t, err)
	changeFileUntilItShows(t, paths[0], func() error { return os.Chmod(paths[0], 0o600) })
	requireFindings(t, directory, shiftedFS{shift: time.Hour}, 0)
}

// The failed write changes the file's times, and no frame records that.
func TestFailedWriteRenamesTheJournal(t *testing.T) {
	fileSystem := formatMemoryFS(t, 1)
	store := openMemoryStore(t, fileSystem)
	name := fileSystem.listJournalNames()[0]
	var hasFailed atomic.Bool
	fileSystem.setHook(func(operation, path string) error {
		if operation != "sync" || !strings.HasSuffix(path, journalSuffix) || hasFailed.Swap(true) {
			return nil
		}
		node, later := fileSystem.names[name], time.Now().Add(time.Hour).UnixNano()
		node.times = FileTimes{later, later}
		clear(node.dirty)
		return syscall.EIO
	})
	store.Put(Key{}, 1, nil)
	require.Equal(t, "the commit fails with EIO", errors.Is(errors.Join(store.commitAndWait(), store.Close()), syscall.EIO), true)
	require.Equal(t, "the journal has a new name", fileSystem.listJournalNames()[0] != name, true)
}

// The write comes an hour after the last frame. The file has its times, and any one of its units.
func TestTornWriteAfterAnIdlePeriodMakesNoCopy(t *testing.T) {
	original := formatMemoryFS(t, 1)
	store := openMemoryStore(t, original)
	idle, journal, later := original.simulateCrash(1), store.writer.journal, time.Now().Add(time.Hour).UnixNano()
	torn := journal.prepareFrame(journal.newest.base, journal.newest.version.end, nil)
	torn.location, _ = journal.findSpace(computeFrameSize(sectorSize))
	torn.stamp.writeTime = later
	units := journal.encodeFrame(nil, &torn, []extent{{data: make([]byte, sectorSize)}})
	store.closeStore()
	for offset := 0; offset < len(units); offset += unitSize {
		crashed := idle.simulateCrash(1)
		node := crashed.names[crashed.listJournalNames()[0]]
		copy(node.disk[int(torn.location.start)+offset:], units[offset:][:unitSize])
		copy(node.cache, node.disk)
		node.times = FileTimes{later, later}
		overwritten := crashed.simulateCrash(1)
		verifyCrashImage(t, crashImage{"the end of the write", crashed, history{}}, OriginFormatted)
		overwritten.names[overwritten.listJournalNames()[0]].times = FileTimes{later + int64(time.Hour), later + int64(time.Hour)}
		verifyImageWithFindings(t, crashImage{"the end of the write", overwritten, history{}}, OriginFormatted, JournalCopied)
	}
}
