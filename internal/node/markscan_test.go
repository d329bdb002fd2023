package node

import (
	"maps"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/base/pacing"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

const (
	markedSpaceCount = 40
	// fillerSpace has the records that a test prunes to make the store flush its index and relocate the others.
	fillerSpace = 1000
)

// markedStore is a store that counts its reads, and a model of its latest records.
type markedStore struct {
	*storage.Store
	t         *testing.T
	directory string
	random    *rand.Rand
	durable   chan storage.Position
	model     map[storage.Key]*record.Record
	// first is the cursor of a scan that starts now.
	first       markCursor
	clock       uint64
	fillerRound uint64

	isConverting bool
	readCount    int
	// beforeRead, if set, runs between a scan of the index and the read of its records.
	beforeRead func()
}

func openMarkedStore(t *testing.T, seed uint64) *markedStore {
	s := &markedStore{t: t, random: rand.New(rand.NewPCG(seed, 0)), durable: make(chan storage.Position, 1<<16), model: map[storage.Key]*record.Record{}}
	s.directory, s.first.boot = t.TempDir(), 1
	s.openStore()
	t.Cleanup(func() { s.Close() })
	s.Put(storage.Key{Space: host.SpaceFormat}, 0, []byte("not a record"))
	return s
}

func (s *markedStore) openStore() {
	var err error
	s.Store, err = storage.Open(s.directory, storage.Options{GetTimes: host.GetRecordTimes, OnDurable: func(end storage.Position) { s.durable <- end }})
	require.NoError(s.t, err)
}

func (s *markedStore) ListSpaces(end storage.Position, first, last uint32, limit int) ([]storage.SpaceSummary, bool, error) {
	spaces, _, err := s.Store.ListSpaces(end, first, last, limit)
	if s.isConverting {
		for index := range spaces {
			spaces[index].Times = storage.TimeRange{}
		}
	}
	return spaces, !s.isConverting, err
}

func (s *markedStore) ReadRecords(positions []storage.Position, visit func(storage.Key, []byte)) error {
	if s.beforeRead != nil {
		s.beforeRead()
	}
	s.readCount += len(positions)
	return s.Store.ReadRecords(positions, visit)
}

// writeRecords durably adds a mark, a member or a re-check to count random keys from firstSpace on. The last space gets no mark.
func (s *markedStore) writeRecords(firstSpace uint32, count int) {
	var end storage.Position
	for range count {
		s.clock++
		key := storage.Key{Space: firstSpace + s.random.Uint32N(markedSpaceCount-firstSpace), Round: s.random.Uint64N(10)}
		stored := new(record.Record)
		if known := s.model[key]; known != nil {
			stored.Join(known)
		}
		switch {
		case key.Space == markedSpaceCount-1:
		case len(stored.Marks) > 0 && s.random.IntN(2) == 0:
			stored.JoinRecheck(s.clock)
		default:
			stored.JoinMark(&record.Mark{Digest: [32]byte{byte(s.random.IntN(2))}, Members: bitset.Only(s.random.IntN(32)), UnixMilli: s.clock, Client: "client"})
		}
		s.model[key], end = stored, s.Put(key, s.clock, codec.Append(nil, stored))
	}
	for s.Commit(); s.first.end < end; {
		s.first.end = <-s.durable
	}
}

// startRelocation makes the store flush its index and rewrite its active segment, in the background.
func (s *markedStore) startRelocation() {
	s.fillerRound++
	s.Put(storage.Key{Space: fillerSpace, Round: s.fillerRound}, 1, codec.Append(nil, &record.Record{Marks: []record.Mark{{Client: string(make([]byte, 4<<20))}}}))
	s.Prune(storage.KeySet{{FirstSpace: fillerSpace, LastSpace: fillerSpace, ThroughRound: s.fillerRound}})
}

// relocateRecords returns once the first segment is deleted.
func (s *markedStore) relocateRecords() {
	s.startRelocation()
	for isRemoved := false; !isRemoved; time.Sleep(time.Millisecond) {
		isRemoved = true
		require.NoError(s.t, s.Store.ReadRecords([]storage.Position{0}, func(storage.Key, []byte) { isRemoved = false }))
	}
}

func (s *markedStore) readPage(request *qcmeshv1.ScanMarksRequest, token string, limits markPageLimits) *qcmeshv1.ScanMarksResponse {
	newSelector, err := parseMarkSelection(request)
	require.NoError(s.t, err)
	cursor, err := parseMarkPageToken(token)
	require.NoError(s.t, err)
	scan := &markScan{store: s, selector: newSelector(nil), cursor: cursor.resumeOr(s.first), limits: limits, job: new(pacing.Pacer)}
	page, err := scan.readPage(s.t.Context(), request)
	require.NoError(s.t, err)
	if size := proto.Size(&qcmeshv1.ScanMarksResponse{EpochMarks: page.EpochMarks}); size > scan.byteCount {
		s.t.Fatalf("the marks of a page have %d bytes, expected at most %d", size, scan.byteCount)
	}
	return page
}

// scanResult has the members of each mark, and the times of each epoch.
type scanResult struct {
	Members map[scannedMark]uint32
	Times   map[uint32]storage.TimeRange
}

type scannedMark struct {
	Key        storage.Key
	DigestByte byte
}

func newScanResult() scanResult {
	return scanResult{map[scannedMark]uint32{}, map[uint32]storage.TimeRange{}}
}

// scanMarks joins the pages from token on, and calls betweenPages after each.
func (s *markedStore) scanMarks(request *qcmeshv1.ScanMarksRequest, token string, betweenPages func()) scanResult {
	limits := markPageLimits{duration: time.Duration(s.random.IntN(2)) * time.Minute, byteCount: s.random.IntN(4000), scanLength: 1 + s.random.IntN(30), stepLength: 1 + s.random.IntN(10)}
	for result := newScanResult(); ; betweenPages() {
		page := s.readPage(request, token, limits)
		for _, mark := range page.EpochMarks {
			result.Members[scannedMark{storage.Key{Space: mark.EpochId, Round: mark.Round}, mark.HeadDigest[0]}] |= mark.MemberBits
		}
		for _, summary := range page.EpochSummaries {
			times := storage.TimeRange{Earliest: uint64(summary.EarliestUnixTimeMs), Latest: uint64(summary.LatestUnixTimeMs)}
			result.Times[summary.EpochId] = result.Times[summary.EpochId].Join(times)
		}
		if token = page.NextPageToken; token == "" {
			return result
		}
	}
}

// scanModel returns the result of request from a pass over all records.
func scanModel(model map[storage.Key]*record.Record, request *qcmeshv1.ScanMarksRequest) scanResult {
	result := newScanResult()
	for key, stored := range model {
		for _, ids := range request.EpochRanges {
			for _, mark := range stored.Marks {
				switch {
				case key.Space < ids.FirstId || key.Space > ids.LastId:
				case request.Summarize:
					result.Times[key.Space] = result.Times[key.Space].Join(storage.TimeRange{Earliest: mark.UnixMilli, Latest: stored.GetLatestUnixMilli()})
				case int64(mark.UnixMilli) >= request.MinUnixTimeMs:
					result.Members[scannedMark{key, mark.Digest[0]}] = uint32(mark.Members)
				}
			}
		}
	}
	return result
}

// requireSuperset fails unless larger has every member and every time of smaller.
func requireSuperset(t *testing.T, name string, larger, smaller scanResult) {
	t.Helper()
	for mark, members := range smaller.Members {
		require.Equal(t, name+": members", larger.Members[mark]|members, larger.Members[mark])
	}
	for space, times := range smaller.Times {
		require.Equal(t, name+": times", larger.Times[space].Join(times), larger.Times[space])
	}
}

func (s *markedStore) drawRequest() *qcmeshv1.ScanMarksRequest {
	request := &qcmeshv1.ScanMarksRequest{Summarize: s.random.IntN(3) == 0, MinUnixTimeMs: s.random.Int64N(2) * s.random.Int64N(int64(s.clock))}
	for first := s.random.Uint32N(markedSpaceCount); first < markedSpaceCount; {
		last := first + s.random.Uint32N(3)
		request.EpochRanges = append(request.EpochRanges, &qcmeshv1.EpochRange{FirstId: first, LastId: last})
		first = last + 1 + s.random.Uint32N(20)
	}
	request.EpochRanges = append(request.EpochRanges, &qcmeshv1.EpochRange{FirstId: fillerSpace + 2, LastId: math.MaxUint32})
	return request
}

func TestMarkScanEqualsAFullScan(t *testing.T) {
	store := openMarkedStore(t, 1)
	store.writeRecords(0, 1500)
	store.flushIndex()
	store.writeRecords(20, 100)
	for range 100 {
		request := store.drawRequest()
		store.isConverting = store.random.IntN(2) == 0
		endConversion := func() { store.isConverting = store.isConverting && store.random.IntN(4) != 0 }
		require.Equal(t, request.String(), store.scanMarks(request, "", endConversion), scanModel(store.model, request))
	}
}

func TestMarkScanMissesNoRecordThatIsReplacedOrRelocated(t *testing.T) {
	store := openMarkedStore(t, 2)
	store.writeRecords(0, 600)
	for range 12 {
		request, before, changeCount := store.drawRequest(), maps.Clone(store.model), 0
		changeRecords := func() {
			if changeCount++; changeCount <= 4 {
				store.writeRecords(0, 100)
			}
			if changeCount == 2 {
				store.startRelocation()
			}
		}
		store.beforeRead = changeRecords
		actual := store.scanMarks(request, "", changeRecords)
		requireSuperset(t, "scan against the earlier records", actual, scanModel(before, request))
		requireSuperset(t, "later records against the scan", scanModel(store.model, request), actual)
	}
}

func selectAllEpochs() *qcmeshv1.ScanMarksRequest {
	return &qcmeshv1.ScanMarksRequest{EpochRanges: []*qcmeshv1.EpochRange{{LastId: markedSpaceCount}}}
}

func TestMarkScanFollowsRecordsThatMoveBeforeTheirRead(t *testing.T) {
	store := openMarkedStore(t, 3)
	store.writeRecords(0, 100)
	store.beforeRead = func() {
		store.beforeRead = nil
		store.relocateRecords()
	}
	page := store.readPage(selectAllEpochs(), "", defaultMarkPageLimits)
	require.Equal(t, "mark count", len(page.EpochMarks), len(scanModel(store.model, selectAllEpochs()).Members))
}

func TestMarkScanFollowsARecordThatItsRunReplaces(t *testing.T) {
	store := openMarkedStore(t, 4)
	store.writeRecords(0, 2000)
	request := &qcmeshv1.ScanMarksRequest{EpochRanges: []*qcmeshv1.EpochRange{{FirstId: 5, LastId: 5}}}
	token, expected := store.first.formatToken(), scanModel(store.model, request)
	store.writeRecords(0, 400)
	store.flushIndex()
	requireSuperset(t, "scan against the earlier records", store.scanMarks(request, token, func() {}), expected)
}

// flushIndex returns once a scan reads the records' index from a run, instead of memory. No record moves.
func (s *markedStore) flushIndex() {
	// The live filler keeps the segment from being rewritten.
	s.Put(storage.Key{Space: fillerSpace + 1}, 1, make([]byte, 8<<20))
	for delay := time.Millisecond; ; delay *= 2 {
		s.fillerRound++
		s.Prune(storage.KeySet{{FirstSpace: fillerSpace, LastSpace: fillerSpace, ThroughRound: s.fillerRound}})
		time.Sleep(delay)
		require.NoError(s.t, s.Close())
		s.openStore()
		// A run has only the latest version of each of a space's ten keys.
		page, err := s.Scan(nil, appendSpaces(nil, 5, 5), 0, s.first.end, 1000)
		require.NoError(s.t, err)
		if len(page.Summaries) <= 10 {
			return
		}
	}
}

func TestMarkScanReadsOnlyTheRecordsThatItNeeds(t *testing.T) {
	store := openMarkedStore(t, 5)
	store.writeRecords(0, 500)
	request := selectAllEpochs()
	request.MinUnixTimeMs = int64(store.clock) + 1
	store.scanMarks(request, "", func() {})
	request.Summarize = true
	require.Equal(t, "epoch count", len(store.scanMarks(request, "", func() {}).Times), markedSpaceCount-1)
	require.Equal(t, "records read", store.readCount, 0)
}

func TestMarkScanStartsAgainInAnotherLog(t *testing.T) {
	before, after := openMarkedStore(t, 6), openMarkedStore(t, 7)
	before.writeRecords(0, 100)
	after.writeRecords(0, 100)
	token := before.readPage(selectAllEpochs(), "", markPageLimits{scanLength: 50, stepLength: 50}).NextPageToken
	for _, first := range []markCursor{{boot: 2, end: after.first.end}, {boot: 1, incarnation: 1, end: after.first.end}} {
		after.first = first
		require.Equal(t, "marks", after.scanMarks(selectAllEpochs(), token, func() {}), scanModel(after.model, selectAllEpochs()))
	}
}

func TestMalformedMarkScanIsRejected(t *testing.T) {
	for _, token := range []string{"x", "-1", "1-", "1-1-1", "1-g-1-1-1", "1-1-2-1-0", "1-1-1-1-1-1"} {
		_, err := parseMarkPageToken(token)
		require.ErrorContains(t, err, "is not a nextPageToken")
	}
	for _, ranges := range [][]*qcmeshv1.EpochRange{{{FirstId: 2, LastId: 1}}, {{LastId: 2}, {FirstId: 2, LastId: 3}}} {
		_, err := parseMarkSelection(&qcmeshv1.ScanMarksRequest{EpochRanges: ranges})
		require.ErrorContains(t, err, "expected ascending ranges")
	}
}
