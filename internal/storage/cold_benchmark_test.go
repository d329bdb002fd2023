package storage

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/internal/base/pacing"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func evictFiles(b *testing.B, directory string) {
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(b, err)
	for _, path := range paths {
		file, err := os.Open(path)
		require.NoError(b, err)
		require.NoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		file.Close()
	}
}

// readSelectedRecords reads like a mark scan.
func readSelectedRecords(b *testing.B, store *testStore, selection Selection) {
	var positions []Position
	for page := (ScanPage{}); page.Next < store.known; {
		var err error
		page, err = store.ScanWithPacer(new(pacing.Pacer), page.Summaries, selection, page.Next, store.known, 16<<10)
		require.NoError(b, err)
		positions = positions[:0]
		for _, summary := range page.Summaries {
			positions = append(positions, summary.Position)
		}
		require.NoError(b, store.ReadRecords(positions, func(Key, []byte) {}))
	}
}

// BenchmarkColdReads times the readers of a 512 MiB partition with an empty page cache.
// Run it with -benchtime 1x.
func BenchmarkColdReads(b *testing.B) {
	shape := storeShape{shrinkLimits(4), 1, 1, 8, 0}
	path := shape.writeStore(b)
	store := openStore(b, path, nil, &shape.thresholds)
	defer store.closeStore()
	stored := store.manifest.Load()
	selectSpaces := func(count uint32) Selection {
		return Selection{{First: Key{Space: liveSpaceCount}, Last: Key{Space: liveSpaceCount + count}}}
	}
	for _, reader := range []struct {
		name string
		read func()
	}{
		{"verify", func() {
			for _, sealed := range stored.getSealedSegments() {
				require.NoError(b, verifySegment(sealed))
			}
		}},
		{"convert", func() {
			builder := runBuilder{directory: store.directory, maxSortedCount: int(defaultLimits.maxFlushEntryCount)}
			created, err := builder.buildRun(stored, stored.checkpoint)
			require.NoError(b, err)
			require.NoError(b, store.directory.discardRuns(created))
		}},
		{"merge", func() { require.NoError(b, mergeRuns(stored.runs, func(*runEntry) error { return nil })) }},
		{"scan_all", func() { readSelectedRecords(b, store, selectSpaces(liveSpaceCount)) }},
		{"scan_tenth", func() { readSelectedRecords(b, store, selectSpaces(liveSpaceCount/10)) }},
		{"scan_space", func() { readSelectedRecords(b, store, selectSpaces(1)) }},
	} {
		b.Run(reader.name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				evictFiles(b, path)
				b.StartTimer()
				reader.read()
			}
		})
	}
}
