package record_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestJoinMarkKeepsTheEarliestEndorsementInAnyOrder(t *testing.T) {
	marks := []record.Mark{
		{Members: 0b001, UnixMilli: 9, Client: "bank-1"},
		{Members: 0b010, UnixMilli: 5, Client: "bank-3"},
		{Members: 0b100, UnixMilli: 5, Client: "bank-2"},
	}
	expected := []record.Mark{{Members: 0b111, UnixMilli: 5, Client: "bank-2"}}
	for seed := range uint64(50) {
		var joined record.Record
		order := rand.New(rand.NewPCG(seed, 0)).Perm(len(marks))
		for _, index := range order {
			joined.JoinMark(&marks[index])
		}
		if !slices.Equal(joined.Marks, expected) {
			t.Fatalf("order %v gives %+v, expected %+v", order, joined.Marks, expected)
		}
	}
}

func TestRecheckChangesNeitherRecordNorFingerprint(t *testing.T) {
	for _, unixMilli := range []uint64{4, 5, 6} {
		stored := record.Record{Marks: []record.Mark{{Members: 0b11, UnixMilli: 5, Client: "bank-2"}}}
		fingerprint := stored.ComputeFingerprint(&fingerprintKey)
		isChanged := stored.JoinMark(&record.Mark{Members: 0b11, UnixMilli: unixMilli, Client: "bank-1"})
		if isChanged || stored.ComputeFingerprint(&fingerprintKey) != fingerprint {
			t.Errorf("a re-check at time %d would cause a write", unixMilli)
		}
	}
}

func TestRecheckTimeSurvivesEncoding(t *testing.T) {
	rechecked := sample
	rechecked.JoinRecheck(9000)
	encoded := codec.Append(nil, &rechecked)
	var decoded record.Record
	require.NoError(t, codec.Decode(encoded, &decoded))
	require.Equal(t, "decoded record", decoded, rechecked)
	require.NoError(t, codec.Decode(codec.Append(nil, &sample), &decoded))
	require.Equal(t, "reused record", decoded, sample)
}
