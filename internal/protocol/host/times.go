package host

import (
	"sync"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// recordDecoder is the reusable memory of GetRecordTimes.
type recordDecoder struct {
	coder   codec.Coder
	decoded record.Record
}

var recordDecoderPool = sync.Pool{New: func() any { return new(recordDecoder) }}

// GetRecordTimes is storage.Options.GetTimes for a node: the times of a record's marks and re-check.
// Metadata has no times. Nor has a malformed record, which the first read of its key reports.
func GetRecordTimes(key storage.Key, value []byte) (times storage.TimeRange) {
	decoder := recordDecoderPool.Get().(*recordDecoder)
	defer recordDecoderPool.Put(decoder)
	if key.Space >= FirstMetadataSpace || decoder.coder.Decode(value, &decoder.decoded) != nil {
		return times
	}
	times.Latest = decoder.decoded.GetLatestUnixMilli()
	times.Earliest = times.Latest
	for index := range decoder.decoded.Marks {
		times.Earliest = min(times.Earliest, decoder.decoded.Marks[index].UnixMilli)
	}
	return times
}
