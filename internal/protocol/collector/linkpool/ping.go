package linkpool

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// A request and its vote are each the last segment on an idle connection, and TCP repeats a lost last segment
// only after 200 ms. After a later segment it does so within one round trip. A ping and its echo are such
// segments. A repeat of the request would do no more, because it would wait behind the lost one.
// See journal/decisions/lost-packets.md.
const (
	// LateVoteMargin is the time beyond a link's round trip after which a vote is late.
	LateVoteMargin = 10 * time.Millisecond
	// MaxPings is the number of pings that a link may send until its next vote that is not late.
	// So pings end when an overload or a partition begins.
	MaxPings = 3
	// minEarlyPingRoundTrip spares near owners the early ping, which would gain little, and would arrive before their vote has left.
	minEarlyPingRoundTrip = 10 * time.Millisecond
)

var pingFrame = clientwire.Append(new(codec.Coder), nil, new(clientwire.Ping))

// pingState is a link's part in the recovery from lost packets.
type pingState struct {
	// roundTrip is the shortest time from a request to its vote, or half of the handshake if that is shorter.
	roundTrip time.Duration
	// timedAt is the time of the request that ended an idle period. It is zero after the next vote.
	timedAt time.Time
	// requestedAt is the time of the last request, and sentAt that of the last request or ping.
	requestedAt, sentAt time.Time
	// usedCount is the number of pings since the last vote that was not late.
	usedCount int
}

func (s *pingState) recordRequest(now time.Time, wasIdle bool) {
	s.requestedAt, s.sentAt = now, now
	if wasIdle {
		s.timedAt = now
	}
}

func (s *pingState) getLateDelay() time.Duration { return s.roundTrip + LateVoteMargin }

// RecordVote measures the round trip of link.
func (p *Pool) RecordVote(link *Link) {
	link.machine.isCongested = p.IsReplyLate(link)
	if !link.machine.isCongested {
		p.budget.addTokens(timelyVoteTokens)
	}
	if s := &link.pings; !s.timedAt.IsZero() {
		elapsed := p.clock.Now().Sub(s.timedAt)
		if s.roundTrip, s.timedAt = min(s.roundTrip, elapsed), (time.Time{}); elapsed < s.getLateDelay() {
			s.usedCount = 0
		}
	}
}

// IsLate reports whether link, which has an open request, is still connecting or has been silent for longer than a vote takes.
func (p *Pool) IsLate(link *Link) bool {
	return !link.isConnected || p.clock.IsDue(link.activeAt.Add(link.pings.getLateDelay()))
}

// IsReplyLate reports whether a reply that arrives now took longer than a vote takes, even if it answers the last request of link.
func (p *Pool) IsReplyLate(link *Link) bool {
	return p.clock.IsDue(link.pings.requestedAt.Add(link.pings.getLateDelay()))
}

// GetPingTime returns when l should get its next ping, or zero for never. With isEarly the first one follows
// the request after half a round trip. The others follow once the vote is late, at doubling intervals. They
// wait for earliestLate, and there are none if that is zero.
func (l *Link) GetPingTime(isEarly bool, earliestLate time.Time) time.Time {
	s := &l.pings
	switch {
	case !l.isConnected || l.isClosed || s.usedCount >= MaxPings || l.IsHostCongested():
		return time.Time{}
	case isEarly && s.sentAt.Equal(s.requestedAt) && s.roundTrip >= minEarlyPingRoundTrip:
		// A smaller gap would count as reordering, for which TCP waits a quarter of a round trip.
		return s.requestedAt.Add(s.roundTrip / 2)
	case earliestLate.IsZero():
		return time.Time{}
	}
	if due := s.requestedAt.Add(max(s.getLateDelay(), 2*s.sentAt.Sub(s.requestedAt))); due.After(earliestLate) {
		return due
	}
	return earliestLate
}

// SendPing does not count as a request, so the echo does not hide a verifier that votes on nothing.
func (p *Pool) SendPing(link *Link) {
	link.pings.sentAt = p.clock.Now()
	link.pings.usedCount++
	p.environment.Send(link, pingFrame)
}
