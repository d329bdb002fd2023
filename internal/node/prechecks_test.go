package node

import (
	"crypto/ed25519"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/base/pacing"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/signature/batch"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

var scanSignerKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// newTestAuthenticator knows committee "a", whose epoch numbers equal their IDs, and whose only member has scanSignerKey.
func newTestAuthenticator() *scanAuthenticator {
	return &scanAuthenticator{verifier: batch.NewVerifier(0), mesh: "test", job: new(pacing.Pacer), findEpochs: func(epochs map[uint32]*registry.Epoch) error {
		for id := range epochs {
			epochs[id] = &registry.Epoch{Name: "a", Number: uint64(id), Members: []registry.Member{{PublicKey: certificate.PublicKey(scanSignerKey.Public().(ed25519.PublicKey))}}}
		}
		return nil
	}}
}

func (s *summaryStore) putUnverified(epochID uint32, round, unixMilli uint64, isForged bool) {
	signed := certificate.Certificate{Key: certificate.Key{Committee: "a", Epoch: uint64(epochID), Round: round}}
	if signed.Sign("test", scanSignerKey); isForged {
		signed.Signatures[0].Signature[0] ^= 1
	}
	stored := record.Stored{Record: newMarkedRecord(unixMilli), IsUnverified: true}
	stored.Record.Sets = []record.StatementSet{{Members: 1, Signatures: signed.Signatures[0].Signature[:]}}
	s.putCount++
	s.Put(storage.Key{Space: epochID, Round: round}, s.putCount, codec.Append(nil, &stored))
}

func TestForgedRecordIsAUseButDatesNoEpoch(t *testing.T) {
	store := openSummaryStore(t)
	store.putUnverified(0, 1, 1000, true)
	store.putRecord(0, 2, newMarkedRecord(2000))
	store.putUnverified(0, 3, 3000, true)
	store.putUnverified(1, 1, 1000, true)
	store.putUnverified(2, 1, 1000, true)
	store.putUnverified(2, 2, 2000, false)
	for range 2 {
		actual, _ := store.readSummaries(4, "")
		require.Equal(t, "summaries", actual, map[uint32]epochTimes{0: {2000, 2000, 3000}, 2: {2000, 2000, 2000}})
		store.flushIndex()
	}
}

func TestScanSinceATimeListsExactlyTheAuthenticUnverifiedMarks(t *testing.T) {
	store := openSummaryStore(t)
	store.putRecord(0, 1, newMarkedRecord(1000))
	store.putUnverified(0, 2, 3000, false)
	store.putUnverified(0, 3, 3000, true)
	store.readSummaries(2, "") // waits for the commit
	store.flushIndex()
	request := &qcmeshv1.ScanMarksRequest{EpochRanges: []*qcmeshv1.EpochRange{{}}, MinUnixTimeMs: 2000}
	scan := &markScan{store: store.Store, end: wire.Cursor{Boot: 1, Position: store.GetEnd()}, markSelector: rangeSelector{request, 1}, authenticator: newTestAuthenticator()}
	var rounds []uint64
	for cursor, isFinished := (markCursor{}), false; !isFinished; {
		page, err := scan.readPage(cursor, markStepLength)
		require.NoError(t, err)
		for _, mark := range page.EpochMarks {
			rounds = append(rounds, mark.Round)
		}
		cursor, err = parseMarkPageToken(page.NextPageToken)
		require.NoError(t, err)
		isFinished = page.NextPageToken == ""
	}
	require.Equal(t, "rounds", rounds, []uint64{2})
}
