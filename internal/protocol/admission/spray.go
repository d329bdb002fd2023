package admission

import (
	"maps"
	"time"

	"golang.org/x/time/rate"

	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// SprayFilter limits the attempts for a key that is sprayed with certificates below the threshold. Each identity gets one
// per sprayPeriod, so a few cannot keep another from the key. An owner detects a spray by its refusals, and a collector
// learns of it from the owners' holds. It ends after a sprayPeriod without a hold. The zero value is ready for use.
type SprayFilter[K comparable] struct {
	// refusalCounts are those since sweptAt.
	refusalCounts map[K]int
	sweptAt       time.Time
	sprays        map[K]*spray
}

// Attempt identifies the requests that one call sends together.
type Attempt struct {
	Client string
	ID     uint64
	// IsRetry is that of clientwire.VoteRequest.
	IsRetry bool
}

// spray limits retries apart from first attempts. So a call that waits for its verdict gets one, also if its own identity sprays the key.
type spray struct {
	endAt                  time.Time
	firstAttempts, retries sprayLimit
}

type sprayLimit struct {
	// limiter bounds the turns of all identities together.
	limiter *rate.Limiter
	turns   map[string]sprayTurn
}

func newSprayLimit(turnRate rate.Limit) sprayLimit {
	return sprayLimit{rate.NewLimiter(turnRate, turnBurst), make(map[string]sprayTurn)}
}

func (s *spray) getLimit(attempt Attempt) *sprayLimit {
	if attempt.IsRetry {
		return &s.retries
	}
	return &s.firstAttempts
}

// sprayTurn counts the requests of one attempt, which asks an owner again after a decline or a disagreement.
type sprayTurn struct {
	endAt        time.Time
	attemptID    uint64
	requestCount int
}

// IsSprayed reports whether a request for key needs TakeTurn.
func (f *SprayFilter[K]) IsSprayed(now time.Time, key K) bool {
	if now.Sub(f.sweptAt) >= sprayPeriod {
		f.refusalCounts, f.sweptAt = nil, now
		maps.DeleteFunc(f.sprays, func(_ K, s *spray) bool { return !now.Before(s.endAt) })
	}
	s := f.sprays[key]
	return s != nil && now.Before(s.endAt)
}

// TakeTurn reports whether a request of attempt for a sprayed key is served.
func (f *SprayFilter[K]) TakeTurn(now time.Time, key K, attempt Attempt) (isServed bool) {
	s := f.sprays[key]
	limit := s.getLimit(attempt)
	turn := limit.turns[attempt.Client]
	if !now.Before(turn.endAt) && limit.limiter.AllowN(now, 1) {
		turn = sprayTurn{endAt: now.Add(sprayPeriod), attemptID: attempt.ID}
	} else if !now.Before(turn.endAt) || turn.attemptID != attempt.ID || turn.requestCount >= clientwire.MaxRequestsPerAttempt {
		s.endAt = now.Add(sprayPeriod)
		return false
	}
	turn.requestCount++
	limit.turns[attempt.Client] = turn
	return true
}

// RecordHold notes that an owner has answered attempt with HoldSpray. It retains key.
func (f *SprayFilter[K]) RecordHold(now time.Time, key K, attempt Attempt) {
	limit := f.extendSpray(now, key, collectorTurnRate).getLimit(attempt)
	limit.turns[attempt.Client] = sprayTurn{endAt: now.Add(sprayPeriod), requestCount: clientwire.MaxRequestsPerAttempt}
}

func (f *SprayFilter[K]) recordRefusal(now time.Time, key K) {
	if f.IsSprayed(now, key) {
		return
	}
	if f.refusalCounts == nil {
		f.refusalCounts = make(map[K]int)
	}
	if f.refusalCounts[key]++; f.refusalCounts[key] >= sprayRefusalCount {
		delete(f.refusalCounts, key)
		f.extendSpray(now, key, ownerTurnRate)
	}
}

func (f *SprayFilter[K]) extendSpray(now time.Time, key K, turnRate rate.Limit) *spray {
	if f.sprays == nil {
		f.sprays = make(map[K]*spray)
	}
	if !f.IsSprayed(now, key) {
		f.sprays[key] = &spray{firstAttempts: newSprayLimit(turnRate), retries: newSprayLimit(turnRate)}
	}
	f.sprays[key].endAt = now.Add(sprayPeriod)
	return f.sprays[key]
}
