package wire

import (
	"bytes"
	"testing"

	"github.com/wilhaven/qcmesh/internal/storage/locator"
)

func FuzzRangeRecords(f *testing.F) {
	sample := &RangeRecord{Record: locator.Record{Key: locator.Key{Space: 1, Round: 2}, Fingerprint: 3, Value: []byte("value")}, IsContested: true}
	encoded := AppendRangeRecord(AppendRangeRecord(nil, sample), new(RangeRecord))
	for length := range len(encoded) + 1 {
		f.Add(encoded[:length])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		first, rest, isComplete := CutRangeRecord(data)
		var actual []byte
		if isComplete {
			actual = AppendRangeRecord(nil, &first)
		}
		if actual = append(actual, rest...); !bytes.Equal(actual, data) {
			t.Fatalf("the parts encode to %x, expected %x", actual, data)
		}
	})
}
