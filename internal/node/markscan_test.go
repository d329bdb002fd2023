package node

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const markedRoundCount = 10

// openMarkedStore returns a store with marks in space 0, and more records in space 1, and a scan of it.
func openMarkedStore(t *testing.T, boot wire.BootID) (*storage.Store, *markScan) {
	durable := make(chan storage.Position, 100)
	store, err := storage.Open(t.TempDir(), storage.Options{JournalDirectory: t.TempDir(), OnDurable: func(end storage.Position) { durable <- end }})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { store.Close() })
	marked := codec.Append(nil, &record.Record{Marks: []record.Mark{{Members: bitset.Only(0)}}})
	for round := range uint64(markedRoundCount) {
		store.Put(storage.Key{Round: round}, 1, marked)
		store.Put(storage.Key{Space: 1, Round: round}, 1, make([]byte, 1000))
	}
	store.Commit()
	return store, &markScan{store: store, end: wire.Cursor{Boot: boot, Position: <-durable},
		markSelector: signerSelector{epochs: map[uint32]*registry.Epoch{0: {Members: make([]registry.Member, 1)}}}}
}

// readMarkPage adds the page's rounds to rounds, and returns its next page token.
func readMarkPage(t *testing.T, scan *markScan, token string, limit int, rounds map[uint64]bool) string {
	t.Helper()
	start, err := parseMarkPageToken(token)
	if err != nil {
		t.Fatal(err)
	}
	page, err := scan.readPage(start, limit)
	if err != nil {
		t.Fatal(err)
	}
	for _, mark := range page.Marks {
		rounds[mark.Round] = true
	}
	return page.NextPageToken
}

func TestMarkScanFollowsRelocatedRecords(t *testing.T) {
	store, scan := openMarkedStore(t, 1)
	store.Prune(storage.KeySet{{FirstSpace: 1, LastSpace: 1, ThroughRound: markedRoundCount}})
	for isRemoved := false; !isRemoved; time.Sleep(time.Millisecond) {
		isRemoved = true
		if err := store.ReadRecords([]storage.Position{0}, func(storage.Key, []byte) { isRemoved = false }); err != nil {
			t.Fatal(err)
		}
	}
	rounds := map[uint64]bool{}
	for token := readMarkPage(t, scan, "", markStepLength, rounds); token != ""; {
		scan.end.Position = store.GetRelocationEnd()
		token = readMarkPage(t, scan, token, markStepLength, rounds)
	}
	if len(rounds) != markedRoundCount {
		t.Errorf("the scan found %d rounds, expected %d", len(rounds), markedRoundCount)
	}
}

func TestMarkScanStartsAgainAfterARestart(t *testing.T) {
	_, before := openMarkedStore(t, 1)
	_, after := openMarkedStore(t, 2)
	rounds := map[uint64]bool{}
	for token := readMarkPage(t, before, "", 6, map[uint64]bool{}); token != ""; {
		token = readMarkPage(t, after, token, 6, rounds)
	}
	if len(rounds) != markedRoundCount {
		t.Errorf("the scan found %d rounds on the second disk, expected %d", len(rounds), markedRoundCount)
	}
}

func TestMalformedMarkPageTokenIsRejected(t *testing.T) {
	for _, token := range []string{"-1", "1-", "x-1", "1-1-1", "1-g"} {
		if _, err := parseMarkPageToken(token); err == nil {
			t.Errorf("token %q was accepted", token)
		}
	}
}

func TestMarkScanOmitsAMarkThatBecameVoid(t *testing.T) {
	store, scan := openMarkedStore(t, 1)
	store.Put(storage.Key{Round: 3}, 2, codec.Append(nil, &record.Record{VoidMarks: []record.Mark{{Members: bitset.Only(0), IsVoid: true}}}))
	rounds := map[uint64]bool{}
	readMarkPage(t, scan, "", markStepLength, rounds)
	if rounds[3] || len(rounds) != markedRoundCount-1 {
		t.Errorf("the scan found the rounds %v, expected all but round 3", rounds)
	}
}
