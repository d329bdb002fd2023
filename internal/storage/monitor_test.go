package storage

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

const (
	testInterval = time.Millisecond
	// These patterns are relative to a data directory with the name "data".
	journalDirectoryPattern = "../data" + journalDirectorySuffix
	journalPattern          = journalDirectoryPattern + "/*" + journalSuffix
)

// waitForFailure returns the argument of OnFailure, and closes the store.
func (s *testStore) waitForFailure() error {
	s.t.Helper()
	defer s.Close()
	select {
	case err := <-s.failures:
		return err
	case <-time.After(testTimeout):
		s.t.Fatal("OnFailure was not called")
		return nil
	}
}

func replaceWithCopy(path string) error {
	data, err := os.ReadFile(path)
	return errors.Join(err, os.WriteFile(path+".copy", data, 0o600), os.Rename(path+".copy", path))
}

func moveAside(path string) error { return os.Rename(path, path+".old") }

// overwriteFile keeps the file's size and inode. Like cp -a, it sets an earlier modification time.
func overwriteFile(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close(), os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
}

func overwriteWithZeros(path string) error {
	return overwriteFile(path, make([]byte, smallLimits.initialJournalSize))
}

func TestChangedFileFailsTheStore(t *testing.T) {
	t.Parallel()
	type change struct {
		pattern string
		apply   func(path string) error
	}
	changes := map[string]change{
		"delete the directory": {".", os.RemoveAll},
		"move the directory":   {".", moveAside},
		"replace the directory": {".", func(path string) error {
			return errors.Join(Format(path+".new"), os.Rename(path, path+".old"), os.Rename(path+".new", path))
		}},
		"delete the journal directory": {journalDirectoryPattern, os.RemoveAll},
		"move the journal directory":   {journalDirectoryPattern, moveAside},
		"overwrite the journal":        {journalPattern, overwriteWithZeros},
		"overwrite the manifest":       {manifestName, func(path string) error { return os.WriteFile(path, make([]byte, 4096), 0o600) }},
	}
	for _, pattern := range []string{manifestName, "*.log", "*" + runSuffix, journalPattern} {
		changes["delete "+pattern] = change{pattern, os.Remove}
		changes["replace "+pattern] = change{pattern, replaceWithCopy}
		changes["truncate "+pattern] = change{pattern, func(path string) error { return os.Truncate(path, 10) }}
	}
	for name, scenario := range changes {
		t.Run(name, func(t *testing.T) {
			directory, load, thresholds := filepath.Join(t.TempDir(), "data"), newWorkload(1, 30), smallLimits
			thresholds.monitorInterval = testInterval
			store := openStore(t, directory, nil, &thresholds)
			load.writeSingleCommits(store, 2)
			require.NoError(t, store.rotateAndFlush())
			require.NoError(t, store.writer.runTask(store.writer.waitForCheckpoint))
			paths, err := filepath.Glob(filepath.Join(directory, scenario.pattern))
			require.NoError(t, err)
			require.NoError(t, scenario.apply(paths[0]))
			if err := store.waitForFailure(); !errors.Is(err, ErrFileChanged) {
				t.Fatalf("failure = %v, expected ErrFileChanged", err)
			}
			if name == "replace the directory" {
				store = openStore(t, directory, nil, &thresholds)
				defer store.closeStore()
				require.Equal(t, "the other store is unchanged", store.GetOrigin() == OriginFormatted && store.GetEnd() == 0, true)
			}
		})
	}
}

func TestUnrelatedAndForeignFilesAreIgnored(t *testing.T) {
	foreign, foreignLoad := formatMemoryFS(t, 2), newWorkload(2, 1000)
	store := openMemoryStore(t, foreign)
	require.NoError(t, foreignLoad.writeBatches(store, 40, 10))
	foreign = foreign.simulateCrash(1)
	store.closeStore()
	for _, name := range []string{"install.run", "1.run", "node.log", "0-0.log", "system.journal", "00000000000000FF.run"} {
		foreign.setFile(name, []byte("unrelated"))
	}
	names := slices.DeleteFunc(foreign.listDataNames(), func(name string) bool { return strings.HasPrefix(name, manifestName) })

	for _, origin := range []Origin{OriginFormatted, OriginSalvaged} {
		fileSystem, load, summaries := buildClosedStore(t, 10)
		for _, name := range names {
			fileSystem.setFile(name, foreign.getFile(name))
		}
		if origin == OriginSalvaged {
			fileSystem.setFile(corruptionMarkerName, nil)
		}
		store = openMemoryStore(t, fileSystem)
		require.Equal(t, "origin", store.GetOrigin(), origin)
		verifySurvivors(t, store, load, summaries)
		store.closeStore()
		for _, name := range names {
			require.Equal(t, name+" is unchanged", string(fileSystem.getFile(name)), string(foreign.getFile(name)))
		}

		require.NoError(t, fileSystem.Remove(manifestName))
		requireOpenError(t, fileSystem, "belong to different stores")
	}
}

// requireOpenError also checks that Open changes no file.
func requireOpenError(t *testing.T, fileSystem *memoryFS, expected string) {
	t.Helper()
	forbidChanges(t, fileSystem)
	defer fileSystem.setHook(nil)
	if _, err := Open("store", Options{JournalDirectory: memoryJournalDirectory, FS: fileSystem}); err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error = %v, expected one with %q", err, expected)
	}
}

func forbidChanges(t *testing.T, fileSystem *memoryFS) {
	fileSystem.setHook(func(operation, name string) error {
		if operation != "sync" {
			t.Errorf("unexpected operation: %s %s", operation, name)
		}
		return nil
	})
}

func TestForeignManifestIsRefused(t *testing.T) {
	fileSystem, load, _ := buildClosedStore(t, 10)
	fileSystem.setFile(manifestName, formatMemoryFS(t, 2).getFile(manifestName))
	requireOpenError(t, fileSystem, "MANIFEST does not belong to the log segments")
	require.NoError(t, fileSystem.Remove(manifestName))
	verifyImageWithFindings(t, crashImage{"nothing", fileSystem, load.copyHistory()}, OriginSalvaged, JournalMismatched)
}

func TestIdleStoreEvictsTheCachesOfABurst(t *testing.T) {
	const recordCount = 4 * chunkEntryCount
	thresholds := defaultLimits
	thresholds.valueRetention, thresholds.entryRetention, thresholds.monitorInterval = time.Hour, time.Hour, time.Millisecond
	store := openStore(t, "store", newMemoryFS(1), &thresholds)
	defer store.closeStore()
	for round := range uint64(recordCount) {
		store.Put(Key{Round: round}, 1, make([]byte, 500))
	}
	require.NoError(t, store.rotateAndFlush())
	store.mutex.Lock()
	store.buffer.retention, store.recent.retention = 0, 0
	store.mutex.Unlock()
	waitUntil(t, "the caches are empty", func() bool {
		store.mutex.Lock()
		defer store.mutex.Unlock()
		return len(store.buffer.pages) == 1 && len(store.recent.window.Load().chunks) == 0
	})
	store.Put(Key{Round: recordCount}, 1, make([]byte, 500))
	for round := range uint64(recordCount + 1) {
		value, err := store.Get(Key{Round: round})
		require.NoError(t, err)
		require.Equal(t, "value length", len(value), 500)
	}
}

func TestCommitToAChangedFileIsNotReportedDurable(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]struct {
		pattern     string
		apply       func(path string) error
		valueLength int
	}{
		"frame after a deletion of the directory":     {".", os.RemoveAll, 10},
		"frame after a deletion of the journal":       {journalPattern, os.Remove, 10},
		"frame after a deletion of the segment":       {"*.log", os.Remove, 10},
		"frame after a truncation of the segment":     {"*.log", func(path string) error { return os.Truncate(path, 0) }, 10},
		"large frame after a deletion of the segment": {"*.log", os.Remove, maxDirectSize},
	} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "data")
			store := openStore(t, directory, nil, &smallLimits)
			defer store.Close()
			require.NoError(t, store.writeThrough(store.Put(Key{}, 1, make([]byte, sectorSize))))
			require.NoError(t, errors.Join(store.commitAndWait(), store.writer.runTask(store.writer.waitForCheckpoint)))
			paths, err := filepath.Glob(filepath.Join(directory, change.pattern))
			require.NoError(t, errors.Join(err, change.apply(paths[0])))
			store.Put(Key{Round: 1}, 2, make([]byte, change.valueLength))
			if err := store.commitAndWait(); !errors.Is(err, ErrFileChanged) {
				t.Fatalf("result of the commit = %v, expected ErrFileChanged", err)
			}
		})
	}
}

// openReleasedStore returns an empty store without findings, and with no checkpoint due.
func openReleasedStore(t *testing.T, directory string) *testStore {
	store := openStore(t, directory, nil, &smallLimits)
	require.NoError(t, errors.Join(store.ReleaseJournal(), store.Close()))
	return openStore(t, directory, nil, &smallLimits)
}

func TestChangedJournalGetsNoCommitAndLosesNone(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(path string, oldContent []byte) error{
		"deleted":           func(path string, _ []byte) error { return os.Remove(path) },
		"moved":             func(path string, _ []byte) error { return moveAside(path) },
		"replaced":          func(path string, _ []byte) error { return replaceWithCopy(path) },
		"truncated":         func(path string, _ []byte) error { return os.Truncate(path, 0) },
		"zeroed":            func(path string, _ []byte) error { return overwriteWithZeros(path) },
		"rolled back":       overwriteFile,
		"directory deleted": func(path string, _ []byte) error { return os.RemoveAll(filepath.Dir(path)) },
		"directory moved":   func(path string, _ []byte) error { return moveAside(filepath.Dir(path)) },
	} {
		t.Run(name, func(t *testing.T) {
			directory, load := t.TempDir(), newWorkload(1, 30)
			store := openReleasedStore(t, directory)
			path := store.writer.journal.directory.getPath(store.writer.journal.getName())
			oldContent, err := os.ReadFile(path)
			require.NoError(t, err)
			load.writeSingleCommits(store, 2)
			require.NoError(t, change(path, oldContent))
			load.putValue(store, Key{Space: 9}, 10)
			if err := load.commitPuts(store); !errors.Is(err, ErrFileChanged) {
				t.Fatalf("result of the commit = %v, expected ErrFileChanged", err)
			}
			require.Equal(t, "Close reports the failure", errors.Is(store.Close(), ErrFileChanged), true)

			store = openStore(t, directory, nil, &smallLimits)
			defer store.closeStore()
			require.Equal(t, "Open has a finding", store.GetFindings() != 0, true)
			load.verifyPrefix(store)
		})
	}
}

// The overwritten file keeps its name and its birth time, so only the running store can tell that it is a copy.
func TestOverwrittenJournalVouchesForNoBackup(t *testing.T) {
	directory, backup, load := t.TempDir(), t.TempDir(), newWorkload(1, 30)
	store := openReleasedStore(t, directory)
	store.closeStore()
	require.NoError(t, os.CopyFS(backup, os.DirFS(directory)))
	oldContent, err := os.ReadFile(store.writer.journal.directory.getPath(store.writer.journal.getName()))
	require.NoError(t, err)

	store = openStore(t, directory, nil, &smallLimits)
	load.writeSingleCommits(store, 2)
	require.NoError(t, overwriteFile(store.writer.journal.directory.getPath(store.writer.journal.getName()), oldContent))
	load.putValue(store, Key{Space: 9}, 10)
	require.Equal(t, "the commit fails", errors.Is(errors.Join(load.commitPuts(store), store.Close()), ErrFileChanged), true)
	require.NoError(t, errors.Join(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(backup))))

	store = openStore(t, directory, nil, &smallLimits)
	defer store.closeStore()
	require.Equal(t, "findings", store.GetFindings(), JournalCopied)
}

func TestJournalThatIsMovedBackMatches(t *testing.T) {
	directory, load := t.TempDir(), newWorkload(1, 30)
	store := openReleasedStore(t, directory)
	load.writeSingleCommits(store, 2)
	require.NoError(t, moveAside(directory+journalDirectorySuffix))
	load.putValue(store, Key{Space: 9}, 10)
	require.Equal(t, "the commit fails", errors.Is(errors.Join(load.commitPuts(store), store.Close()), ErrFileChanged), true)
	require.NoError(t, os.Rename(directory+journalDirectorySuffix+".old", directory+journalDirectorySuffix))

	store = openStore(t, directory, nil, &smallLimits)
	defer store.closeStore()
	require.Equal(t, "findings", store.GetFindings(), 0)
	load.verifyPrefix(store)
}
