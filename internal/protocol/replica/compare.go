package replica

import (
	"github.com/wilhaven/qcmesh/internal/base/pacing"
	"github.com/wilhaven/qcmesh/internal/base/reuse"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// keyHash replaces a storage.Key as a map key, because an integer is several times faster
// there. A collision only postpones the comparison of a record.
type keyHash uint64

func hashKey(key storage.Key) keyHash { return keyHash(key.Round ^ uint64(key.Space)<<32) }

func (c *copier) isFetching(key storage.Key) bool {
	for slot := range c.host.Layout.Replicas {
		for index := range maxOpenFetches {
			if _, found := c.sources[slot].fetches[index].keys[hashKey(key)]; found {
				return true
			}
		}
	}
	return false
}

// takeDifferingSummaries consumes s.unchecked until it has a full fetch. A key
// that another copy is fetching stays there, to be compared after that fetch.
func (c *copier) takeDifferingSummaries(s *source) []storage.Summary {
	limit := s.window.getFetchCount()
	if c.host.Active {
		limit = minFetchCount // Requests wait while the event loop joins a fetch, so it stays small.
	}
	var differing []storage.Summary
	kept, rest := s.unchecked[:0], s.unchecked
	for len(rest) > 0 && len(differing) < limit {
		c.host.Store.Prefetch(rest[min(prefetchDistance, len(rest)-1)].Key)
		count := 1
		switch {
		case !c.needsRecord(rest[0]):
		case c.isFetching(rest[0].Key):
			// The logs have a similar order, so that fetch probably has the next keys too.
			count = min(limit/postponedRunsPerFetch, len(rest))
			kept = append(kept, rest[:count]...)
		default:
			differing = append(differing, rest[0])
		}
		rest = rest[count:]
	}
	s.unchecked = append(kept, rest...)
	return differing
}

// needsRecord repeats the comparison of removeStored for what was stored since.
func (c *copier) needsRecord(summary storage.Summary) bool {
	if epoch := c.host.FindEpoch(summary.Key); epoch != nil && epoch.IsPruned(summary.Key.Round) {
		return false
	}
	return !c.host.Store.HasStoredRecently(summary.Key, summary.Fingerprint)
}

// handleScanReply drops the summaries that match a stored record. It does so off
// the event loop, because looking up an old key reads the disk. Records only
// grow, so a match stays joined.
func (c *copier) handleScanReply(slot int, m *wire.ScanReply) {
	h, s := c.host, &c.sources[slot]
	if !s.acceptReply(&s.scan, &m.CopyHeader, h.Now) {
		return
	}
	s.isComparing = true
	reply, isActive, policy := *m, h.Active, getCopyPacing(h)
	reply.Summaries, s.spare = append(reuse.Trim(s.spare[:0], len(m.Summaries)), m.Summaries...), nil
	h.Environment.Offload(host.WorkCopy, func() {
		reply.Summaries = removeStored(h.Store, policy.StartJob(), reply.Summaries, isActive)
	}, func() {
		if s.scan.id == reply.ID {
			s.isComparing, s.isBlocked, s.spare = false, false, reply.Summaries
			s.unchecked = append(s.unchecked, reply.Summaries...)
			s.next = wire.Cursor{Boot: s.target.Boot, Position: reply.Next}
		}
	})
}

// removeStored filters summaries in place. If warmsCache is set, it also reads the
// records that differ, so that their join will not wait for the disk.
func removeStored(store host.Store, job *pacing.Pacer, summaries []storage.Summary, warmsCache bool) []storage.Summary {
	differing := summaries[:0]
	for index, summary := range summaries {
		store.Prefetch(summaries[min(index+prefetchDistance, len(summaries)-1)].Key)
		job.RecordStep()
		// After an error, the join repeats the lookup and reports it.
		if isStored, err := store.HasStored(summary.Key, summary.Fingerprint); err != nil || !isStored {
			differing = append(differing, summary)
			if warmsCache {
				_, _ = store.GetCopy(summary.Key)
			}
		}
	}
	return differing
}
