package statements

import (
	"math/rand/v2"
	"testing"

	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// pullAll adds what source has after cursor, in pages of limit statements, and returns the number of copied certificates.
func (o *testOwner) pullAll(source *testOwner, cursor *wire.StatementSequence, limit uint32) (count int) {
	for *cursor < source.GetLastSequence() {
		var page []wire.SavedCertificate
		page, *cursor = source.ReadAdded(&wire.StatementPull{After: *cursor, Limit: limit, Fingerprints: o.ListFingerprints()})
		for index := range page {
			o.AddDelayed(&page[index])
		}
		count += len(page)
	}
	return count
}

// The lists overflow, and the owners give one statement different times. Neither may keep them copying.
func TestMutualPullsEndAndFindAQuietSignersConflict(t *testing.T) {
	const capacity, quietSigner, maxExchangeCount = 40, 9, 10
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		first, second := startEmptyOwner(capacity), startEmptyOwner(capacity)
		conflicting := buildCertificate(1, 1, quietSigner)
		first.AddRequested(&conflicting)
		conflicting.HeadDigest[0] = 1
		second.AddRequested(&conflicting)
		for range 60 {
			for _, owner := range []*testOwner{first, second} {
				owner.AddRequested(new(buildCertificate(random.Uint64N(40), random.Uint64N(100), random.Uint64N(2), 2+random.Uint64N(2))))
			}
		}
		var firstCursor, secondCursor wire.StatementSequence
		for count, limit := 0, random.Uint32N(20); first.pullAll(second, &firstCursor, limit)+second.pullAll(first, &secondCursor, limit) > 0; count++ {
			if count == maxExchangeCount {
				t.Fatalf("seed %d: the owners still copy after %d exchanges", seed, count)
			}
		}
		require.Equal(t, "proof counts", [2]int{len(first.proofs), len(second.proofs)}, [2]int{1, 1})
	}
}

func TestRequestSavesAStatementThatAPullHasBrought(t *testing.T) {
	o := startEmptyOwner(verifiedCapacity)
	o.AddDelayed(new(buildCertificate(1, 1, 1)))
	o.AddRequested(new(buildCertificate(1, 2, 1)))
	require.Equal(t, "a conflict after a crash gives a proof", o.restartOwner().findsConflict(1, 1), true)
}

func TestEntriesAreComparedOnceAfterEachStartAndRequest(t *testing.T) {
	o, saved := startEmptyOwner(verifiedCapacity), buildCertificate(1, 1, 1, 2)
	o.AddRequested(&saved)
	for _, owner := range []*testOwner{o, o.restartOwner()} {
		for range 2 {
			require.Equal(t, "uncompared certificates", owner.TakeUncompared(10), []wire.SavedCertificate{saved})
			require.Equal(t, "certificates of a second call", len(owner.TakeUncompared(10)), 0)
			owner.RequestComparison(saved.Key)
		}
	}
}

func BenchmarkPullKnownPage(b *testing.B) {
	owner := startEmptyOwner(verifiedCapacity)
	for round := range uint64(verifiedCapacity / 7) {
		owner.JoinCopied(buildCertificate(round, round, 1, 2, 3, 4, 5, 6, 7))
	}
	for b.Loop() {
		page, _ := owner.ReadAdded(&wire.StatementPull{After: 1000, Limit: 1024})
		for index := range page {
			owner.AddDelayed(&page[index])
		}
	}
}
