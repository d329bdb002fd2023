package storage

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// getTestTimes takes a value's time from its first eight bytes.
func getTestTimes(_ Key, value []byte) Times {
	if len(value) < 8 {
		return Times{}
	}
	time := littleEndian.Uint64(value)
	return Times{time, time, time + 1, Period{time, time}}
}

// datedStore is a store whose values are dated by the number of their Put, which is also their fingerprint.
type datedStore struct {
	*testStore
	fileSystem *memoryFS
	thresholds limits
	// versions has the numbers of each key's Puts.
	versions map[Key][]uint64
	putCount uint64
}

func newDatedStore(t *testing.T, thresholds limits) *datedStore {
	s := &datedStore{testStore: &testStore{t: t}, fileSystem: formatMemoryFS(t, 1), thresholds: thresholds, versions: map[Key][]uint64{}}
	s.open()
	t.Cleanup(func() { s.Close() })
	return s
}

func (s *datedStore) open() {
	s.t.Helper()
	var err error
	s.testStore, err = tryOpenStoreWith(s.t, "store", Options{FS: s.fileSystem, limits: new(s.thresholds), GetTimes: getTestTimes})
	require.NoError(s.t, err)
}

func (s *datedStore) reopen() {
	s.closeStore()
	s.open()
}

func (s *datedStore) putKey(key Key, length int) {
	s.putCount++
	s.versions[key] = append(s.versions[key], s.putCount)
	if end := s.Put(key, s.putCount, setLength(littleEndian.AppendUint64(nil, s.putCount), length)); s.putCount%50 == 0 {
		// Without these waits, the sizes of the segments and runs would depend on the scheduler.
		require.NoError(s.t, errors.Join(s.commitAndWait(), s.writeThrough(end), s.writer.runTask(s.writer.waitForCheckpoint)))
		require.NoError(s.t, s.waitUntil(func() bool { return s.recent.flushed >= s.flusher.target }))
	}
}

// putDays writes keyCount keys in spaceCount new spaces for each day.
func (s *datedStore) putDays(dayCount, spaceCount, keyCount int) {
	for day := range dayCount {
		for index := range keyCount {
			s.putKey(Key{Space: uint32(day*spaceCount + index%spaceCount), Round: uint64(index / spaceCount)}, 700)
		}
	}
	s.settleIndex()
}

// settleIndex returns once the runs cover the log, and no merge is due.
func (s *datedStore) settleIndex() {
	require.NoError(s.t, s.rotateAndFlush())
	waitUntil(s.t, "no merge is pending", func() bool {
		return len(s.compactor.selectMergeInputs()) == 0 && len(s.fileSystem.findNames(runSuffix)) == len(s.manifest.Load().runs)
	})
}

func (s *datedStore) requireLatestValues() {
	s.t.Helper()
	for key, versions := range s.versions {
		value, err := s.GetCopy(key)
		require.NoError(s.t, err)
		if expected := versions[len(versions)-1]; (value == nil) != s.getPruned().Contains(key) || value != nil && littleEndian.Uint64(value) != expected {
			s.t.Fatalf("key %+v has value %.8x, expected Put %d unless it is pruned", key, value, expected)
		}
	}
}

// measureReads returns the number and the bytes of the reads during action.
func (m *memoryFS) measureReads(action func()) (count, size int64) {
	m.setReadHook(func(_ string, start, end int64) error {
		count, size = count+1, size+end-start
		return nil
	})
	action()
	m.setReadHook(nil)
	return count, size
}

// scanSelectedValues follows the contract of ScanSelected, and returns the newest Put of each key that it reads.
func scanSelectedValues(store *Store, selection Selection, limit int) (map[Key]uint64, error) {
	newest := map[Key]uint64{}
	for cursor, to := (ScanCursor{}), store.getDurable(); cursor.Position < to; to = max(to, store.GetRelocationEnd()) {
		summaries, next, err := store.ScanSelected(selection, cursor, to, limit)
		if err == nil && len(summaries) > limit {
			err = fmt.Errorf("a page has %d summaries, expected at most %d", len(summaries), limit)
		}
		if err == nil {
			err = store.ReadRecords(getPositions(summaries), func(key Key, value []byte) { newest[key] = max(newest[key], littleEndian.Uint64(value)) })
		}
		if cursor = next; err != nil {
			return nil, err
		}
	}
	return newest, nil
}

// partitionLimits give a partition about 700 records of 700 bytes.
var partitionLimits = limits{
	segmentSize: 64 << 10, partitionSize: 512 << 10, groupSize: 2 << 20, maxOpenFileCount: 16,
	journalStepSize: 64 << 10, initialJournalSize: 512 << 10, maxJournalSize: 512 << 10,
	minFlushEntryCount: 64, maxFlushEntryCount: 128, maxReplaySize: 1 << 20,
}

// startIndexReader checks lookups, selected scans and summaries against the Puts so far, while the store changes.
func (s *datedStore) startIndexReader(seed uint64) (stop func()) {
	require.NoError(s.t, s.commitAndWait())
	store, versions, random := s.Store, maps.Clone(s.versions), rand.New(rand.NewPCG(seed, 3))
	check := func() error {
		space, minTime := random.Uint32N(40), random.Uint64N(2)*random.Uint64N(uint64(len(versions)+1))
		found, err := scanSelectedValues(store, Selection{func(candidate uint32) bool { return candidate == space }, Period{minTime, math.MaxUint64}}, 1+random.IntN(20))
		if err != nil {
			return err
		}
		summaries, err := store.ListSpaces(space, space)
		for key, puts := range versions {
			if key.Space != space || err != nil {
				continue
			}
			value, getErr := store.GetCopy(key)
			switch latest := puts[len(puts)-1]; {
			case getErr != nil:
				return getErr
			case store.getPruned().Contains(key):
			case value == nil || littleEndian.Uint64(value) < latest:
				return fmt.Errorf("key %+v has value %.8x, expected at least Put %d", key, value, latest)
			case latest >= minTime && found[key] < latest:
				return fmt.Errorf("the scan has Put %d of key %+v, expected at least %d", found[key], key, latest)
			case len(summaries) != 1 || summaries[0].HighestRound < key.Round || summaries[0].Times.Latest < latest ||
				!summaries[0].Times.IsUnknown() && summaries[0].Times.LatestUse != summaries[0].Times.Latest+1:
				return fmt.Errorf("summaries are %+v, expected one that covers Put %d of key %+v", summaries, latest, key)
			}
		}
		return err
	}
	var group sync.WaitGroup
	var isStopped atomic.Bool
	group.Go(func() {
		for count := 0; count < 10 || !isStopped.Load(); count++ {
			if err := check(); err != nil {
				s.t.Errorf("seed %d: %v", seed, err)
				return
			}
		}
	})
	return func() {
		isStopped.Store(true)
		group.Wait()
	}
}

func TestIndexMatchesModelUnderMergesAndPrunes(t *testing.T) {
	t.Parallel()
	for seed := uint64(0); seed < 3; seed += caseStride {
		store, random := newDatedStore(t, partitionLimits), rand.New(rand.NewPCG(seed, 4))
		var pruned KeySet
		for phase := range uint32(12) {
			stop := store.startIndexReader(seed)
			for range 1200 {
				key := Key{Space: random.Uint32N(10) + 2*phase, Round: random.Uint64N(150)}
				switch random.IntN(20) {
				case 0:
					key = Key{Space: 38, Round: random.Uint64()}
				case 1:
					key = Key{Space: 39, Round: math.MaxUint64 - random.Uint64N(3)}
				}
				store.putKey(key, 8+random.IntN(700))
			}
			if phase >= 4 {
				pruned = pruned.Union(KeySet{{0, 2*phase - 6, math.MaxUint64}}).Union(KeySet{{2 * phase, 2 * phase, 40}})
				store.Prune(pruned)
			}
			if phase%3 == 1 {
				store.waitForPrune(pruned)
			}
			stop()
			store.requireLatestValues()
			if phase%4 == 3 {
				store.reopen()
				store.Prune(pruned)
			}
		}
		require.Equal(t, "segments were removed", store.manifest.Load().segments[0].base > 0, true)
	}
}

func TestTimesJoinIgnoresNoTimesAndKeepsUnknown(t *testing.T) {
	early, late := Times{1, 2, 9, Period{1, 6}}, Times{3, 4, 5, Period{2, 7}}
	require.Equal(t, "join", late.Join(Times{}).Join(early), Times{1, 4, 9, Period{1, 7}})
	require.Equal(t, "join of no times", Times{}.Join(Times{}), Times{})
	joined := early.Join(UnknownTimes).Join(late)
	require.Equal(t, "join is unknown, with the latest use", joined.IsUnknown() && joined.LatestUse == 9, true)
}

func TestSummariesAndScansReadOnlyTheSelectedSpaces(t *testing.T) {
	t.Parallel()
	const dayCount, spaceCount, keyCount = 10, 50, 1000
	store := newDatedStore(t, partitionLimits)
	store.putDays(dayCount, spaceCount, keyCount)
	store.reopen()
	_, size := store.fileSystem.measureReads(func() {
		spaces, err := store.ListSpaces(1, math.MaxUint32)
		require.NoError(t, err)
		require.Equal(t, "space count", len(spaces), dayCount*spaceCount-1)
		for _, actual := range spaces {
			first, last := store.versions[Key{Space: actual.Space}][0], store.versions[Key{Space: actual.Space, Round: keyCount/spaceCount - 1}][0]
			require.Equal(t, "summary", actual, SpaceSummary{actual.Space, keyCount/spaceCount - 1, Times{first, last, last + 1, Period{first, last}}})
		}
	})
	require.Equal(t, "bytes read for the summaries", size, 0)

	for name, scan := range map[string]struct {
		Selection
		minCount, maxSize int
	}{
		"one space":        {Selection{HasSpace: func(space uint32) bool { return space == 123 }}, keyCount / spaceCount, 64 << 10},
		"the last day":     {Selection{func(uint32) bool { return true }, Period{(dayCount-1)*keyCount + 1, math.MaxUint64}}, keyCount, int(store.GetEnd() / 2)},
		"the last records": {Selection{func(uint32) bool { return true }, Period{dayCount*keyCount - 9, math.MaxUint64}}, 10, 128 << 10},
		"an early day":     {Selection{func(uint32) bool { return true }, Period{keyCount + 1, 2 * keyCount}}, keyCount, int(store.GetEnd() / 2)},
	} {
		_, size := store.fileSystem.measureReads(func() {
			found, err := scanSelectedValues(store.Store, scan.Selection, 256)
			require.NoError(t, err)
			require.Equal(t, "the scan of "+name+" has all its keys", len(found) >= scan.minCount, true)
		})
		if size > int64(scan.maxSize) {
			t.Errorf("the scan of %s read %d bytes, expected at most %d", name, size, scan.maxSize)
		}
	}
}

// The merge adds a selected entry at a rank that the cursor has passed.
func TestScanContinuesAfterItsRunIsReplaced(t *testing.T) {
	thresholds := partitionLimits
	thresholds.minFlushEntryCount, thresholds.maxFlushEntryCount = 8192, 8192
	store := newDatedStore(t, thresholds)
	for round := range uint64(1000) {
		store.putKey(Key{Space: 2, Round: round}, 8)
	}
	for round := range uint64(20) {
		store.putKey(Key{Space: 5, Round: round}, 8)
	}
	store.settleIndex()
	selection, end := Selection{HasSpace: func(space uint32) bool { return space == 1 || space == 5 }}, store.GetEnd()
	_, cursor, err := store.ScanSelected(selection, ScanCursor{}, end, 10)
	require.NoError(t, err)
	require.Equal(t, "the cursor is within the run", cursor.Rank, 1010)

	store.putKey(Key{Space: 1}, 8)
	for round := range uint64(3100) {
		store.putKey(Key{Space: 9, Round: round}, 8)
	}
	store.settleIndex()
	require.Equal(t, "run count", len(store.manifest.Load().runs), 1)
	found := map[Key]bool{}
	for cursor.Position < store.getDurable() {
		var summaries []Summary
		summaries, cursor, err = store.ScanSelected(selection, cursor, store.getDurable(), 10)
		require.NoError(t, err)
		for _, summary := range summaries {
			found[summary.Key] = true
		}
	}
	require.Equal(t, "the scan has the remaining keys", found[Key{Space: 1}] && found[Key{Space: 5, Round: 10}] && found[Key{Space: 5, Round: 19}], true)
}

func TestPartitionsAreNotMergedAgain(t *testing.T) {
	t.Parallel()
	store := newDatedStore(t, partitionLimits)
	store.putDays(4, 10, 1000)
	partitions, _ := splitRuns(store.manifest.Load().runs, &partitionLimits)
	require.Equal(t, "there are several partitions", len(partitions) >= 3, true)
	store.putDays(14, 10, 1000)
	require.Equal(t, "the first partitions remain", slices.Equal(store.manifest.Load().runs[:len(partitions)], partitions), true)
}

// countReadsOfNewKeys returns the mean number of reads for an absent key.
func (s *datedStore) countReadsOfNewKeys(generateKey func() Key) float64 {
	const lookupCount = 500
	count, _ := s.fileSystem.measureReads(func() {
		for range lookupCount {
			_, found, err := s.GetFingerprint(generateKey())
			require.Equal(s.t, "a new key is found or fails", found || err != nil, false)
		}
	})
	return float64(count) / lookupCount
}

// A group has a random share of each epoch's consecutive rounds.
func TestOldKeyCostsTwoReadsAfterRewritesInEveryLaterPartition(t *testing.T) {
	t.Parallel()
	const keyCount = 2000
	store := newDatedStore(t, partitionLimits)
	for round := range uint64(keyCount) {
		store.putKey(Key{Round: round}, 700)
	}
	for round := range uint64(12_000) {
		if store.putKey(Key{Space: 1, Round: round}, 700); round%300 == 0 {
			store.putKey(Key{Round: mixBits(round) % keyCount}, 700)
		}
	}
	store.settleIndex()
	store.reopen()
	maps.DeleteFunc(store.versions, func(key Key, _ []uint64) bool { return key.Space != 0 })
	if count, _ := store.fileSystem.measureReads(store.requireLatestValues); float64(count) > 2.05*keyCount {
		t.Errorf("%d keys cost %d reads, expected two each", keyCount, count)
	}
}

func TestOldKeyCostsTwoReads(t *testing.T) {
	t.Parallel()
	thresholds, random := partitionLimits, rand.New(rand.NewPCG(1, 6))
	thresholds.minFlushEntryCount, thresholds.maxFlushEntryCount, thresholds.partitionSize = 4096, 4096, 1<<20
	store := newDatedStore(t, thresholds)
	for round := uint64(0); store.putCount < 60000; round++ {
		for space, stripeCount := range []int{1, 3, 48, 48} {
			if random.IntN(stripeCount) == 0 {
				store.putKey(Key{Space: uint32(space), Round: round}, 8)
			}
		}
	}
	store.settleIndex()
	store.reopen()
	if count, _ := store.fileSystem.measureReads(store.requireLatestValues); float64(count) > 2.05*float64(len(store.versions)) {
		t.Errorf("%d keys cost %d reads, expected two each", len(store.versions), count)
	}
}

func TestEnormousRoundCostsOneRead(t *testing.T) {
	t.Parallel()
	store, round := newDatedStore(t, partitionLimits), uint64(0)
	for ; round < 10000; round++ {
		if store.putKey(Key{Round: round}, 700); round == 1000 {
			store.putKey(Key{Round: math.MaxUint64}, 700)
		}
	}
	store.settleIndex()
	if count := store.countReadsOfNewKeys(func() Key { round++; return Key{Round: round} }); count > 1.1 {
		t.Errorf("a new key costs %.2f reads, expected about 1", count)
	}
}

func TestRandomRoundsCostOneReadPerGroup(t *testing.T) {
	t.Parallel()
	thresholds, random := partitionLimits, rand.New(rand.NewPCG(1, 5))
	thresholds.partitionSize, thresholds.groupSize = 128<<10, 2<<20
	store, generateKey := newDatedStore(t, thresholds), func() Key { return Key{Round: random.Uint64()} }
	for range 12500 {
		store.putKey(generateKey(), 700)
	}
	store.settleIndex()
	current := store.manifest.Load()
	groups, expectedCount := current.listGroups(&thresholds), len(current.runs)
	for _, group := range groups {
		expectedCount -= len(group) - 1
	}
	require.Equal(t, "the groups have most runs", expectedCount < len(current.runs)/3, true)
	requireFilters := func(step string) {
		waitUntil(t, "each group has a filter "+step, func() bool {
			store.countReadsOfNewKeys(generateKey)
			store.compactor.signal.notify()
			return !slices.ContainsFunc(store.manifest.Load().listGroups(&thresholds), func(group runGroup) bool {
				shared := group[0].groupFilter.Load()
				return shared == nil || shared.isDamaged.Load()
			})
		})
		if count := store.countReadsOfNewKeys(generateKey); count > 1.25*float64(expectedCount) {
			t.Errorf("%s, a new key costs %.1f reads in %d runs, expected about %d", step, count, len(current.runs), expectedCount)
		}
		store.requireLatestValues()
	}
	requireFilters("after the first lookups")

	names := store.fileSystem.findNames(".filter")
	require.Equal(t, "filter count", len(names), len(groups))
	store.fileSystem.setHook(func(operation, name string) error {
		if strings.HasSuffix(name, ".filter") {
			t.Errorf("unexpected operation: %s %s", operation, name)
		}
		return nil
	})
	store.reopen()
	requireFilters("after a restart")
	store.fileSystem.setHook(nil)

	// A zeroed filter, or that of another group, would exclude present keys.
	store.closeStore()
	store.fileSystem.setFile(names[0], store.fileSystem.getFile(names[1]))
	data := store.fileSystem.getFile(names[1])
	clear(data[:filterSectionSize])
	store.fileSystem.setFile(names[1], data)
	store.fileSystem.setFile(names[2], store.fileSystem.getFile(names[2])[:filterBlockSize])
	store.open()
	store.requireLatestValues()
	requireFilters("after damage")
	require.Equal(t, "origin", store.GetOrigin(), OriginFormatted)
}

func TestSegmentsGrowWithTheLog(t *testing.T) {
	for logSize, expected := range map[Position]Position{0: 64 << 20, 4 << 30: 64 << 20, 16 << 30: 256 << 20, 4 << 40: 512 << 20} {
		require.Equal(t, fmt.Sprint("segment size for a log of ", logSize), defaultLimits.getSegmentSize(logSize), expected)
	}
}
