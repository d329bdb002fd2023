package storage

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/wilhaven/qcmesh/internal/storage/locator"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

var allKeys = locator.SpanSpaces(0, math.MaxUint32)

// getTestTimes takes the first 8 bytes of a value as its time.
func getTestTimes(_ Key, value []byte) TimeRange {
	if len(value) < 8 {
		return TimeRange{}
	}
	return TimeRange{Earliest: littleEndian.Uint64(value), Latest: littleEndian.Uint64(value)}
}

// modelWrite is a Put or a tombstone. version rises with each write, and is a Put's fingerprint and time.
type modelWrite struct {
	key         Key
	version     uint64
	isTombstone bool
}

// indexModel applies random operations to a store, and answers range queries from a list of all writes.
type indexModel struct {
	t          *testing.T
	random     *rand.Rand
	store      *testStore
	writes     []modelWrite
	latest     map[Key]modelWrite
	pruned     KeySet
	nextRounds map[uint32]uint64
}

func newIndexModel(t *testing.T, seed uint64, store *testStore) *indexModel {
	return &indexModel{t: t, random: rand.New(rand.NewPCG(seed, 3)), store: store, latest: map[Key]modelWrite{}, nextRounds: map[uint32]uint64{}}
}

// drawKey mixes short-lived spaces, one that never ends, random rounds, extreme keys and earlier keys.
func (m *indexModel) drawKey() Key {
	space := 10 + uint32(len(m.writes)/150) + m.random.Uint32N(3)
	switch kind := m.random.IntN(16); {
	case kind == 0:
		return []Key{allKeys.First, allKeys.Last}[m.random.IntN(2)]
	case kind == 1:
		return Key{Space: 2, Round: m.random.Uint64()}
	case kind <= 4 && len(m.writes) > 0:
		return m.writes[m.random.IntN(len(m.writes))].key
	case kind <= 7:
		space = 1
	}
	m.nextRounds[space]++
	return Key{Space: space, Round: m.nextRounds[space] ^ 3}
}

func (m *indexModel) applyWrite(key Key, isTombstone bool) {
	next := modelWrite{key, uint64(len(m.writes) + 1), isTombstone}
	m.writes, m.latest[key] = append(m.writes, next), next
	if isTombstone {
		m.store.mutex.Lock()
		m.store.putTombstoneLocked(key)
		m.store.mutex.Unlock()
	} else {
		m.store.Put(key, next.version, append(littleEndian.AppendUint64(nil, next.version), make([]byte, m.random.IntN(200))...))
	}
}

func (m *indexModel) writeBatch(maxCount int) {
	for range 1 + m.random.IntN(maxCount) {
		m.applyWrite(m.drawKey(), m.random.IntN(30) == 0)
	}
	require.NoError(m.t, m.store.commitAndWait())
}

func (m *indexModel) pruneRandomRange() {
	key := m.writes[m.random.IntN(len(m.writes)/2+1)].key
	added := KeyRange{key.Space, key.Space, key.Round / 2}
	if key.Space >= 10 && key.Space < math.MaxUint32 && m.random.IntN(2) == 0 {
		added = KeyRange{10, key.Space, math.MaxUint64}
	}
	m.pruned = m.pruned.Union(KeySet{added})
	m.store.Prune(m.pruned)
}

func (m *indexModel) drawSpan() Span {
	first, last := m.writes[m.random.IntN(len(m.writes))].key, m.writes[m.random.IntN(len(m.writes))].key
	last.Round += m.random.Uint64N(2)
	if last.IsLess(first) {
		first, last = last, first
	}
	return []Span{allKeys, locator.SpanSpaces(first.Space, first.Space), {First: first, Last: first}, {First: first, Last: last}, {First: first, Last: last}}[m.random.IntN(5)]
}

func (m *indexModel) isPresent(key Key) bool {
	found, isWritten := m.latest[key]
	return isWritten && !found.isTombstone && !m.pruned.Contains(key)
}

func (m *indexModel) summarizeSpan(span Span) (count, sum uint64) {
	for key, found := range m.latest {
		if span.Contains(key) && m.isPresent(key) {
			count, sum = count+1, sum+locator.HashRecord(key, found.version)
		}
	}
	return count, sum
}

func (m *indexModel) verifySummary(actual SpanSummary) {
	if count, sum := m.summarizeSpan(actual.Span); actual.Fingerprint != sum || actual.Count < count {
		m.t.Fatalf("summary = %+v, expected fingerprint %d and a count of at least %d", actual, sum, count)
	}
}

func (m *indexModel) verifySpan(span Span) {
	summaries, err := m.store.SummarizeSpans(m.store.known, []Span{span})
	require.NoError(m.t, err)
	require.Equal(m.t, "span", summaries[0].Span, span)
	m.verifySummary(summaries[0])

	maxPartCount := 2 + m.random.IntN(6)
	parts, err := m.store.SplitSpan(m.store.known, span, maxPartCount)
	require.NoError(m.t, err)
	count, sum := m.summarizeSpan(span)
	for i, part := range parts {
		m.verifySummary(part)
		sum -= part.Fingerprint
		isTight := m.latest[part.First].version > 0 && m.latest[part.Last].version > 0
		if !isTight || !span.Contains(part.First) || !span.Contains(part.Last) || i > 0 && !parts[i-1].Last.IsLess(part.First) {
			m.t.Fatalf("parts of %v = %v, expected them ascending, tight and inside the span", span, parts)
		}
	}
	if sum != 0 || len(parts) > maxPartCount || len(parts) < int(min(count, 2)) {
		m.t.Fatalf("parts of %v = %v, expected 2 to %d that cover its %d keys", span, parts, maxPartCount, count)
	}
}

func (m *indexModel) verifySpaces() {
	// A summary includes the present keys of its space, and at most all writes to it.
	lower, upper := map[uint32]SpaceSummary{}, map[uint32]SpaceSummary{}
	join := func(a, b SpaceSummary) SpaceSummary {
		return SpaceSummary{Space: max(a.Space, b.Space), HighestRound: max(a.HighestRound, b.HighestRound), Times: a.Times.Join(b.Times)}
	}
	for _, write := range m.writes {
		own := SpaceSummary{Space: write.key.Space, HighestRound: write.key.Round, Times: TimeRange{Earliest: write.version, Latest: write.version}}
		upper[own.Space] = join(upper[own.Space], own)
		if m.latest[write.key] == write && m.isPresent(write.key) {
			lower[own.Space] = join(lower[own.Space], own)
		}
	}
	for first, limit := uint64(0), 1+m.random.IntN(20); first <= math.MaxUint32; {
		spaces, hasTimes, err := m.store.ListSpaces(m.store.known, uint32(first), math.MaxUint32, limit)
		require.NoError(m.t, err)
		require.Equal(m.t, "hasTimes, within the limit", hasTimes && len(spaces) <= limit, true)
		for _, actual := range spaces {
			least, most := lower[actual.Space], upper[actual.Space]
			if uint64(actual.Space) < first || join(actual, least) != actual || join(actual, most) != most ||
				m.pruned.Contains(Key{Space: actual.Space, Round: actual.HighestRound}) {
				m.t.Fatalf("space = %+v, expected an unpruned one from %d, between %+v and %+v", actual, first, least, most)
			}
			delete(lower, actual.Space)
			first = uint64(actual.Space) + 1
		}
		if len(spaces) < limit {
			break
		}
	}
	require.Equal(m.t, "number of omitted spaces", len(lower), 0)
}

// verifyScan overwrites selected keys between the pages, so that merges remove versions before the scan's end.
func (m *indexModel) verifyScan(selection Selection, limit int) {
	expected := maps.Clone(m.latest)
	maps.DeleteFunc(expected, func(key Key, _ modelWrite) bool { return !selection.Contains(key) || !m.isPresent(key) })
	keys := slices.SortedFunc(maps.Keys(expected), Key.Compare)
	for from, to, pageCount := Position(0), m.store.known, 0; from < to; pageCount++ {
		if pageCount < 3 && len(keys) > 0 {
			for range 8 {
				m.applyWrite(keys[m.random.IntN(len(keys))], false)
			}
			require.NoError(m.t, m.store.commitAndWait())
		}
		page, err := m.store.Scan(nil, selection, from, to, limit)
		require.NoError(m.t, err)
		require.Equal(m.t, "the page advances, within the limit", page.Next > from && len(page.Summaries) <= limit, true)
		for _, summary := range page.Summaries {
			if !selection.Contains(summary.Key) || summary.Position < from || summary.Position >= page.Next || summary.Fingerprint == 0 {
				m.t.Fatalf("summary = %+v, expected a Put of %v in [%d, %d)", summary, selection, from, page.Next)
			}
			from = summary.Position + 1
		}
		require.NoError(m.t, m.store.ReadRecords(getPositions(page.Summaries), func(key Key, value []byte) {
			if littleEndian.Uint64(value) >= expected[key].version {
				delete(expected, key)
			}
		}))
		from, to = page.Next, max(to, page.MinEnd, m.store.GetRelocationEnd())
	}
	require.Equal(m.t, "number of keys that the scan omitted", len(expected), 0)
}

func (m *indexModel) verifyLookup(write modelWrite) {
	value, err := m.store.Get(write.key)
	require.NoError(m.t, err)
	require.Equal(m.t, "the key is present", value != nil, m.isPresent(write.key))
	latest := m.latest[write.key]
	if value != nil {
		require.Equal(m.t, "version", littleEndian.Uint64(value), latest.version)
	}
	isStored, err := m.store.HasStored(write.key, write.version)
	require.NoError(m.t, err)
	require.Equal(m.t, "HasStored after a tombstone", isStored && latest.isTombstone && !m.pruned.Contains(write.key), false)
}

func (m *indexModel) verifyQueries(scanLimit int) {
	for range 20 {
		m.verifyLookup(m.writes[m.random.IntN(len(m.writes))])
	}
	m.verifySpan(m.drawSpan())
	m.verifySpaces()
	selection := Selection{m.drawSpan()}
	for range 6 {
		if next := m.drawSpan(); selection[len(selection)-1].Last.IsLess(next.First) {
			selection = append(selection, next)
		}
	}
	m.verifyScan(selection, 1+m.random.IntN(scanLimit))
}

func TestRangeQueriesMatchModel(t *testing.T) {
	tiny := smallLimits
	tiny.partitionSize, tiny.groupSize = 8<<10, 3
	for seed, test := range []struct {
		thresholds           *limits
		stepCount, batchSize int
	}{{&tiny, 150, 40}, {&smallLimits, 150, 40}, {&smallLimits, 200, 10}, {&mediumLimits, 16, 4000}} {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			t.Parallel()
			fileSystem := formatMemoryFS(t, uint64(seed))
			m := newIndexModel(t, uint64(seed), openStore(t, "store", fileSystem, test.thresholds))
			for range test.stepCount {
				m.writeBatch(test.batchSize)
				switch m.random.IntN(12) {
				case 0:
					m.pruneRandomRange()
				case 1:
					// Flushes, merges and pruning are in progress.
					fileSystem = fileSystem.simulateCrash(0.5)
					m.store.closeStore()
					m.store = openStore(t, "store", fileSystem, test.thresholds)
					require.Equal(t, "origin", m.store.GetOrigin(), OriginFormatted)
					m.store.Prune(m.pruned)
				}
				m.verifyQueries(test.batchSize)
			}
			m.store.closeStore()
		})
	}
}
