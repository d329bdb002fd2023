package statements

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

const bucketShift = 64 - bucketBits

func getBucket(id wire.StatementID) int { return int(id.KeyHash >> bucketShift) }

func getFirstID(bucket int) wire.StatementID {
	return wire.StatementID{KeyHash: uint64(bucket%bucketCount) << bucketShift}
}

// GetFirstCursor returns the start of a copy from the owner at slot, in a group of ownerCount. The copies
// from different owners start at different buckets, so that each can skip those that the others have brought.
func GetFirstCursor(slot, ownerCount int) wire.StatementCursor {
	return wire.StatementCursor{From: getFirstID(slot * bucketCount / ownerCount), BucketCount: bucketCount}
}

// ListFingerprints returns wire.StatementScan.Fingerprints.
func (l *List) ListFingerprints() []uint64 {
	if l.IsEmpty() {
		return nil
	}
	return slices.Clone(l.table.fingerprints[:])
}

func (l *List) isBucketDifferent(bucket int, fingerprints []uint64) bool {
	return bucket >= len(fingerprints) || fingerprints[bucket] != l.table.fingerprints[bucket]
}

// ReadPage returns the statements that m asks for, and the cursor after them. The copy has ended if that has no buckets.
func (l *List) ReadPage(m *wire.StatementScan) ([]wire.SavedCertificate, wire.StatementCursor) {
	var page []*statement
	next, limit := m.Cursor, int(min(max(m.Limit, 1), maxPageStatementCount))
	for next.BucketCount = min(next.BucketCount, bucketCount); next.BucketCount > 0; next.BucketCount-- {
		bucket := getBucket(next.From)
		if l.isBucketDifferent(bucket, m.Fingerprints) {
			l.table.byID.AscendGreaterOrEqual(&statement{id: next.From}, func(s *statement) bool {
				if getBucket(s.id) == bucket {
					page = append(page, s)
				}
				return getBucket(s.id) == bucket && len(page) <= limit
			})
		}
		if len(page) > limit {
			next.From, page = page[limit].id, page[:limit]
			break
		}
		next.From = getFirstID(bucket + 1)
	}
	return groupStatements(page), next
}
