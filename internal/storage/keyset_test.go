package storage

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestKeySetUnionMatchesNaiveSet(t *testing.T) {
	const spaceCount, roundCount = 12, 3
	random := rand.New(rand.NewPCG(1, 2))
	for _, baseSpace := range slices.Repeat([]uint32{0, math.MaxUint32 - spaceCount + 1}, 200) {
		var set KeySet
		expected := map[Key]bool{}
		for range 6 {
			first := random.Uint32N(spaceCount)
			last, throughRound := first+random.Uint32N(spaceCount-first)/2, random.Uint64N(roundCount)
			added := KeySet{{baseSpace + first, baseSpace + last, throughRound}}
			require.Equal(t, "the union commutes", slices.Equal(set.Union(added), added.Union(set)), true)
			set = set.Union(added)
			for offset := range uint32(spaceCount) {
				for round := range uint64(roundCount + 1) {
					key := Key{Space: baseSpace + offset, Round: round}
					expected[key] = expected[key] || first <= offset && offset <= last && round <= throughRound
					require.Equal(t, "Contains", set.Contains(key), expected[key])
				}
			}
		}
	}
}

// Version 2 wrote one range per space, which is also a valid list of version 3.
func TestManifestMergesConsecutivePrunedSpaces(t *testing.T) {
	const spaceCount = 10_000
	original := &manifest{segments: []segment{{}}}
	for space := range uint32(spaceCount) {
		original.pruned = append(original.pruned, KeyRange{space, space, math.MaxUint64})
	}
	for range 2 {
		decoded, err := decodeManifest(encodeManifest(original))
		require.NoError(t, err)
		require.Equal(t, "one range", slices.Equal(decoded.pruned, KeySet{{0, spaceCount - 1, math.MaxUint64}}), true)
		original = decoded
	}
}
