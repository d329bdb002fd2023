package record

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// A mark may be absent only while each endorsement is within a set that was proved void.
func TestMarkIsVoidOnlyIfEachEndorsementWasProvedVoid(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		var stored Record
		endorsed, proved := make(map[certificate.Digest][]bitset.Set), make(map[certificate.Digest][]bitset.Set)
		for range 8 {
			digest, members := certificate.Digest{byte(random.IntN(2))}, bitset.Set(1+random.IntN(7))
			before := stored.ComputeFingerprint(new(FingerprintKey))
			var isChanged bool
			if sets := []bitset.Set{members, bitset.Set(1 + random.IntN(7))}; random.IntN(2) == 0 {
				mark := stored.FindMark(digest)
				expected := mark != nil && coversSets(sets, stored.ListSignerSets(mark))
				isChanged, proved[digest] = stored.VoidMark(digest, sets), append(proved[digest], sets...)
				require.Equal(t, "the result of VoidMark", isChanged, expected)
			} else {
				isChanged, endorsed[digest] = stored.JoinMark(&Mark{Digest: digest, Members: members}), append(endorsed[digest], members)
			}
			require.Equal(t, "the reported change", isChanged, stored.ComputeFingerprint(new(FingerprintKey)) != before)
			stored.Join(&Record{RecheckUnixMilli: 1})
			encoded := codec.Append(nil, &stored)
			require.NoError(t, codec.Decode(encoded, &stored))
			require.Equal(t, "the encoding", string(codec.Append(nil, &stored)), string(encoded))
			var listed []bitset.Set
			if mark := stored.FindMark(digest); mark != nil {
				listed = stored.ListSignerSets(mark)
			}
			require.Equal(t, "each endorsement is listed or void", coversSets(slices.Concat(listed, proved[digest]), endorsed[digest]), true)
		}
	}
}

func TestVoidMarkStaysVoidUnlessOtherMembersEndorseIt(t *testing.T) {
	var stored Record
	var digest certificate.Digest
	stored.JoinMark(&Mark{Members: 0b011})
	require.Equal(t, "the result of VoidMark", stored.VoidMark(digest, []bitset.Set{0b011}), true)
	for _, members := range []bitset.Set{0b011, 0b001} {
		require.Equal(t, "the change by JoinMark of covered members", stored.JoinMark(&Mark{Members: members}), false)
		require.Equal(t, "the change by Join of covered members", stored.Join(&Record{Marks: []Mark{{Members: members}}}), false)
		require.Equal(t, "the mark is absent", stored.FindMark(digest) == nil, true)
	}
	require.Equal(t, "the change by JoinMark of other members", stored.JoinMark(&Mark{Members: 0b110}), true)
	require.Equal(t, "the mark is present", stored.FindMark(digest) != nil, true)
}

func TestJoinIgnoresVoidMarks(t *testing.T) {
	stored := Record{Marks: []Mark{{Members: 0b11}}}
	require.Equal(t, "the reported change", stored.Join(&Record{VoidMarks: []Mark{{Members: 0b11, IsVoid: true}}}), false)
	require.Equal(t, "the number of marks", len(stored.Marks), 1)
}

func TestTooManySignerSetsBecomeTheirUnion(t *testing.T) {
	var stored Record
	for index := range maxSignerSetCount + 1 {
		stored.JoinMark(&Mark{Members: bitset.Only(index)})
	}
	require.Equal(t, "the sets are their union", slices.Equal(stored.ListSignerSets(&stored.Marks[0]), []bitset.Set{bitset.Only(maxSignerSetCount+1) - 1}), true)
}
