package record_test

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/record"
)

// committee includes the lowest and the highest index.
const committee bitset.Set = 1<<31 | 0b111

var fingerprintKey = record.FingerprintKey{1}

// buildSet returns statements whose signatures name their member and digest.
func buildSet(digest byte, members bitset.Set) record.StatementSet {
	set := record.StatementSet{Digest: certificate.Digest{digest}, Members: members}
	for index := range members.All() {
		set.Signatures = append(set.Signatures, bytes.Repeat([]byte{byte(index), digest}, 32)...)
	}
	return set
}

func drawParts(random *rand.Rand) []record.Record {
	parts := make([]record.Record, random.IntN(6))
	for index := range parts {
		set := buildSet(byte(random.IntN(3)), bitset.Set(random.Uint32())&committee)
		if parts[index].Sets = []record.StatementSet{set}; random.IntN(8) == 0 {
			parts[index].Marks = []record.Mark{{Digest: set.Digest, Members: set.Members, UnixMilli: random.Uint64()}}
		}
	}
	return parts
}

func joinParts(parts []record.Record) *record.Record {
	joined := new(record.Record)
	for index := range parts {
		joined.Join(&parts[index])
	}
	return joined
}

// model keeps the first two digests of each member, and the signers of each endorsement.
type model struct {
	digests [certificate.MaxMembers][]byte
	marks   map[certificate.Digest][]bitset.Set
}

func (m *model) joinPart(part *record.Record) (isChanged bool) {
	digest := part.Sets[0].Digest[0]
	for index := range part.Sets[0].Members.All() {
		if len(m.digests[index]) < 2 && !slices.Contains(m.digests[index], digest) {
			m.digests[index], isChanged = append(m.digests[index], digest), true
			slices.Sort(m.digests[index])
		}
	}
	for _, mark := range part.Marks {
		if sets := m.marks[mark.Digest]; !slices.ContainsFunc(sets, func(set bitset.Set) bool { return mark.Members&^set == 0 }) {
			sets = append(slices.DeleteFunc(sets, func(set bitset.Set) bool { return set&^mark.Members == 0 }), mark.Members)
			slices.Sort(sets)
			m.marks[mark.Digest], isChanged = sets, true
		}
	}
	return isChanged
}

func (m *model) matchesRecord(actual *record.Record) bool {
	for index, digests := range m.digests {
		var expected []certificate.Statement
		for _, digest := range digests {
			set := buildSet(digest, bitset.Only(index))
			expected = append(expected, certificate.Statement{HeadDigest: set.Digest, Signature: [64]byte(set.Signatures)})
		}
		copied := record.Record{Sets: actual.CopyStatements(bitset.Only(index))}
		if !slices.Equal(copied.GetStatements(index), expected) || actual.GetConflicting().Has(index) != (len(digests) == 2) {
			return false
		}
	}
	return len(actual.Marks) == len(m.marks) &&
		!slices.ContainsFunc(actual.Marks, func(mark record.Mark) bool {
			var members bitset.Set
			for _, set := range m.marks[mark.Digest] {
				members |= set
			}
			return members != mark.Members || !slices.Equal(actual.ListSignerSets(&mark), m.marks[mark.Digest])
		})
}

func TestJoinMatchesModel(t *testing.T) {
	for seed := range uint64(2000) {
		actual, expected := new(record.Record), model{marks: make(map[certificate.Digest][]bitset.Set)}
		for step, part := range drawParts(rand.New(rand.NewPCG(seed, 0))) {
			if isChanged := actual.Join(&part); isChanged != expected.joinPart(&part) || !expected.matchesRecord(actual) {
				t.Fatalf("seed %d, step %d: Join returned %t and gave %+v, expected %+v", seed, step, isChanged, actual, expected)
			}
		}
	}
}

func TestFingerprintsAreEqualExactlyWhenJoinChangesNothing(t *testing.T) {
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		parts, otherParts := drawParts(random), drawParts(random)
		fingerprint := joinParts(parts).ComputeFingerprint(&fingerprintKey)
		if slices.Reverse(parts); joinParts(parts).ComputeFingerprint(&fingerprintKey) != fingerprint {
			t.Fatalf("seed %d: the fingerprint depends on the order of joins", seed)
		}
		isChanged := joinParts(parts).Join(joinParts(otherParts)) || joinParts(otherParts).Join(joinParts(parts))
		if isEqual := joinParts(otherParts).ComputeFingerprint(&fingerprintKey) == fingerprint; isEqual == isChanged {
			t.Fatalf("seed %d: fingerprints are equal: %t, and a join changes a record: %t", seed, isEqual, isChanged)
		}
	}
}

var sample = record.Record{
	Sets:  []record.StatementSet{buildSet(7, 0b1000_0010)},
	Marks: []record.Mark{{Digest: certificate.Digest{7}, Members: 0b10, UnixMilli: 300, Client: "bank"}},
}

// Records and their fingerprints are both on disk.
func TestStoredFormatNeverChanges(t *testing.T) {
	const expectedFingerprint = 0x7a677309624d2de5
	digest := "07" + strings.Repeat("00", 31)
	expected := "01" + digest + "8201" + strings.Repeat("0107", 32) + strings.Repeat("0707", 32) + "01" + digest + "02" + "ac02" + "0462616e6b"
	if actual := hex.EncodeToString(codec.Append(nil, &sample)); actual != expected {
		t.Errorf("encoding is %s, expected %s", actual, expected)
	}
	if actual := sample.ComputeFingerprint(&fingerprintKey); actual != expectedFingerprint {
		t.Errorf("fingerprint is %#x, expected %#x", actual, uint64(expectedFingerprint))
	}
}

func FuzzDecodeAndJoin(f *testing.F) {
	f.Add(codec.Append(nil, &sample))
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded, joined, reloaded record.Record
		if codec.Decode(data, &decoded) != nil {
			return
		}
		joined.Join(&decoded)
		if err := codec.Decode(codec.Append(nil, &joined), &reloaded); err != nil {
			t.Fatal(err)
		}
		if reloaded.Join(&decoded) || len(reloaded.Sets) > 2*certificate.MaxMembers {
			t.Errorf("the join of %+v is not idempotent or not bounded: %+v", decoded, reloaded)
		}
	})
}
