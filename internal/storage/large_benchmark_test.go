package storage

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// countingFS counts the reads of segments, runs and filters.
type countingFS struct {
	OSFS
	readCount, readSize atomic.Int64
}

type countingFile struct {
	File
	fileSystem *countingFS
}

func (f *countingFS) Open(path string) (File, error) {
	file, err := f.OSFS.Open(path)
	return countingFile{file, f}, err
}

func (f *countingFS) Create(path string) (File, error) {
	file, err := f.OSFS.Create(path)
	return countingFile{file, f}, err
}

func (f *countingFS) OpenUncached(path string) (File, error) {
	file, err := f.OSFS.OpenUncached(path)
	return countingFile{file, f}, err
}

func (f countingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.fileSystem.readCount.Add(1)
	f.fileSystem.readSize.Add(int64(len(buffer)))
	return f.File.ReadAt(buffer, offset)
}

// largeStore has dayCount days of dailyCount records, each day in 2,000 new spaces or, with hasRandomRounds, in the same ones.
type largeStore struct {
	*testStore
	b          *testing.B
	directory  string
	fileSystem countingFS
	thresholds limits

	dayCount, dailyCount, valueLength int
	hasRandomRounds                   bool
}

const (
	dailySpaceCount = 2000
	// With more spaces, the scaled-down runs would have only outliers.
	randomSpaceCount = 100
	// One record in rewriteInterval replaces a recent one, as after a re-check. One in permanentInterval is never pruned, like a registry entry.
	rewriteInterval, permanentInterval = 100, 10_000
	// dailyRecheckCount records of earlier days are replaced too. A node does that once per epoch and day, or week.
	dailyRecheckCount = 4000
	// minProbeDuration gives a p99 over thousands of commits.
	minProbeDuration = 4 * time.Second
)

func (s *largeStore) getKey(day, index int) Key {
	if s.hasRandomRounds {
		return Key{Space: uint32(index % randomSpaceCount), Round: mixBits(uint64(day*s.dailyCount + index))}
	}
	return Key{Space: uint32(day*dailySpaceCount + index%dailySpaceCount), Round: uint64(index / dailySpaceCount)}
}

func (s *largeStore) open() {
	var err error
	s.testStore, err = tryOpenStoreWith(s.b, s.directory, Options{FS: &s.fileSystem, limits: &s.thresholds, GetTimes: getTestTimes})
	require.NoError(s.b, err)
}

func (s *largeStore) evictFiles() {
	paths, _ := filepath.Glob(filepath.Join(s.directory, "*"))
	for _, path := range paths {
		if file, err := os.Open(path); err == nil {
			_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
			file.Close()
		}
	}
}

// measureStep logs the time and the reads of one of count calls of step.
func (s *largeStore) measureStep(name string, count int, step func()) {
	start, readCount, readSize := time.Now(), s.fileSystem.readCount.Load(), s.fileSystem.readSize.Load()
	for range count {
		step()
	}
	s.b.Logf("%s: %v, %.1f reads of %.3f MB", name, time.Since(start)/time.Duration(count),
		float64(s.fileSystem.readCount.Load()-readCount)/float64(count), float64(s.fileSystem.readSize.Load()-readSize)/1e6/float64(count))
}

// measureCommits logs the latency of about 1,000 commits a second during work, which it repeats for minProbeDuration.
func (s *largeStore) measureCommits(name string, work func()) {
	var latencies []time.Duration
	var isDone atomic.Bool
	var probe sync.WaitGroup
	probe.Go(func() {
		for !isDone.Load() {
			start := time.Now()
			s.Put(Key{Space: math.MaxUint32 - 1}, 0, make([]byte, s.valueLength))
			require.NoError(s.b, s.commitAndWait())
			latencies = append(latencies, time.Since(start))
			time.Sleep(time.Millisecond - time.Since(start))
		}
	})
	start := time.Now()
	for time.Since(start) < minProbeDuration {
		work()
	}
	isDone.Store(true)
	probe.Wait()
	slices.Sort(latencies)
	s.b.Logf("commits %s, %.0f s: p99 %v, max %v", name, time.Since(start).Seconds(),
		latencies[len(latencies)*99/100].Round(time.Microsecond), latencies[len(latencies)-1].Round(time.Microsecond))
}

func (s *largeStore) measureBackgroundWork() {
	sleep := func() { time.Sleep(minProbeDuration) }
	s.measureCommits("alone", sleep)
	s.evictFiles()
	s.measureCommits("beside cold lookups", func() { s.requireKey(s.getKey(s.dayCount/3, rand.N(s.dailyCount)), true) })
	s.measureCommits("beside a partition's merge", func() { require.NoError(s.b, s.compactor.replaceRuns(s.manifest.Load().runs[:1])) })
	current := s.manifest.Load()
	s.workers.Go(func() { _ = (&scrubber{store: s.Store}).scrubFile(current, current.segments[1].getName()) }) // Close ends it.
	s.measureCommits("beside a scrub", sleep)
}

func (s *largeStore) pruneDay(day int) {
	pruned := KeySet{{0, uint32((day+1)*dailySpaceCount - 1), math.MaxUint64}}
	s.Prune(pruned)
	s.waitForPrune(pruned)
}

func (s *largeStore) measurePrunes() {
	const countedDayCount = 6
	var figures []string
	for day := range countedDayCount {
		before, start := s.GetStats(), time.Now()
		s.pruneDay(day)
		after := s.GetStats()
		figures = append(figures, fmt.Sprintf("%d, %.2f, %.1f", int64(before.DiskBytes-after.DiskBytes)/1e6, float64(after.BytesWritten-before.BytesWritten)/1e6, time.Since(start).Seconds()))
	}
	s.b.Logf("daily prunes, MB freed, MB written, s: %s", strings.Join(figures, "; "))
	s.measureCommits("alone", func() { time.Sleep(minProbeDuration) })
	day := countedDayCount
	s.measureCommits("beside prunes", func() {
		s.pruneDay(min(day, s.dayCount-2))
		day++
		time.Sleep(10 * time.Millisecond)
	})
}

func (s *largeStore) fillStore() {
	s.open()
	require.NoError(s.b, s.ReleaseJournal())
	value := make([]byte, s.valueLength)
	for day := range s.dayCount {
		littleEndian.PutUint64(value, uint64(day+1))
		for index := range s.dailyCount {
			s.Put(s.getKey(day, index), 1, value)
			if index%rewriteInterval == 0 {
				s.Put(s.getKey(day, max(index-rand.N(10_000), 0)), 2, value)
			}
			if step := s.dailyCount / dailyRecheckCount; day > 0 && index%step == 0 {
				s.Put(s.getKey(rand.N(day), rand.N(s.dailyCount)), 2, value)
			}
			if !s.hasRandomRounds && day == s.dayCount-2 && index < dailySpaceCount {
				s.Put(Key{Space: s.getKey(day, index).Space, Round: math.MaxUint64}, 1, value)
			}
			if index%permanentInterval == 0 {
				s.Put(Key{Space: math.MaxUint32, Round: uint64(day*s.dailyCount + index)}, 0, value)
			}
			if index%min(int(s.thresholds.segmentSize/1024), 8192) == 0 {
				require.NoError(s.b, s.commitAndWait())
			}
		}
	}
	s.finishMerges()
	s.closeStore()
}

func (s *largeStore) finishMerges() {
	s.Put(Key{Space: math.MaxUint32}, 1, make([]byte, 8))
	require.NoError(s.b, s.rotateAndFlush())
	for len(s.compactor.selectMergeInputs()) > 0 {
		time.Sleep(10 * time.Millisecond)
	}
}

func (s *largeStore) requireKey(key Key, isExpected bool) {
	value, err := s.Get(key)
	require.NoError(s.b, err)
	require.Equal(s.b, "found", value != nil, isExpected)
}

func (s *largeStore) measureLookups() {
	getOldKey := func() { s.requireKey(s.getKey(s.dayCount/3, rand.N(s.dailyCount)), true) }
	getNewKey := func() { s.requireKey(s.getKey(s.dayCount-1, 2*s.dailyCount+rand.N(s.dailyCount)), false) }
	s.measureStep("old key, cold", 200, getOldKey)
	s.measureStep("new key", 2000, getNewKey)
	if !s.hasRandomRounds {
		s.measureStep("new key below an enormous round", 2000, func() { s.requireKey(s.getKey(s.dayCount-2, 2*s.dailyCount+rand.N(s.dailyCount)), false) })
		s.measureStep("old key below an enormous round", 200, func() { s.requireKey(s.getKey(s.dayCount-2, rand.N(s.dailyCount)), true) })
	} else {
		for s.manifest.Load().listGroups(&s.thresholds)[0][0].groupFilter.Load() == nil || len(s.compactor.signal) > 0 {
			for range 5000 {
				getNewKey()
			}
			s.compactor.signal.notify()
			time.Sleep(5 * time.Second)
		}
		s.measureStep("new key, with group filters", 2000, getNewKey)
		s.measureStep("old key, with group filters", 2000, getOldKey)
	}
}

// measureSalvage damages a sector of the file that selectName selects.
func (s *largeStore) measureSalvage(name string, selectName func(*manifest) string) {
	s.ClearOrigin()
	path := filepath.Join(s.directory, selectName(s.manifest.Load()))
	s.closeStore()
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(s.b, err)
	_, err = file.WriteAt(make([]byte, sectorSize), sectorSize)
	require.NoError(s.b, errors.Join(err, file.Sync(), file.Close(), os.WriteFile(path+"."+corruptionMarkerName, nil, 0o600)))
	s.evictFiles()
	s.measureStep(name, 1, s.open)
	require.Equal(s.b, "the damage is identified", s.GetDamage() != nil, true)
}

// readHighestRecords makes the reads with which a peer lists its highest rounds for early votes.
func (s *largeStore) readHighestRecords() {
	spaces, err := s.ListSpaces(0, math.MaxUint32)
	require.NoError(s.b, err)
	for _, summary := range spaces {
		count := 0
		require.NoError(s.b, s.VisitRoundsDescending(summary.Space, func(round uint64, _ bool) bool {
			_, err := s.GetCopy(Key{Space: summary.Space, Round: round})
			require.NoError(s.b, err)
			count++
			return count < 2
		}))
	}
}

func (s *largeStore) measureSteps() {
	s.measureStep("fill", 1, s.fillStore)
	s.evictFiles()
	s.measureStep("Open, cold", 1, s.open)
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	descriptors, _ := os.ReadDir("/proc/self/fd")
	current := s.manifest.Load()
	s.b.Logf("%d MB in %d segments and %d runs with %d rows and %.1f bytes per key; heap %d MiB, %d descriptors, manifest %d KB", s.GetStats().DiskBytes/1e6,
		len(current.segments), len(current.runs), countRows(current.runs), float64(sumFileSizes(current.runs))/float64(countEntries(current.runs)),
		memory.HeapAlloc>>20, len(descriptors), len(encodeManifest(current))/1000)
	s.measureLookups()
	s.measureStep("ListSpaces of all", 1, func() {
		_, err := s.ListSpaces(0, math.MaxUint32)
		require.NoError(s.b, err)
	})
	s.evictFiles()
	s.measureStep("the two highest records of every space, cold", 1, s.readHighestRecords)
	s.evictFiles()
	s.measureStep("scan of one space, cold", 1, func() {
		space := s.getKey(s.dayCount/2, 0).Space
		found, err := scanSelectedValues(s.Store, Selection{HasSpace: func(candidate uint32) bool { return candidate == space }}, 256)
		require.Equal(s.b, "the scan succeeds", err == nil && len(found) >= s.dailyCount/dailySpaceCount, true)
	})
	s.measureStep("checkpoint", 10, func() { require.NoError(s.b, s.writeThrough(s.Put(Key{Space: math.MaxUint32}, 1, make([]byte, 8)))) })
	if !s.hasRandomRounds {
		s.measureBackgroundWork()
		s.measureSalvage("salvage of a segment's sector, cold", func(m *manifest) string { return m.segments[len(m.segments)/3].getName() })
		s.measureSalvage("salvage of a partition's run, cold", func(m *manifest) string { return m.runs[0].getName() })
		require.NoError(s.b, s.ReleaseJournal())
		s.finishMerges()
		s.measurePrunes()
	}
	s.closeStore()
}

// BenchmarkLargeStore needs -benchtime 1x and -v, and up to 36 GB in TMPDIR.
func BenchmarkLargeStore(b *testing.B) {
	for name, scenario := range map[string]struct {
		dayCount, dailyCount, valueLength int
		hasRandomRounds                   bool
		divisor                           Position // Of the sizes of segments and partitions.
	}{
		// The records, segments and partitions have their real sizes.
		"FiftyMillion": {10, 5_000_000, 632, false, 1},
		"TenMillion":   {10, 1_000_000, 632, false, 1},
		// The store has the files and the spaces of 4.4 billion decisions.
		"NinetyDays":   {90, 47_700, 632, false, 1024},
		"RandomRounds": {90, 47_700, 632, true, 1024},
	} {
		b.Run(name, func(b *testing.B) {
			s := &largeStore{
				b: b, directory: filepath.Join(b.TempDir(), "data"), thresholds: defaultLimits,
				dayCount: scenario.dayCount, dailyCount: scenario.dailyCount, valueLength: scenario.valueLength, hasRandomRounds: scenario.hasRandomRounds,
			}
			require.NoError(b, Format(s.directory))
			t := &s.thresholds
			t.segmentSize, t.partitionSize, t.groupSize = t.segmentSize/scenario.divisor, t.partitionSize/scenario.divisor, t.groupSize/scenario.divisor
			if scenario.divisor == 1 {
				t.segmentSize *= maxSegmentGrowth
			}
			t.maxReplaySize, t.pruneDelayPerMebibyte, t.scrubInterval = min(t.maxReplaySize, t.partitionSize/4), 0, 0
			s.measureSteps()
		})
	}
}
