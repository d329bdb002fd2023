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

const testInterval = time.Millisecond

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

func TestChangedFileFailsTheStore(t *testing.T) {
	t.Parallel()
	type change struct {
		pattern string
		apply   func(path string) error
	}
	changes := map[string]change{
		"delete the directory": {".", os.RemoveAll},
		"move the directory":   {".", func(path string) error { return os.Rename(path, path+".old") }},
		"replace the directory": {".", func(path string) error {
			return errors.Join(Format(path+".new"), os.Rename(path, path+".old"), os.Rename(path+".new", path))
		}},
		"overwrite the manifest": {manifestName, func(path string) error { return os.WriteFile(path, make([]byte, 4096), 0o600) }},
	}
	for _, pattern := range []string{manifestName, "*.log", "*" + runSuffix, "*" + journalSuffix} {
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
	names := slices.DeleteFunc(foreign.findNames(""), func(name string) bool { return strings.HasPrefix(name, manifestName) })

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
	failedCount := failOperations(fileSystem, 0, 1)
	defer fileSystem.setHook(nil)
	if _, err := Open("store", Options{FS: fileSystem}); err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error = %v, expected one with %q", err, expected)
	}
	require.Equal(t, "attempted file changes", *failedCount, 0)
}

func TestForeignManifestIsRefused(t *testing.T) {
	fileSystem, load, _ := buildClosedStore(t, 10)
	fileSystem.setFile(manifestName, formatMemoryFS(t, 2).getFile(manifestName))
	requireOpenError(t, fileSystem, "MANIFEST does not belong to the log segments")
	require.NoError(t, fileSystem.Remove(manifestName))
	verifyCrashImage(t, crashImage{"nothing", fileSystem, load.copyHistory()}, OriginSalvaged)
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
		"frame after a deletion of the directory": {".", os.RemoveAll, 10},
		"frame after a deletion of the journal":   {"*" + journalSuffix, os.Remove, 10},
		"frame after a deletion of the segment":   {"*.log", os.Remove, 10},
		"frame after a truncation of the segment": {"*.log", func(path string) error { return os.Truncate(path, 0) }, 10},
		"batch after a deletion of the segment":   {"*.log", os.Remove, sectorSize},
	} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "data")
			store := openStore(t, directory, nil, &smallLimits)
			defer store.Close()
			store.Put(Key{}, 1, make([]byte, sectorSize))
			require.NoError(t, store.commitAndWait())
			paths, err := filepath.Glob(filepath.Join(directory, change.pattern))
			require.NoError(t, errors.Join(err, change.apply(paths[0])))
			store.Put(Key{Round: 1}, 2, make([]byte, change.valueLength))
			if err := store.commitAndWait(); !errors.Is(err, ErrFileChanged) {
				t.Fatalf("result of the commit = %v, expected ErrFileChanged", err)
			}
		})
	}
}
