package registrylog

import (
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// syncLatency measures the time from the start of a majority read to its last necessary reply. It also
// follows rounds that have timed out, because on a slow network every round does at first.
type syncLatency struct {
	latest time.Duration
	// rounds lack a majority of replies. The oldest is first.
	rounds []measuredRound
}

type measuredRound struct {
	id      wire.RequestID
	since   time.Time
	replied quorum.Slots
}

func (s *syncLatency) addRound(id wire.RequestID, now time.Time) {
	s.rounds = append(s.rounds[max(len(s.rounds)+1-maxMeasuredRounds, 0):], measuredRound{id: id, since: now})
}

func (s *syncLatency) addReply(id wire.RequestID, slot, majority int, now time.Time) {
	index := slices.IndexFunc(s.rounds, func(round measuredRound) bool { return round.id == id })
	if index < 0 {
		return
	}
	round := &s.rounds[index]
	if round.replied |= bitset.Only(slot); round.replied.Count() >= majority {
		s.latest, s.rounds = now.Sub(round.since), s.rounds[index+1:]
	}
}

// getTimeout allows for the rest of a running round, the caller's own round, and a pull of entries.
func (s *syncLatency) getTimeout() time.Duration {
	return min(max(4*s.latest, syncTimeout), maxSyncTimeout)
}
