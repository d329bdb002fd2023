package record_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func buildUnverified(set record.StatementSet) *record.Stored {
	mark := record.Mark{Digest: set.Digest, Members: set.Members, UnixMilli: 1, Client: "a"}
	return &record.Stored{Record: record.Record{Sets: []record.StatementSet{set}, Marks: []record.Mark{mark}}, IsUnverified: true}
}

func TestVerifiedValueHasTheEncodingAndFingerprintOfItsRecord(t *testing.T) {
	stored, decoded := record.Stored{Record: sample}, buildUnverified(buildSet(1, 1))
	require.Equal(t, "encoding", codec.Append(nil, &stored), codec.Append(nil, &sample))
	require.Equal(t, "fingerprint", stored.ComputeFingerprint(&fingerprintKey), sample.ComputeFingerprint(&fingerprintKey))
	require.NoError(t, codec.Decode(codec.Append(nil, &sample), decoded))
	require.Equal(t, "IsUnverified", decoded.IsUnverified, false)
}

func TestUnverifiedValueDoesNotDecodeAsARecord(t *testing.T) {
	stored, decoded := buildUnverified(buildSet(1, committee)), new(record.Stored)
	encoded := codec.Append(nil, stored)
	require.Equal(t, "size", len(encoded), len(codec.Append(nil, &stored.Record)))
	require.Equal(t, "the record is malformed", errors.Is(codec.Decode(encoded, new(record.Record)), codec.ErrMalformed), true)
	require.NoError(t, codec.Decode(encoded, decoded))
	require.Equal(t, "decoded value", decoded, stored)
}

func TestUnverifiedValueAdmitsOnlyItsOwnBytes(t *testing.T) {
	set, otherBytes := buildSet(1, 0b11), buildSet(1, 0b11)
	otherBytes.Signatures[len(otherBytes.Signatures)-1]++
	stored := buildUnverified(set)
	verified := &record.Stored{Record: stored.Record}
	require.Equal(t, "admissions", []bool{new(record.Stored).AdmitsUnverified(&set), stored.AdmitsUnverified(&set), verified.AdmitsUnverified(&set)}, []bool{true, true, false})
	fingerprints := []uint64{stored.ComputeFingerprint(&fingerprintKey), verified.ComputeFingerprint(&fingerprintKey)}
	for _, other := range []record.StatementSet{otherBytes, buildSet(2, 0b11), buildSet(1, 0b1), buildSet(1, 0b111)} {
		fingerprint := buildUnverified(other).ComputeFingerprint(&fingerprintKey)
		if stored.AdmitsUnverified(&other) || slices.Contains(fingerprints, fingerprint) || fingerprints[0] == fingerprints[1] {
			t.Errorf("%+v is admitted, or repeats a fingerprint", other)
		}
	}
}

func FuzzDecodeStored(f *testing.F) {
	f.Add(codec.Append(nil, &sample))
	f.Add(codec.Append(nil, buildUnverified(buildSet(1, committee))))
	f.Add(append([]byte{0x81, 1}, codec.Append(nil, &sample)...))
	f.Add([]byte{0x81, 1, 0, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		var stored record.Stored
		if codec.Decode(data, &stored) != nil || !stored.IsUnverified {
			return
		}
		stored.ComputeFingerprint(&fingerprintKey)
		require.Equal(t, "the encoding is no record", errors.Is(codec.Decode(codec.Append(nil, &stored), new(record.Record)), codec.ErrMalformed), true)
		stored.Authenticate(func(*record.StatementSet) bool { return false })
		require.Equal(t, "a forged value is empty", stored.IsEmpty(), true)
	})
}
