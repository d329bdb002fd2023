package record

import (
	"math/rand/v2"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestMarkIsVoidInAnyOrderOnlyIfOneVoidMarkHasAllItsSigners(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		marks := make([]Mark, 1+random.IntN(5))
		members, isVoid := make(map[certificate.Digest]bitset.Set), make(map[certificate.Digest]bool)
		for index := range marks {
			marks[index] = Mark{Digest: certificate.Digest{byte(random.IntN(2))}, Members: bitset.Set(1 + random.IntN(7)), IsVoid: random.IntN(2) == 0}
			members[marks[index].Digest] |= marks[index].Members
		}
		var ordered, shuffled, decoded Record
		for index, other := range random.Perm(len(marks)) {
			mark, before := &marks[index], ordered.ComputeFingerprint(new(FingerprintKey))
			isVoid[mark.Digest] = isVoid[mark.Digest] || mark.IsVoid && mark.Members == members[mark.Digest]
			isChanged := ordered.JoinMark(mark)
			require.Equal(t, "the reported change", isChanged, ordered.ComputeFingerprint(new(FingerprintKey)) != before)
			shuffled.JoinMark(&marks[other])
		}
		require.NoError(t, codec.Decode(codec.Append(nil, &shuffled), &decoded))
		require.Equal(t, "the fingerprint", decoded.ComputeFingerprint(new(FingerprintKey)), ordered.ComputeFingerprint(new(FingerprintKey)))
		for digest, expected := range isVoid {
			require.Equal(t, "the absence of a mark", decoded.FindMark(digest) == nil, expected)
		}
	}
}
