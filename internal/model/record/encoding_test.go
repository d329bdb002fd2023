package record_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestUsualRecordTakesNineBytesBesideItsDigestSignaturesAndClient(t *testing.T) {
	stored := buildUnverified(buildSet(1, 0b111_1110_1101))
	stored.Record.Marks[0].UnixMilli, stored.Record.Marks[0].Client = 1_800_000_000_000, "bank-7"
	for _, stored.IsUnverified = range []bool{false, true} {
		require.Equal(t, "size", len(codec.Append(nil, stored)), len(certificate.Digest{})+9*ed25519.SignatureSize+len("bank-7")+9)
	}
}

// One value decodes all cases in turn, so that a field of one cannot stay in the next.
func TestEveryDeviationFromTheShortFormSurvivesEncoding(t *testing.T) {
	var decoded record.Stored
	for name, change := range map[string]func(*record.Record){
		"none":          func(*record.Record) {},
		"all members":   func(r *record.Record) { *r = buildUnverified(buildSet(1, bitset.Every)).Record },
		"fewer signers": func(r *record.Record) { r.Marks[0].Members = 0b011 },
		"reported":      func(r *record.Record) { r.Marks[0].JoinReported(record.Stamp{UnixMilli: 1, Client: "b"}) },
		"re-check":      func(r *record.Record) { r.JoinRecheck(5) },
		"signer sets": func(r *record.Record) {
			r.SignerSets = map[certificate.Digest][]bitset.Set{r.Marks[0].Digest: {0b011, 0b110}}
		},
		"other digest": func(r *record.Record) { r.Marks[0].Digest[1]++ },
		"second set":   func(r *record.Record) { r.JoinSet(new(buildSet(2, 0b1000))) },
		"void mark":    func(r *record.Record) { r.VoidMarks = []record.Mark{{Members: 1, IsVoid: true}} },
	} {
		changed, usual := buildUnverified(buildSet(1, 0b111)), buildUnverified(buildSet(3, 0b11))
		change(&changed.Record)
		verified := &record.Stored{Record: changed.Record}
		changed.IsUnverified = name != "other digest" && name != "second set" && name != "void mark"
		for _, expected := range []*record.Stored{changed, usual, verified} {
			require.NoError(t, codec.Decode(codec.Append(nil, expected), &decoded))
			require.Equal(t, name, &decoded, expected)
		}
	}
}
