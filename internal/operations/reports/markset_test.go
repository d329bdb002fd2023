package reports

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func TestMarksAreJoinedInMemoryAndAcrossFiles(t *testing.T) {
	t.Parallel()
	for _, roundCount := range []uint64{10, maxBufferedMarkCount + 10} {
		marks := MarkSet{Directory: t.TempDir()}
		for owner := range 2 {
			for round := range roundCount {
				marks.add(&qcmeshv1.EpochMark{
					Round: round, MemberBits: 1 << owner, UnixTimeMs: int64(5 + owner),
					SignerBits: 1 << owner, Signatures: bytes.Repeat([]byte{byte(owner)}, ed25519.SignatureSize),
				})
			}
		}
		isVisited := map[uint64]bool{}
		require.NoError(t, marks.VisitJoined(func(mark *qcmeshv1.EpochMark) error {
			if isVisited[mark.Round] || mark.MemberBits != 3 || mark.SignerBits != 3 || mark.UnixTimeMs != 5 || mark.Signatures[ed25519.SignatureSize] != 1 {
				t.Fatalf("the mark is %v, expected the only join of both owners'", mark)
			}
			isVisited[mark.Round] = true
			return nil
		}))
		require.Equal(t, "mark count", uint64(len(isVisited)), roundCount)
		require.Equal(t, "the set has files", marks.hasFiles, roundCount > maxBufferedMarkCount)
		marks.Close()
	}
}
