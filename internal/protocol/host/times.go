package host

import (
	"sync"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/storage"
)

type recordDecoder struct {
	coder codec.Coder
	value record.Stored
}

// recordDecoders spare the allocations, which would bound the indexing of a refill.
var recordDecoders = sync.Pool{New: func() any { return new(recordDecoder) }}

// GetRecordTimes implements storage.Options.GetTimes. The Period has the times of all marks that are not void.
func GetRecordTimes(key storage.Key, value []byte) (times storage.Times) {
	if key.Space >= FirstMetadataSpace {
		return times
	}
	decoder := recordDecoders.Get().(*recordDecoder)
	defer recordDecoders.Put(decoder)
	decoded := &decoder.value
	if decoder.coder.Decode(value, decoded) != nil {
		return storage.UnknownTimes
	}
	// A forged mark must not make an earlier epoch look superseded. As a use it can only delay a prune.
	if times.LatestUse = decoded.Record.GetLatestUnixMilli(); !decoded.IsUnverified {
		times = dateVerifiedRecord(&decoded.Record)
	}
	times.Period = GetMarkPeriod(&decoded.Record)
	return times
}

// dateVerifiedRecord returns unknown times if a mark has none, or if one is void, because an earlier version of the record has counted that.
func dateVerifiedRecord(stored *record.Record) (times storage.Times) {
	if len(stored.VoidMarks) > 0 {
		times = storage.UnknownTimes
	}
	for _, mark := range stored.Marks {
		if mark.UnixMilli == 0 {
			times = times.Join(storage.UnknownTimes)
		}
		times = times.Join(storage.Times{Earliest: mark.UnixMilli, Latest: mark.UnixMilli, LatestUse: stored.GetLatestUnixMilli()})
	}
	return times
}

// GetMarkPeriod returns the period of a record's marks. A mark without a time counts as the earliest.
func GetMarkPeriod(stored *record.Record) (period storage.Period) {
	for index := range stored.Marks {
		unixMilli := max(stored.Marks[index].UnixMilli, 1)
		period = period.Join(storage.Period{First: unixMilli, Last: unixMilli})
	}
	return period
}
