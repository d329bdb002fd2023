package statements

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// memoryStore has the methods of host.Store that a List calls.
type memoryStore struct {
	host.Store
	values map[storage.Key][]byte
}

func (s memoryStore) Get(key storage.Key) ([]byte, error) { return s.values[key], nil }

func (s memoryStore) GetEnd() storage.Position { return 0 }

func (s memoryStore) Put(key storage.Key, _ uint64, value []byte) storage.Position {
	s.values[key] = bytes.Clone(value)
	return 0
}

type testOwner struct {
	*List
	store  memoryStore
	proofs []certificate.Evidence
}

func startOwner(capacity int, values map[storage.Key][]byte) *testOwner {
	o := &testOwner{store: memoryStore{values: values}}
	h := host.New(host.Config{Genesis: registry.Genesis{Replicas: 6}, Store: o.store, Random: rand.New(rand.NewPCG(1, 2))}, time.Unix(1, 0))
	o.List = New(h, record.FingerprintKey{1}, func(proof *certificate.Evidence) { o.proofs = append(o.proofs, *proof) })
	o.table.verified.capacity, o.table.unverified.capacity = capacity, capacity
	o.Load()
	return o
}

func startEmptyOwner(capacity int) *testOwner { return startOwner(capacity, map[storage.Key][]byte{}) }

func (o *testOwner) restartOwner() *testOwner {
	return startOwner(o.table.verified.capacity, o.store.values)
}

func buildCertificate(round, unixMilli uint64, signers ...uint64) wire.SavedCertificate {
	saved := wire.SavedCertificate{UnixMilli: unixMilli}
	saved.Key = certificate.Key{Committee: "eur", Epoch: 1, Round: round}
	for _, signer := range signers {
		var signed certificate.Signature
		binary.LittleEndian.PutUint64(signed.PublicKey[:], signer)
		saved.Signatures = append(saved.Signatures, signed)
	}
	return saved
}

// findsConflict reports whether another digest of signer for round gives a proof.
func (o *testOwner) findsConflict(round, signer uint64) bool {
	conflicting, proofCount := buildCertificate(round, 0, signer), len(o.proofs)
	conflicting.HeadDigest[0] = 1
	o.AddRequested(&conflicting)
	return len(o.proofs) > proofCount
}

// listStatements returns one certificate per statement.
func (o *testOwner) listStatements() (listed []wire.SavedCertificate) {
	o.table.byID.Ascend(func(s *statement) bool {
		listed = append(listed, groupStatements([]*statement{s})...)
		return true
	})
	return listed
}

// copyFrom returns the number of statements that source has sent.
func (o *testOwner) copyFrom(source *testOwner, slot int, limit uint32) (count int) {
	for cursor := GetFirstCursor(slot, 6); cursor.BucketCount > 0; {
		var page []wire.SavedCertificate
		page, cursor = source.ReadPage(&wire.StatementScan{Cursor: cursor, Limit: limit, Fingerprints: o.ListFingerprints()})
		for _, saved := range page {
			count += len(saved.Signatures)
		}
		o.JoinCopied(page...)
	}
	return count
}

func requireSameStatements(t *testing.T, actual, expected *testOwner) {
	t.Helper()
	if !reflect.DeepEqual(actual.listStatements(), expected.listStatements()) {
		t.Fatalf("the statements differ (-expected +actual):\n%s", cmp.Diff(expected.listStatements(), actual.listStatements()))
	}
	require.Equal(t, "the fingerprints are equal", actual.table.fingerprints == expected.table.fingerprints, true)
}

func TestContentDependsNeitherOnTheOrderOfJoinsNorOnARestart(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		certificates := make([]wire.SavedCertificate, 80)
		for index := range certificates {
			certificates[index] = buildCertificate(random.Uint64N(20), random.Uint64N(30), random.Uint64N(2), random.Uint64N(7))
		}
		first, second := startEmptyOwner(25), startEmptyOwner(25)
		first.JoinCopied(certificates...)
		random.Shuffle(len(certificates), func(a, b int) { certificates[a], certificates[b] = certificates[b], certificates[a] })
		second.JoinCopied(certificates[:40]...)
		second = second.restartOwner()
		second.JoinCopied(certificates[40:]...)
		require.Equal(t, "statement count", first.table.byID.Len(), 25)
		requireSameStatements(t, second, first)
		requireSameStatements(t, second.restartOwner(), first)
		require.Equal(t, "the slots are bounded", first.slotCount <= 25, true)
	}
}

// One owner has missed a whole list's worth of statements, and a refill copies from it first or last.
func TestRefillKeepsTheNewestStatements(t *testing.T) {
	const capacity = 100
	current, lagging := startEmptyOwner(capacity), startEmptyOwner(capacity)
	for round := range uint64(2 * capacity) {
		current.AddRequested(new(buildCertificate(round, round, 1)))
		if round < capacity {
			lagging.AddRequested(new(buildCertificate(round, round, 1)))
		}
	}
	for _, sources := range [][]*testOwner{{current, lagging}, {lagging, current}} {
		refilled := startEmptyOwner(capacity)
		for slot, source := range sources {
			refilled.copyFrom(source.restartOwner(), slot, 7)
		}
		requireSameStatements(t, refilled.restartOwner(), current)
	}
}

func TestCopyReadsEachDifferingBucketOnce(t *testing.T) {
	const statementCount = 3 * 2000
	source := startEmptyOwner(verifiedCapacity)
	for round := range uint64(statementCount / 3) {
		source.JoinCopied(buildCertificate(round, 1, 1, 2, 3))
	}
	for slot, limit := range []uint32{0, 1, 2, 50, 1000, 1 << 20} {
		refilled := startEmptyOwner(verifiedCapacity)
		require.Equal(t, "statements of a refill", refilled.copyFrom(source, slot, limit), statementCount)
		requireSameStatements(t, refilled, source)
		refilled.Remove([]wire.SavedCertificate{buildCertificate(7, 1, 2)})
		if count := refilled.copyFrom(source, slot, limit); count == 0 || count > statementCount/50 {
			t.Fatalf("the copy of one missing statement has read %d, expected one bucket", count)
		}
		require.Equal(t, "statements of a copy between equal lists", refilled.copyFrom(source, slot, limit), 0)
	}
}

func TestFloodEvictsNoStatementOfAnotherSigner(t *testing.T) {
	const capacity, share = 100, 50
	owner := startEmptyOwner(capacity)
	for round := range uint64(share) {
		owner.AddRequested(new(buildCertificate(round, round, 1)))
	}
	for round := uint64(share); round < 5*capacity; round++ {
		owner.AddRequested(new(buildCertificate(round, round, 2)))
		forged := buildCertificate(round, round, 1000+round)
		forged.IsUnverified, forged.Client = true, "client"
		owner.AddRequested(&forged)
	}
	owner = owner.restartOwner()
	for round := range uint64(share) {
		require.Equal(t, "a conflict with an old statement is found", owner.findsConflict(round, 1), true)
	}
	require.Equal(t, "a conflict with the last statement of the flood is found", owner.findsConflict(5*capacity-1, 2), true)
	// This is the limit of a bounded list.
	require.Equal(t, "a conflict with the first statement of the flood is found", owner.findsConflict(share, 2), false)
}

func TestFloodEvictsNoUnverifiedStatementOfAnotherIdentity(t *testing.T) {
	const capacity = 10
	owner := startEmptyOwner(capacity)
	for round, client := range append([]string{"first"}, slices.Repeat([]string{"second"}, 5*capacity)...) {
		saved := buildCertificate(uint64(round), uint64(round), uint64(round))
		saved.IsUnverified, saved.Client = true, client
		owner.AddRequested(&saved)
	}
	require.Equal(t, "statement count", owner.table.byID.Len(), capacity)
	require.Equal(t, "certificates of the first identity", len(owner.ListCertificates(buildCertificate(0, 0).Key)), 1)
}

func TestStatementsBeyondTheWriteRateAreSavedLater(t *testing.T) {
	const count = 3000
	owner := startEmptyOwner(verifiedCapacity)
	for round := range uint64(count) {
		owner.AddRequested(new(buildCertificate(round, 1, 1)))
	}
	require.Equal(t, "statements that are saved at once", owner.restartOwner().table.byID.Len(), owner.limiter.Burst())
	for range 15 {
		owner.host.Now = owner.host.Now.Add(time.Second)
		owner.Tick()
	}
	requireSameStatements(t, owner.restartOwner(), owner)
}

type ringEntry struct{ certificate.Certificate }

func (e *ringEntry) Code(c *codec.Coder) { codec.Certificate(&e.Certificate, c) }

func TestRingOfFormatVersion3LoadsInItsOrder(t *testing.T) {
	for _, count := range []uint64{10, ringLength, ringLength + 10} {
		values := map[storage.Key][]byte{{Space: host.SpaceStatements}: binary.AppendUvarint(nil, count)}
		for index := range count {
			values[storage.Key{Space: host.SpaceStatements, Round: 1 + index%8192}] = codec.Append(nil, &ringEntry{buildCertificate(index, 0, 1).Certificate})
		}
		storedCount := min(count, ringLength)
		owner := startOwner(int(storedCount), values)
		require.NoError(t, owner.host.Err())
		require.Equal(t, "statement count", owner.table.byID.Len(), int(storedCount))
		owner.AddRequested(new(buildCertificate(count, 1<<40, 1)))
		owner = owner.restartOwner()
		for round := count - storedCount + 1; round <= count; round++ {
			require.Equal(t, "a conflict is found", owner.findsConflict(round, 1), true)
		}
	}
}

func BenchmarkAddToFullList(b *testing.B) {
	owner, round := startEmptyOwner(verifiedCapacity), uint64(0)
	addCertificate := func() {
		round++
		owner.AddRequested(new(buildCertificate(round, round, 1, 2, 3, 4, 5, 6, 7)))
	}
	for range verifiedCapacity {
		addCertificate()
	}
	for b.Loop() {
		addCertificate()
	}
}

func BenchmarkLoadFullList(b *testing.B) {
	owner := startEmptyOwner(verifiedCapacity)
	for round := range uint64(verifiedCapacity / 7) {
		owner.JoinCopied(buildCertificate(round, round, 1, 2, 3, 4, 5, 6, 7))
	}
	for b.Loop() {
		owner.restartOwner()
	}
}

// The reply to a transfer makes its sender forget the statements.
func TestTransferSavesAStatementThatTheLimiterHasDelayed(t *testing.T) {
	o := startEmptyOwner(verifiedCapacity)
	round := uint64(0)
	for ; o.unsaved.Len() == 0; round++ {
		o.AddRequested(new(buildCertificate(round+1, 2, 1)))
	}
	o.JoinCopied(buildCertificate(round, 1, 1))
	require.Equal(t, "a conflict after a crash gives a proof", o.restartOwner().findsConflict(round, 1), true)
}
