package antientropy

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

const liveSpaceCount = 2000

// sampleRecord has the size of an accepted certificate with seven signers.
var sampleRecord = record.Record{
	Sets:  []record.StatementSet{{Members: 1<<7 - 1, Signatures: make([]byte, 7*64)}},
	Marks: []record.Mark{{Members: 1<<7 - 1}},
}

// putRounds writes roundCount rounds of spaceCount spaces from first on, in the order of their rounds.
func (g *group) putRounds(slot int, first storage.Key, spaceCount uint32, roundCount uint64) {
	for round := range roundCount {
		for space := range spaceCount {
			putRecord(g.hosts[slot], storage.Key{Space: first.Space + space, Round: first.Round + round}, &sampleRecord)
		}
		if g.hosts[slot].IsBacklogged() {
			g.waitUntilDurable()
		}
	}
	g.waitUntilDurable()
}

func TestCopyIsBehindOnlyWhileItOutlastsItsLimit(t *testing.T) {
	g := newGroup(t, 0)
	h := g.hosts[0]
	g.copier.StartCopy(4, wire.Cursor{Boot: 1, Position: 1}, h.Now())
	require.Equal(t, "IsBehind at the start", g.copier.IsBehind(), false)
	g.clock.SetTime(h.Now().Add(maxCopyDuration))
	require.Equal(t, "IsBehind after maxCopyDuration", g.copier.IsBehind(), true)
	g.copier.CancelCopy(4)
	require.Equal(t, "IsBehind after the copy", g.copier.IsBehind(), false)
}

func TestComparisonOfRealStoresFindsEveryDifference(t *testing.T) {
	for _, spanLimit := range []int{1, 40, maxSpanCount} {
		g := newGroup(t, 0)
		g.copier.limits.MinComparedDistance, g.copier.limits.MaxSpanCount = 1, spanLimit
		g.putRounds(0, storage.Key{Round: 1}, 49, 197)
		g.putRounds(1, storage.Key{}, 50, 200)
		g.copyFromAllPeers()
	}
}

func BenchmarkRefill(b *testing.B) {
	for _, roundTrip := range []time.Duration{2 * time.Millisecond, 20 * time.Millisecond} {
		b.Run(roundTrip.String(), func(b *testing.B) {
			for range b.N {
				b.StopTimer()
				g := newGroup(b, roundTrip)
				g.putRounds(1, storage.Key{}, liveSpaceCount, 1000)
				b.SetBytes(int64(g.hosts[1].GetDurableEnd()))
				b.StartTimer()
				g.copyFromAllPeers()
			}
		})
	}
}

// The stores have 180,000 spaces, and differ in the last two rounds of each live one.
func BenchmarkFourComparisons(b *testing.B) {
	const oldSpaceCount, liveRoundCount = 178_000, 1000
	g := newGroup(b, 20*time.Millisecond)
	for slot := range 2 {
		g.putRounds(slot, storage.Key{}, oldSpaceCount, 2)
		g.putRounds(slot, storage.Key{Space: oldSpaceCount}, liveSpaceCount, liveRoundCount)
	}
	b.ResetTimer()
	for index := range uint64(b.N) {
		b.StopTimer()
		g.putRounds(1, storage.Key{Space: oldSpaceCount, Round: liveRoundCount + 2*index}, liveSpaceCount, 2)
		b.StartTimer()
		g.copyFromAllPeers()
	}
	b.ReportMetric(float64(g.byteCount)/float64(b.N), "sent-B/op")
}
