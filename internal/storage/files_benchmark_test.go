package storage

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

const benchmarkValueSize = 750

// storeShape describes a store with liveSpaceCount new spaces a day, and a few that never end.
type storeShape struct {
	thresholds                                       limits
	dayCount, partitionsPerDay, segmentsPerPartition int
	endlessPercent                                   uint64
}

// shrinkLimits returns defaultLimits with all sizes divided by divisor, and without the delay of pruning.
func shrinkLimits(divisor Position) limits {
	shrunken := defaultLimits
	shrunken.segmentSize /= divisor
	shrunken.maxReplaySize /= divisor
	shrunken.partitionSize /= divisor
	shrunken.minFlushEntryCount /= uint64(divisor)
	shrunken.maxFlushEntryCount /= uint64(divisor)
	shrunken.pruneDelayPerMebibyte = 0
	return shrunken
}

func selectDays(dayCount int) KeySet {
	return KeySet{{liveSpaceCount, uint32((dayCount+1)*liveSpaceCount - 1), math.MaxUint64}}
}

// writeSegment appends a segment to target, with the rounds from firstRound, and returns the next round.
func (s *storeShape) writeSegment(b *testing.B, directory *storeDirectory, target *manifest, day int, firstRound uint64) (round uint64) {
	created := segment{base: target.checkpoint, salt: directory.id.drawSalt()}
	size := s.thresholds.partitionSize/Position(s.segmentsPerPartition) + 1
	data, value := make([]byte, 0, size+2*sectorSize), make([]byte, benchmarkValueSize)
	for round = firstRound; Position(len(data)) < size; round++ {
		key, offset := Key{Space: uint32(uint64(day+1)*liveSpaceCount + round%liveSpaceCount), Round: round}, len(data)
		if mixBits(round)%100 < s.endlessPercent {
			key.Space = uint32(round % 5)
		}
		data = appendRecord(data, key, 1, value)
		sealRecord(data[offset:], 0, created.salt, created.base+Position(offset))
	}
	created.end, created.file = created.base+Position(len(data)), directory.newPooledFile(created.getName())
	require.NoError(b, os.WriteFile(directory.getPath(created.getName()), data, 0o600))
	target.segments, target.checkpoint = append(target.segments, created), alignToSector(created.end)
	return round
}

// writeStore writes the files directly, because a Store would sync a manifest for each of them.
func (s *storeShape) writeStore(b *testing.B) (path string) {
	path = b.TempDir()
	directory, err := lockDirectory(OSFS{}, path)
	require.NoError(b, err)
	directory.pool.capacity = s.segmentsPerPartition
	created, round := &manifest{id: directory.id}, uint64(0)
	for partition := range s.dayCount * s.partitionsPerDay {
		builder := runBuilder{directory: directory, start: created.checkpoint}
		for range s.segmentsPerPartition {
			round = s.writeSegment(b, directory, created, partition/s.partitionsPerDay, round)
		}
		runs, err := builder.buildRun(created, created.getActiveSegment().end)
		require.NoError(b, err)
		created.runs = append(created.runs, runs...)
	}
	active, err := directory.createSegment(created.checkpoint)
	require.NoError(b, err)
	created.segments = append(created.segments, active)
	require.NoError(b, directory.loadIndex(created, &s.thresholds))
	require.NoError(b, directory.saveGroupsIfDue(created.index))
	require.NoError(b, directory.writeManifest(created))
	require.NoError(b, unix.Syncfs(int(directory.lock.(fileLock).file.Fd())))
	created.closeFiles()
	require.NoError(b, directory.releaseLock())
	return path
}

// manifestCountingFS adds up the sizes of the manifests that a store writes.
type manifestCountingFS struct {
	OSFS
	manifestBytes atomic.Int64
}

func (f *manifestCountingFS) Rename(oldPath, newPath string) error {
	size, _ := f.GetFileSize(oldPath)
	f.manifestBytes.Add(size)
	return f.OSFS.Rename(oldPath, newPath)
}

func (s *testStore) pruneAndWait(keys KeySet) {
	s.Prune(keys)
	for current := s.manifest.Load(); current.prunePending || !slices.Equal(current.pruned, s.getPruned()); current = s.manifest.Load() {
		require.NoError(s.t, s.getFailure())
		time.Sleep(time.Millisecond)
	}
}

func measureCPUTime(b *testing.B) time.Duration {
	var usage unix.Rusage
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func reportResources(b *testing.B, store *testStore) {
	descriptors, err := filepath.Glob("/proc/self/fd/*")
	require.NoError(b, err)
	b.ReportMetric(float64(store.manifest.Load().countFiles()), "files")
	b.ReportMetric(float64(len(descriptors)), "descriptors")
	b.ReportMetric(measureHeapMebibytes(), "heap-MiB")
}

// BenchmarkNinetyDays has the files of 90 days, each a 1,024th of its real size. The manifest keeps its
// real size, so its bytes are reported separately. It needs 3 GB of disk. Run it with -benchtime 5x.
func BenchmarkNinetyDays(b *testing.B) {
	const retainedDayCount, shrinkDivisor = 90, 1024
	// After 35 days with endless spaces, dead bytes have reached maxDeadPercent.
	for endlessPercent, expiredDayCount := range map[uint64]int{0: 1, 2: 1, 10: 35} {
		b.Run(fmt.Sprintf("endless=%d%%", endlessPercent), func(b *testing.B) {
			shape := storeShape{shrinkLimits(shrinkDivisor), retainedDayCount + expiredDayCount, partitionsPerDay, 44, endlessPercent}
			path, fileSystem := shape.writeStore(b), new(manifestCountingFS)
			b.Run("open", func(b *testing.B) {
				for b.Loop() {
					store := openStore(b, path, nil, &shape.thresholds)
					b.StopTimer()
					store.closeStore()
					b.StartTimer()
				}
			})
			store := openStore(b, path, fileSystem, &shape.thresholds)
			defer store.closeStore()
			benchmarkFileUpkeep(b, store)
			store.pruneAndWait(selectDays(expiredDayCount))
			b.Run("prune_day", func(b *testing.B) {
				before, manifestBytes := store.GetStats(), fileSystem.manifestBytes.Load()
				for b.Loop() {
					expiredDayCount++
					store.pruneAndWait(selectDays(expiredDayCount))
				}
				after, manifestBytes := store.GetStats(), fileSystem.manifestBytes.Load()-manifestBytes
				freedBytes := float64(before.DiskBytes) - float64(after.DiskBytes)
				b.ReportMetric(freedBytes/float64(b.N)/1e6, "freed-MB/op")
				b.ReportMetric(float64(manifestBytes)/float64(b.N)/1e6, "manifest-MB/op")
				b.ReportMetric(100*(float64(after.BytesWritten-before.BytesWritten)-float64(manifestBytes))/freedBytes, "other-written-%")
			})
			b.Run("prune_all", func(b *testing.B) {
				store.pruneAndWait(KeySet{{0, math.MaxUint32, math.MaxUint64}})
				time.Sleep(2 * defaultLimits.entryRetention)
				reportResources(b, store)
				b.ReportMetric(0, "ns/op")
			})
		})
	}
}

func benchmarkFileUpkeep(b *testing.B, store *testStore) {
	b.Run("scan", func(b *testing.B) {
		for b.Loop() {
			for page := (ScanPage{}); page.Next < store.known; {
				var err error
				page.Summaries, page.Next, err = store.scanAllKeys(page.Next, store.known, 4096)
				require.NoError(b, err)
			}
		}
		reportResources(b, store)
	})
	b.Run("idle", func(b *testing.B) {
		before := measureCPUTime(b)
		for b.Loop() {
			time.Sleep(defaultLimits.monitorInterval)
		}
		b.ReportMetric(100*float64(measureCPUTime(b)-before)/float64(b.Elapsed()), "CPU-%")
	})
	b.Run("stats", func(b *testing.B) {
		for b.Loop() {
			store.GetStats()
		}
	})
	b.Run("manifest", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, store.updateManifest(func(*manifest) {}))
		}
	})
}

// measureCommits commits one record per millisecond during work, and reports the latencies.
func measureCommits(b *testing.B, store *testStore, name string, work func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	var latencies []time.Duration
	for isDone, value := false, make([]byte, benchmarkValueSize); !isDone; {
		start := time.Now()
		store.Put(Key{Space: math.MaxUint32, Round: uint64(store.known)}, 1, value)
		require.NoError(b, store.commitAndWait())
		latencies = append(latencies, time.Since(start))
		select {
		case <-done:
			isDone = true
		case <-time.After(time.Millisecond):
		}
	}
	slices.Sort(latencies)
	b.ReportMetric(float64(len(latencies)), name+"-commits")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, name+"-p99-ms")
	b.ReportMetric(latencies[len(latencies)-1].Seconds()*1000, name+"-max-ms")
}

// BenchmarkCommitsDuringPrune prunes one partition of the real size. It needs 2.5 GB of disk.
func BenchmarkCommitsDuringPrune(b *testing.B) {
	for _, endlessPercent := range []uint64{0, 2} {
		b.Run(fmt.Sprintf("endless=%d%%", endlessPercent), func(b *testing.B) {
			shape := storeShape{shrinkLimits(1), 1, 1, 36, endlessPercent}
			store := openStore(b, shape.writeStore(b), nil, &shape.thresholds)
			defer store.closeStore()
			measureCommits(b, store, "normal", func() { time.Sleep(3 * time.Second) })
			before, start := store.GetStats(), time.Now()
			measureCommits(b, store, "prune", func() { store.pruneAndWait(selectDays(1)) })
			after := store.GetStats()
			b.ReportMetric(float64(time.Since(start)), "ns/op")
			b.ReportMetric(100*float64(after.BytesWritten-before.BytesWritten)/float64(before.DiskBytes-after.DiskBytes), "written-%")
		})
	}
}
