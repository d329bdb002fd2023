package storage

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestScrubCoversEveryFileOnceAcrossRestarts(t *testing.T) {
	fileSystem, _ := buildStoreWithSegments(t, 30)
	scrubCounts, expectedCount := map[string]int{}, len(fileSystem.findNames(".log"))+len(fileSystem.findNames(runSuffix))
	for scrubbedCount := 0; scrubbedCount < expectedCount; {
		store := openMemoryStore(t, fileSystem)
		fileSystem.scrubbedNames = make(chan string, 1)
		restarted := scrubber{store: store.Store}
		restarted.loadCursor()
		require.NoError(t, restarted.scrubNextFile())
		if name := <-fileSystem.scrubbedNames; !strings.HasSuffix(name, journalSuffix) {
			scrubCounts[name]++
			scrubbedCount++
		}
		fileSystem.scrubbedNames = nil
		store.closeStore()
	}
	require.Equal(t, "number of distinct scrubbed files", len(scrubCounts), expectedCount)
}

func TestScrubIntervalCoversAnyStoreWithinAWeek(t *testing.T) {
	for _, fileCount := range []int{3, 7000, 46_000, 1_000_000} {
		interval := defaultLimits.getScrubInterval(fileCount)
		require.Equal(t, "at most a minute per file", interval <= time.Minute, true)
		require.Equal(t, "a pass leaves a day of slack", interval*time.Duration(fileCount) <= 6*24*time.Hour, true)
	}
}

func TestScrubReportsDamageWhileTheManifestChanges(t *testing.T) {
	fileSystem, _ := buildStoreWithSegments(t, 3)
	store := openMemoryStore(t, fileSystem)
	defer store.closeStore()
	damaged := store.manifest.Load().segments[0]
	flipByte(fileSystem.memoryFS, damaged.getName(), 5)
	fileSystem.setReadHook(func(name string, _, _ int64) error {
		if name == damaged.getName() {
			store.manifest.Store(new(*store.manifest.Load()))
		}
		return nil
	})
	err := (&scrubber{store: store.Store, cursor: damaged.salt - 1}).scrubNextFile()
	require.Equal(t, "the error is ErrCorrupt", errors.Is(err, ErrCorrupt), true)
}
