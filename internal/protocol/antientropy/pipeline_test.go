package antientropy

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

const modelRecordSize = 1 << 10

// startRefill returns a source that has the lease and the largest window.
func (g *group) startRefill() *source {
	s := &g.copier.sources[1]
	s.pass, s.window = new(pass), window{extraCount: maxWindowCount - minWindowCount, recordSize: modelRecordSize - recordOverhead}
	g.copier.lease.grant(s, g.hosts[0].Now())
	return s
}

// The records of each fetch are delivered in order, at 250 MB/s.
func TestRefillFillsTheLinkWithoutALongQueue(t *testing.T) {
	const recordTime = 4 * time.Microsecond
	for _, roundTrip := range []time.Duration{200 * time.Microsecond, 20 * time.Millisecond} {
		g := newGroup(t, 0)
		s := g.startRefill()
		s.pass.pipeline.observeFetch(roundTrip, minWindowCount)
		var openCount int
		for range 20 {
			_, openCount = g.copier.getFetchLimits(s)
			s.pass.pipeline.observeFetch(max(roundTrip, time.Duration(openCount)*recordTime), openCount)
		}
		transitCount := int(roundTrip / recordTime)
		if limit := 2*transitCount + maxQueuedBytes/modelRecordSize; openCount < transitCount || openCount > limit {
			t.Errorf("round trip %v: %d records are open, expected %d to %d", roundTrip, openCount, transitCount, limit)
		}
	}
}

// One open fetch at a time would otherwise take a slow disk to the backlog at which the node stops voting.
func TestRefillWaitsForASlowDisk(t *testing.T) {
	g, manual := newGroup(t, 0), &manualEnvironment{tb: t}
	h, s := g.hosts[0], g.startRefill()
	g.environments[0].Environment = manual
	for round := uint64(0); h.GetStore().GetEnd()-h.GetDurableEnd() <= maxUnsyncedBytes; round++ {
		putRecord(h, storage.Key{Round: round}, &sampleRecord)
	}
	s.pass.unchecked = []storage.Summary{{Key: storage.Key{Space: 1}}}
	g.copier.advanceFetches(s)
	require.Equal(t, "requests before the sync", len(manual.sent), 0)
	g.waitUntilDurable()
	g.copier.advanceFetches(s)
	require.Equal(t, "positions requested after the sync", len(manual.sent[0].(*wire.Fetch).Positions), 1)
}

// Each link delivers fetches in order, and the copier opens as many as getFetchLimits allows.
func TestRefillKeepsEachLinkBusyWithoutResends(t *testing.T) {
	type openFetch struct {
		sendTime, resendTime time.Duration
		recordCount          int
	}
	records := make([]wire.StoredRecord, maxWindowCount)
	value := make([]byte, modelRecordSize-recordOverhead)
	for index := range records {
		records[index].Value = value
	}
	for name, link := range map[string]struct{ roundTrip, recordTime time.Duration }{
		"local":        {time.Millisecond, 10 * time.Microsecond},
		"high latency": {300 * time.Millisecond, 30 * time.Microsecond},
		"20 Mbit/s":    {20 * time.Millisecond, 300 * time.Microsecond},
		"340 kB/s":     {time.Millisecond, 3 * time.Millisecond},
		"20 kB/s":      {time.Millisecond, 50 * time.Millisecond},
	} {
		g := newGroup(t, 0)
		s := g.startRefill()
		s.window = window{}
		const fetchCount = 30_000
		var fetches []openFetch
		var now, busyTime time.Duration
		openCount := 0
		for index := range fetchCount {
			for perFetch, total := g.copier.getFetchLimits(s); openCount+perFetch <= total && len(fetches) < maxOpenFetches; openCount += perFetch {
				fetches = append(fetches, openFetch{now, now + s.window.getResendInterval(), perFetch})
			}
			first := fetches[0]
			transferTime := time.Duration(first.recordCount) * link.recordTime
			now, busyTime = max(now, first.sendTime+link.roundTrip)+transferTime, busyTime+transferTime
			if deadline := min(first.resendTime, first.sendTime+requestTimeout); first.sendTime > 0 && now >= deadline {
				t.Fatalf("%s: reply %d takes %v, but the request is resent or times out after %v", name, index, now-first.sendTime, deadline-first.sendTime)
			}
			s.window.observeRecords(now-first.sendTime, records[:first.recordCount], openCount)
			s.pass.pipeline.observeFetch(now-first.sendTime, openCount)
			fetches, openCount = fetches[1:], openCount-first.recordCount
		}
		if busyTime < now*3/4 {
			t.Errorf("%s: the link is busy for %v of %v, expected at least three quarters", name, busyTime, now)
		}
	}
}
