package node

import (
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// summaryStore is a store with the node's times.
type summaryStore struct {
	*storage.Store
	t          *testing.T
	durableEnd atomic.Uint64
	putCount   uint64
}

func openSummaryStore(t *testing.T) *summaryStore {
	s := &summaryStore{t: t}
	var err error
	s.Store, err = storage.Open(t.TempDir(), storage.Options{
		JournalDirectory: t.TempDir(), GetTimes: host.GetRecordTimes, OnDurable: func(end storage.Position) { s.durableEnd.Store(uint64(end)) },
	})
	require.NoError(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

func (s *summaryStore) putRecord(epochID uint32, round uint64, stored record.Record) {
	s.putCount++
	s.Put(storage.Key{Space: epochID, Round: round}, s.putCount, codec.Append(nil, &stored))
}

func newMarkedRecord(unixMilli uint64) record.Record {
	return record.Record{Marks: []record.Mark{{Members: bitset.Only(0), UnixMilli: unixMilli}}}
}

func newVoidRecord(unixMilli uint64) record.Record {
	return record.Record{VoidMarks: []record.Mark{{Members: bitset.Only(0), UnixMilli: unixMilli, IsVoid: true}}}
}

func (s *summaryStore) waitUntil(condition func() bool) {
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(time.Millisecond) {
		require.Equal(s.t, "the timeout has passed", time.Now().After(deadline), false)
	}
}

// flushIndex returns once a run has all records. A prune begins with that.
func (s *summaryStore) flushIndex() {
	logSize := uint64(s.GetEnd())
	s.Prune(storage.KeySet{{FirstSpace: math.MaxUint32, LastSpace: math.MaxUint32}})
	s.waitUntil(func() bool { return s.GetStats().DiskBytes > logSize })
}

// epochTimes is the earliest mark, the latest mark and the latest use.
type epochTimes [3]int64

// readSummaries joins the summaries of all but the last of epochCount epochs, as a client does. Each step has a new scan.
func (s *summaryStore) readSummaries(epochCount uint32, token string) (joined map[uint32]epochTimes, resumeToken string) {
	s.Commit()
	s.waitUntil(func() bool { return storage.Position(s.durableEnd.Load()) == s.GetEnd() })
	request := &qcmeshv1.ScanMarksRequest{EpochRanges: []*qcmeshv1.EpochRange{{LastId: epochCount - 2}}}
	for joined = map[uint32]epochTimes{}; ; {
		selector := summarySelector{rangeSelector{request, epochCount}, map[uint32]*qcmeshv1.EpochSummary{}}
		start, err := parseMarkPageToken(token)
		require.NoError(s.t, err)
		page, err := (&markScan{store: s.Store, end: wire.Cursor{Boot: 1, Position: storage.Position(s.durableEnd.Load())}, markSelector: selector, authenticator: newTestAuthenticator()}).readPage(start, markStepLength)
		require.NoError(s.t, err)
		for _, summary := range page.EpochSummaries {
			known, isKnown := joined[summary.EpochId]
			if !isKnown {
				known[0] = math.MaxInt64
			}
			joined[summary.EpochId] = epochTimes{min(known[0], summary.EarliestUnixTimeMs), max(known[1], summary.LatestMarkUnixTimeMs), max(known[2], summary.LatestUnixTimeMs)}
		}
		if token = page.NextPageToken; token == "" {
			return joined, page.ResumeToken
		}
	}
}

func TestSummariesHaveEveryUseAndNoVoidMark(t *testing.T) {
	const epochCount, undatedCount = maxPageMarks + 500, maxUndatedEpochCount + 10
	store, expected := openSummaryStore(t), map[uint32]epochTimes{}
	for id := range uint32(epochCount) {
		rechecked := newMarkedRecord(2000)
		rechecked.RecheckUnixMilli = 3000 + uint64(id)
		store.putRecord(id, 1, newMarkedRecord(1000))
		store.putRecord(id, 2, rechecked)
		expected[id] = epochTimes{1000, 2000, 3000 + int64(id)}
	}
	delete(expected, epochCount-1)
	// A later version has the earlier time of another owner.
	store.putRecord(0, 3, newMarkedRecord(9000))
	store.putRecord(0, 3, newMarkedRecord(1500))
	store.putRecord(0, 1, newVoidRecord(1000))
	expected[0] = epochTimes{1500, 2000, 9000}
	store.flushIndex()
	actual, _ := store.readSummaries(epochCount, "")
	require.Equal(t, "summaries", actual, expected)

	// No run has these.
	store.putRecord(1, 1, newVoidRecord(1000))
	store.putRecord(1, 2, newVoidRecord(2000))
	delete(expected, 1)
	for id := uint32(2); id < 2+undatedCount; id++ {
		store.putRecord(id, 1, newVoidRecord(1000))
		expected[id] = epochTimes{2000, 2000, 3000 + int64(id)}
	}
	store.putRecord(epochCount-2, 3, newMarkedRecord(20000))
	expected[epochCount-2] = epochTimes{1000, 20000, 20000}
	store.putRecord(epochCount-3, 3, newMarkedRecord(0))
	expected[epochCount-3] = epochTimes{0, 2000, 3000 + epochCount - 3}
	actual, resumeToken := store.readSummaries(epochCount, "")
	delete(actual, 0) // A scan of the log also sees its superseded mark.
	delete(expected, 0)
	require.Equal(t, "summaries with later records", actual, expected)

	store.putRecord(1000, 3, newMarkedRecord(30000))
	actual, _ = store.readSummaries(epochCount, resumeToken)
	require.Equal(t, "resumed summaries", actual, map[uint32]epochTimes{1000: {30000, 30000, 30000}})
}

func FuzzMarkPageToken(f *testing.F) {
	f.Add("12-ab")
	f.Add(formatMarkPageToken(markCursor{boot: 7, ScanCursor: storage.ScanCursor{Position: 1, RunSalt: 2, Rank: 3}, listing: epochListing{true, 4, []uint32{5}, 6}}))
	f.Fuzz(func(t *testing.T, token string) {
		if cursor, err := parseMarkPageToken(token); err == nil {
			formatted := formatMarkPageToken(cursor)
			cursor, err = parseMarkPageToken(formatted)
			require.NoError(t, err)
			require.Equal(t, "second encoding", formatMarkPageToken(cursor), formatted)
		}
	})
}
