package antientropy

import (
	"bytes"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/pacing"
	"github.com/wilhaven/qcmesh/internal/base/prefetch"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// fetch lasts from its request until all its records are joined.
type fetch struct {
	request
	firstPosition storage.Position
	recordCount   int
	// keys are its entries in Copier.fetchedKeys.
	keys []keyHash
}

// keyHash replaces a storage.Key as a map key, because an integer is several times faster
// there. A collision only postpones the comparison of a record.
type keyHash uint64

func hashKey(key storage.Key) keyHash { return keyHash(key.Round ^ uint64(key.Space)<<32) }

func (c *Copier) isFetching(key storage.Key) bool {
	_, found := c.fetchedKeys[hashKey(key)]
	return found
}

func (c *Copier) releaseKeys(f *fetch) {
	for _, key := range f.keys {
		delete(c.fetchedKeys, key)
	}
	f.keys = nil
}

func (p *pass) countFetchedRecords() (count int) {
	for _, open := range p.fetches {
		count += open.recordCount
	}
	return count
}

// getFetchLimits returns the most records of one fetch from s, and of all its open fetches.
func (c *Copier) getFetchLimits(s *source) (perFetch, total int) {
	total = s.window.getRecordCount()
	if c.owner.IsComplete() {
		total = min(total, maxCompleteFetchCount)
		return total, total
	}
	if c.lease.holder != s {
		total = min(total, maxSharedWindowCount)
	}
	total = min(total, s.pass.pipeline.getTargetCount()+s.window.countRecordsIn(maxQueuedBytes))
	unsyncedBytes := int(c.host.GetStore().GetEnd() - c.host.GetDurableEnd())
	perFetch = max(min(total/2, s.window.countRecordsIn(fetchBytes)), 1)
	if unsyncedBytes > maxUnsyncedBytes {
		return perFetch, 0
	}
	return perFetch, max(min(total, s.window.countRecordsIn(maxPendingBytes-unsyncedBytes)), perFetch)
}

func (c *Copier) advanceFetches(s *source) {
	p := s.pass
	for len(p.unchecked) > 0 && len(p.fetches) < maxOpenFetches {
		perFetch, total := c.getFetchLimits(s)
		if p.countFetchedRecords()+perFetch > total || p.isBlocked && c.isFetching(p.unchecked[0].Key) {
			return
		}
		differing := c.takeDifferingSummaries(p, perFetch)
		p.isBlocked = len(differing) == 0
		if !p.isBlocked {
			c.openFetch(s, differing)
		}
	}
}

// takeDifferingSummaries consumes p.unchecked until it has limit summaries. A key
// that is being fetched stays there, to be compared after that fetch.
func (c *Copier) takeDifferingSummaries(p *pass, limit int) []storage.Summary {
	differing := make([]storage.Summary, 0, min(limit, len(p.unchecked)))
	kept, rest := p.unchecked[:0], p.unchecked
	for len(rest) > 0 && len(differing) < limit {
		c.host.GetStore().Prefetch(rest[min(prefetchDistance, len(rest)-1)].Key)
		count := 1
		switch {
		case !c.needsRecord(rest[0]):
		case c.isFetching(rest[0].Key):
			// The logs have a similar order, so that fetch probably has the next keys too.
			count = min(max(limit/postponedRunsPerFetch, 1), len(rest))
			kept = append(kept, rest[:count]...)
		default:
			differing = append(differing, rest[0])
		}
		rest = rest[count:]
	}
	p.unchecked = p.unchecked[len(p.unchecked)-len(rest)-len(kept):]
	copy(p.unchecked, kept)
	return differing
}

// needsRecord repeats the comparison of removeStored for what was stored since.
func (c *Copier) needsRecord(summary storage.Summary) bool {
	if epoch := c.host.FindEpoch(summary.Key); epoch != nil && epoch.IsPruned(summary.Key.Round) {
		return false
	}
	return !c.host.GetStore().HasStoredRecently(summary.Key, summary.Fingerprint)
}

func (c *Copier) openFetch(s *source, summaries []storage.Summary) {
	message := &wire.Fetch{ID: c.host.NewRequestID(), Boot: s.target.Boot, Positions: make([]storage.Position, len(summaries))}
	f := &fetch{firstPosition: summaries[0].Position, recordCount: len(summaries), keys: make([]keyHash, len(summaries))}
	for index, summary := range summaries {
		message.Positions[index], f.keys[index] = summary.Position, hashKey(summary.Key)
		c.fetchedKeys[f.keys[index]] = struct{}{}
	}
	f.request = c.openRequest(s, message.ID, message)
	s.pass.fetches = append(s.pass.fetches, f)
}

func (c *Copier) handleFetchReply(s *source, m *wire.FetchReply) {
	p := s.pass
	index := slices.IndexFunc(p.fetches, func(open *fetch) bool { return open.id == m.ID })
	if index < 0 || !p.acceptReply(&p.fetches[index].request, &m.CopyHeader) {
		return
	}
	latency, openCount := c.host.Now().Sub(p.fetches[index].sentAt), p.countFetchedRecords()
	s.window.observeRecords(latency, m.Records, openCount)
	p.pipeline.observeFetch(latency, openCount)
	c.joinRecords(s, p.fetches[index], m.Records)
}

// joinRecords ends f by joining records. It does not wait for the disk, and does not retain records.
func (c *Copier) joinRecords(s *source, f *fetch, records []wire.StoredRecord) {
	var uncached []wire.StoredRecord
	for index, copied := range records {
		following := &records[min(index+2, len(records)-1)]
		c.host.GetStore().Prefetch(following.Key)
		prefetch.Slice(following.Value)
		if stored, isCached := c.host.GetCached(copied.Key); isCached {
			c.joinRecord(stored, copied)
		} else {
			uncached = append(uncached, wire.StoredRecord{Key: copied.Key, Value: bytes.Clone(copied.Value)})
		}
	}
	switch {
	case c.host.Err() != nil:
	case len(uncached) > 0:
		c.loadAndJoinRecords(s, f, uncached)
	default:
		c.releaseKeys(f)
		s.pass.fetches = slices.DeleteFunc(s.pass.fetches, func(open *fetch) bool { return open == f })
	}
}

// loadAndJoinRecords reads the stored versions of records off the event loop.
func (c *Copier) loadAndJoinRecords(s *source, f *fetch, records []wire.StoredRecord) {
	store := c.host.GetStore()
	values, readEnd := make([][]byte, len(records)), store.GetEnd()
	c.readStore(s, func(job *pacing.Pacer) (err error) {
		for index := 0; index < len(records) && err == nil; index++ {
			values[index], err = store.GetCopy(records[index].Key)
			job.RecordStep()
		}
		return err
	}, func() {
		var outdated []wire.StoredRecord
		for index, copied := range records {
			if store.MayHaveChanged(copied.Key, readEnd) {
				outdated = append(outdated, copied)
			} else {
				c.joinRecord(values[index], copied)
			}
		}
		c.joinRecords(s, f, outdated)
	})
}

// joinRecord takes the current value at the key of copied, which is nil if there is none.
func (c *Copier) joinRecord(stored []byte, copied wire.StoredRecord) {
	h := c.host
	if c.stored.Reset(); stored != nil {
		h.Decode(copied.Key, stored, &c.stored)
	}
	h.Decode(copied.Key, copied.Value, &c.copied)
	if h.Err() == nil {
		c.owner.JoinCopiedRecord(copied.Key, &c.stored, &c.copied)
	}
}
