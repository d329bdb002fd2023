package replica

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/pacing"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// roundScan lists a fenced peer's highest authentic rounds, from the newest epoch to the oldest.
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
func (g *KeyGate) driveRoundScans() {
	h, e := g.host, g.earlyKeys
	if !g.readiness.isVotingEarly() || e.firstSpace == 0 {
		return
	}
	for slot := range g.recovery.GetUncopied().All() {
		s := &e.scans[slot]
		first := s.getFirstSpace()
		if first < e.firstSpace && g.recovery.CanVoteAfterReading(e.selectListing(first)) {
			e.firstSpace = first
		}
		if s.request == nil && first > 0 {
			// A restore skips millions of epoch IDs, so the width doubles until a page is full.
			top := min(first, h.Registry.EpochCount())
			s.width = min(max(2*s.width, minRoundPageLength), host.FirstMetadataSpace/2)
			s.request, s.resendAt = &wire.RoundScan{ID: h.NewRequestID(), Boot: g.fencedBoots[slot], First: top - min(top, s.width), Last: first - 1}, h.Now
		}
		if s.request != nil && h.IsDue(s.resendAt) {
			s.resendAt = h.Now.Add(g.copier.sources[slot].window.getResendInterval())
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

// handleRoundScan finds the page's spaces off the event loop, their epochs on it, and then their bounds off it again.
func (s *copyServer) handleRoundScan(from host.Peer, slot int, m *wire.RoundScan) {
	h, openCount := s.host, &s.servedRoundScanCounts[slot]
	if m.Boot != s.cursors.boot || m.Last >= host.FirstMetadataSpace || *openCount > 0 {
		return
	}
	*openCount++
	var spaces []storage.SpaceSummary
	var err error
	// Votes wait for the reply, so it does not queue behind the copies.
	h.Environment.Offload(host.WorkDisk, func() { spaces, err = h.Store.ListSpaces(m.First, m.Last) }, func() {
		*openCount--
		reply := &wire.RoundScanReply{CopyHeader: wire.CopyHeader{ID: m.ID}, First: m.First}
		if len(spaces) > maxRoundPageLength {
			spaces = spaces[len(spaces)-maxRoundPageLength:]
			reply.First = spaces[0].Space
		}
		epochs := make([]*registry.Epoch, len(spaces))
		for index, summary := range spaces {
			// A pruned epoch may have lost its members.
			if epoch := h.Registry.FindEpochByID(summary.Space); epoch != nil && !epoch.IsPruned(summary.HighestRound) {
				epochs[index] = epoch
			}
		}
		s.serveCopy(host.WorkDisk, from, openCount, 1, reply, &reply.CopyHeader, func(job *pacing.Pacer) error {
			for index := 0; index < len(spaces) && err == nil; index++ {
				err = s.listAuthenticRounds(reply, spaces[index].Space, epochs[index], job)
			}
			return err
		})
	})
}

// listAuthenticRounds adds the bounds of space to reply. It runs off the event loop. Without an epoch, every value counts as a record.
func (s *copyServer) listAuthenticRounds(reply *wire.RoundScanReply, space uint32, epoch *registry.Epoch, job *pacing.Pacer) error {
	store := s.host.Store
	visitRounds := func(visit func(uint64, bool) bool) error { return store.VisitRoundsDescending(space, visit) }
	bounds, err := findRoundBounds(visitRounds, func(round uint64) (bool, error) {
		job.PauseIfDue()
		value, err := store.GetCopy(storage.Key{Space: space, Round: round})
		return epoch == nil || !s.records.auditor.IsForgery(epoch, round, value), err
	})
	if bounds.hasRounds {
		reply.Highest = append(reply.Highest, storage.Key{Space: space, Round: bounds.highest})
	}
	for _, round := range bounds.outliers {
		reply.Outliers = append(reply.Outliers, storage.Key{Space: space, Round: round})
	}
	return err
}

func (g *KeyGate) handleRoundScanReply(slot int, m *wire.RoundScanReply) {
	e := g.earlyKeys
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
	if m.First > s.request.First {
		s.width = maxRoundPageLength / 2
	}
	s.listedCount, s.request = host.FirstMetadataSpace-m.First, nil
}
