package host

import (
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// GetRecordTimes implements storage.Options.GetTimes with the times of a record's marks, in Unix milliseconds.
// They are unknown if a mark has no time, or if one is void, because an earlier version of the record has counted that.
func GetRecordTimes(key storage.Key, value []byte) (times storage.Times) {
	if key.Space >= FirstMetadataSpace {
		return times
	}
	var decoded record.Stored
	if codec.Decode(value, &decoded) != nil {
		return storage.UnknownTimes
	}
	stored := &decoded.Record
	if decoded.IsUnverified {
		// A forged mark must not make an earlier epoch look superseded. As a use it can only delay a prune.
		return storage.Times{LatestUse: stored.GetLatestUnixMilli()}
	}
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
