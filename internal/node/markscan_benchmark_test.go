package node

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/base/pacing"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// fillStore returns a store with a million full-size records in 1,000 interleaved epochs, and its end.
func fillStore(b *testing.B) (*storage.Store, storage.Position) {
	const recordCount, batchLength = 1_000_000, 10_000
	durable, directory := make(chan storage.Position, 1<<16), b.TempDir()
	options := storage.Options{GetTimes: host.GetRecordTimes, OnDurable: func(end storage.Position) { durable <- end }}
	store, err := storage.Open(directory, options)
	require.NoError(b, err)
	value := codec.Append(nil, &record.Record{
		Sets:  []record.StatementSet{{Members: 1<<10 - 1, Signatures: make([]byte, 10*ed25519.SignatureSize)}},
		Marks: []record.Mark{{Members: 1<<10 - 1, UnixMilli: 1.8e12, Client: "bank-7/payments"}},
	})
	var end storage.Position
	for index := range uint32(recordCount) {
		end = store.Put(storage.Key{Space: index % 1000, Round: uint64(index / 1000)}, 1, value)
		if (index+1)%batchLength == 0 {
			for store.Commit(); <-durable < end; {
			}
		}
	}
	require.NoError(b, store.Close())
	store, err = storage.Open(directory, options)
	require.NoError(b, err)
	b.Cleanup(func() { store.Close() })
	return store, end
}

// BenchmarkMarkScan reports the time per mark, and the share of it in slices that delay a request by more than 1 ms.
func BenchmarkMarkScan(b *testing.B) {
	store, end := fillStore(b)
	for _, epochCount := range []uint32{10, 150, 1000} {
		b.Run(fmt.Sprint("epochs=", epochCount), func(b *testing.B) {
			request := &qcmeshv1.ScanMarksRequest{EpochRanges: []*qcmeshv1.EpochRange{{LastId: epochCount - 1}}}
			newSelector, err := parseMarkSelection(request)
			require.NoError(b, err)
			var longSliceTime, longestSlice time.Duration
			policy := pacing.Policy(func(workTime time.Duration) time.Duration {
				if longestSlice = max(longestSlice, workTime); workTime > time.Millisecond {
					longSliceTime += workTime
				}
				return 0
			})
			markCount := 0
			for b.Loop() {
				for cursor := (markCursor{end: end}); cursor.next < end; {
					scan := &markScan{store: store, selector: newSelector(nil), cursor: cursor, limits: defaultMarkPageLimits, job: policy.StartJob()}
					page, err := scan.readPage(b.Context(), request)
					require.NoError(b, err)
					_, err = proto.Marshal(page)
					require.NoError(b, err)
					scan.job.PauseIfDue()
					cursor, markCount = scan.cursor, markCount+len(page.EpochMarks)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(markCount), "ns/mark")
			b.ReportMetric(100*float64(longSliceTime)/float64(b.Elapsed()), "%-in-long-slices")
			b.ReportMetric(longestSlice.Seconds()*1000, "longest-slice-ms")
		})
	}
}
