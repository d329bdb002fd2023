package replica

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/pacing"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// roundScan lists a fenced peer's highest rounds, from the newest epoch to the oldest.
type roundScan struct {
	// listedCount is the number of spaces, directly below the metadata, that the peer has listed.
	listedCount uint32
	// width is the number of epoch IDs in the last request.
	width uint32
	// request is open while it is not nil.
	request  *wire.RoundScan
	resendAt time.Time
}

func (s *roundScan) getFirstSpace() uint32 { return host.FirstMetadataSpace - s.listedCount }

// driveRoundScans sends the requests that are due, and makes final the spaces that enough peers have listed.
func (r *Replica) driveRoundScans() {
	h, e := r.host, r.earlyKeys
	if !r.IsVotingEarly() || e.firstSpace == 0 {
		return
	}
	for slot := range r.recovery.GetUncopied().All() {
		s := &e.scans[slot]
		first := s.getFirstSpace()
		if first < e.firstSpace && r.recovery.CanVoteAfterReading(e.selectListing(first)) {
			e.firstSpace = first
		}
		if s.request == nil && first > 0 {
			// A restore skips millions of epoch IDs, so the width doubles until a page is full.
			top := min(first, h.Registry.EpochCount())
			s.width = min(max(2*s.width, minRoundPageLength), host.FirstMetadataSpace/2)
			s.request, s.resendAt = &wire.RoundScan{ID: h.NewRequestID(), Boot: r.fenceEnds[slot].Boot, First: top - min(top, s.width), Last: first - 1}, h.Now
		}
		if s.request != nil && h.IsDue(s.resendAt) {
			s.resendAt = h.Now.Add(r.sources[slot].window.getResendInterval())
			h.Send(h.GetOwner(h.Group, slot), s.request)
		}
	}
}

// selectListing returns the peers that have listed every space from first on.
func (e *earlyKeys) selectListing(first uint32) (listing quorum.Slots) {
	for slot := range e.scans {
		if e.scans[slot].getFirstSpace() <= first {
			listing |= bitset.Only(slot)
		}
	}
	return listing
}

func (r *Replica) handleRoundScan(from host.Peer, slot int, m *wire.RoundScan) {
	if m.Boot != r.boot || m.Last >= host.FirstMetadataSpace {
		return
	}
	reply := &wire.RoundScanReply{CopyHeader: wire.CopyHeader{ID: m.ID}, First: m.First}
	// Votes wait for this reply, so it does not queue behind the copies.
	r.serveCopy(host.WorkDisk, from, &r.servedRoundScanCounts[slot], 1, reply, &reply.CopyHeader, func(*pacing.Pacer) error {
		summaries, err := r.host.Store.ListRoundBounds(m.First, m.Last)
		if len(summaries) > maxRoundPageLength {
			summaries = summaries[len(summaries)-maxRoundPageLength:]
			reply.First = summaries[0].Space
		}
		for _, summary := range summaries {
			reply.Highest = append(reply.Highest, storage.Key{Space: summary.Space, Round: summary.Highest})
			for _, round := range summary.Outliers {
				reply.Outliers = append(reply.Outliers, storage.Key{Space: summary.Space, Round: round})
			}
		}
		return err
	})
}

func (r *Replica) handleRoundScanReply(slot int, m *wire.RoundScanReply) {
	e := r.earlyKeys
	if e == nil || e.scans[slot].request == nil || m.ID != e.scans[slot].request.ID {
		return
	}
	for _, highest := range m.Highest {
		if highest.Space < e.firstSpace {
			e.highestRounds[highest.Space] = max(e.highestRounds[highest.Space], highest.Round)
		}
	}
	for _, outlier := range m.Outliers {
		if outlier.Space < e.firstSpace {
			e.outliers[outlier] = true
		}
	}
	s := &e.scans[slot]
	if s.listedCount, s.request = host.FirstMetadataSpace-m.First, nil; len(m.Highest) == maxRoundPageLength {
		s.width = maxRoundPageLength / 2
	}
}
