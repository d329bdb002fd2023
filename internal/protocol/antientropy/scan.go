package antientropy

import (
	"github.com/wilhaven/qcmesh/internal/base/pacing"
	"github.com/wilhaven/qcmesh/internal/base/reuse"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

func (c *Copier) advanceScan(s *source) {
	p, limit := s.pass, s.window.getSummaryCount()
	if len(p.unchecked) < limit {
		scan := &wire.Scan{ID: c.host.NewRequestID(), From: p.next, To: p.end, Limit: uint32(limit), Selection: p.selection}
		p.query = c.openRequest(s, scan.ID, scan)
	}
}

// handleScanReply drops the summaries that match a stored record. It does so off
// the event loop, because looking up an old key reads the disk. Records only
// grow, so a match stays joined.
func (c *Copier) handleScanReply(s *source, m *wire.ScanReply) {
	p := s.pass
	if !p.acceptReply(&p.query, &m.CopyHeader) {
		return
	}
	s.window.observeSummaries(c.host.Now().Sub(p.query.sentAt), len(m.Summaries))
	p.isCheckingReply = true
	next := wire.Cursor{Boot: p.end.Boot, Position: m.Next}
	summaries := append(reuse.Trim(s.spare[:0], len(m.Summaries)), m.Summaries...)
	s.spare = nil
	c.readStore(s, func(job *pacing.Pacer) (err error) {
		summaries, err = removeStored(c.host.GetStore(), job, summaries)
		return err
	}, func() {
		p.isCheckingReply, p.isBlocked = false, false
		p.unchecked, p.next = append(p.unchecked, summaries...), next
		s.spare = summaries
	})
}

// removeStored filters summaries in place.
func removeStored(store host.Store, job *pacing.Pacer, summaries []storage.Summary) ([]storage.Summary, error) {
	differing := summaries[:0]
	for index, summary := range summaries {
		store.Prefetch(summaries[min(index+prefetchDistance, len(summaries)-1)].Key)
		job.RecordStep()
		isStored, err := store.HasStored(summary.Key, summary.Fingerprint)
		if err != nil {
			return nil, err
		}
		if !isStored {
			differing = append(differing, summary)
		}
	}
	return differing, nil
}
