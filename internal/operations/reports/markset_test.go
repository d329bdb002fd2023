package reports

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/signature"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func TestMarksAreJoinedInMemoryAndAcrossFiles(t *testing.T) {
	t.Parallel()
	for _, roundCount := range []uint64{10, maxBufferedMarkCount + 10} {
		marks := MarkSet{Directory: t.TempDir()}
		for owner := range 2 {
			for round := range roundCount {
				marks.AddPage(owner, &qcmeshv1.ScanMarksResponse{EpochMarks: []*qcmeshv1.EpochMark{{
					Round: round, HeadDigest: make([]byte, 32), MemberBits: 1 << owner, UnixTimeMs: int64(5 + owner),
					SignerBits: 1 << owner, Signatures: bytes.Repeat([]byte{byte(owner)}, ed25519.SignatureSize),
				}}})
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

// countingVerifier counts the signatures that it checks.
type countingVerifier struct{ checkCount atomic.Int64 }

func (v *countingVerifier) VerifyBatch(checks []signature.Check) {
	v.checkCount.Add(int64(len(checks)))
	for index, check := range checks {
		checks[index].Valid = signature.Verify(check.PublicKey, check.Message, check.Signature)
	}
}

func TestUnverifiedMarksAreCheckedOnceAndForgeriesLeaveNoTrace(t *testing.T) {
	t.Parallel()
	const forgedTime, authenticTime = 1, 5
	privateKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	member := registry.Member{PublicKey: certificate.PublicKey(privateKey.Public().(ed25519.PublicKey))}
	epoch := &registry.Epoch{Name: "eur", Members: []registry.Member{member, member}}
	signRound := func(round uint64) []byte {
		return ed25519.Sign(privateKey, certificate.AppendSignedBytes(nil, "mesh", certificate.Key{Committee: "eur", Round: round}, certificate.Digest{7}))
	}
	newMark := func(round uint64, unixMilli int64, signatures ...[]byte) *qcmeshv1.EpochMark {
		members, digest := uint32(1)<<len(signatures)-1, certificate.Digest{7}
		return &qcmeshv1.EpochMark{Round: round, HeadDigest: digest[:], MemberBits: members, SignerBits: members, UnixTimeMs: unixMilli, Signatures: bytes.Join(signatures, nil)}
	}
	for _, hasFiles := range []bool{false, true} {
		verifier := new(countingVerifier)
		marks := MarkSet{Directory: t.TempDir(), Checker: &MarkChecker{verifier, "mesh", func(id uint32) *registry.Epoch { return map[uint32]*registry.Epoch{0: epoch}[id] }}}
		for owner := range 6 {
			unselected := newMark(5, authenticTime, signRound(5))
			unselected.EpochId = 1
			page := &qcmeshv1.ScanMarksResponse{UnverifiedMarks: []*qcmeshv1.EpochMark{
				newMark(0, authenticTime+int64(5-owner), signRound(0)),
				newMark(1, forgedTime, signRound(1), signRound(9)), // only a forgery
				newMark(2, forgedTime, signRound(2), signRound(9)), newMark(2, authenticTime, signRound(2)),
				newMark(3, forgedTime, signRound(9)), // beside a verified mark
				newMark(4, authenticTime, signRound(4)), unselected,
			}}
			if owner == 3 {
				page.EpochMarks = []*qcmeshv1.EpochMark{newMark(3, authenticTime, signRound(3)), newMark(4, authenticTime+1, signRound(4))}
			}
			if marks.AddPage(owner, page); hasFiles {
				marks.writeBuffered()
			}
		}
		var rounds []uint64
		require.NoError(t, marks.VisitJoined(func(mark *qcmeshv1.EpochMark) error {
			if expected := newMark(mark.Round, authenticTime, signRound(mark.Round)); !proto.Equal(mark, expected) {
				t.Errorf("the mark is %v, expected %v", mark, expected)
			}
			rounds = append(rounds, mark.Round)
			return nil
		}))
		require.Equal(t, "listed rounds", slices.Sorted(slices.Values(rounds)), []uint64{0, 2, 3, 4})
		require.Equal(t, "checked signatures", verifier.checkCount.Load(), 1+2+3+1)
		marks.Close()
	}
}

func TestUnverifiedMarkWithoutSignaturesFailsTheList(t *testing.T) {
	var marks MarkSet
	marks.AddPage(0, &qcmeshv1.ScanMarksResponse{UnverifiedMarks: []*qcmeshv1.EpochMark{{HeadDigest: make([]byte, 32), MemberBits: 1}}})
	require.Equal(t, "whether the list fails", marks.VisitJoined(func(*qcmeshv1.EpochMark) error { return nil }) != nil, true)
}
