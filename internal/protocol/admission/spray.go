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

type spray struct {
	endAt time.Time
	// limiter bounds the turns of all identities together.
	limiter *rate.Limiter
	turns   map[string]sprayTurn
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

// TakeTurn reports whether a request of client for a sprayed key is served.
func (f *SprayFilter[K]) TakeTurn(now time.Time, key K, client string, attemptID uint64) (isServed bool) {
	s := f.sprays[key]
	turn := s.turns[client]
	if !now.Before(turn.endAt) && s.limiter.AllowN(now, 1) {
		turn = sprayTurn{endAt: now.Add(sprayPeriod), attemptID: attemptID}
	} else if !now.Before(turn.endAt) || turn.attemptID != attemptID || turn.requestCount >= clientwire.MaxRequestsPerAttempt {
		s.endAt = now.Add(sprayPeriod)
		return false
	}
	turn.requestCount++
	s.turns[client] = turn
	return true
}

// RecordHold notes that an owner has answered client with HoldSpray. It retains key.
func (f *SprayFilter[K]) RecordHold(now time.Time, key K, client string) {
	f.extendSpray(now, key, collectorTurnRate).turns[client] = sprayTurn{endAt: now.Add(sprayPeriod), requestCount: clientwire.MaxRequestsPerAttempt}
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
		f.sprays[key] = &spray{limiter: rate.NewLimiter(turnRate, turnBurst), turns: make(map[string]sprayTurn)}
	}
	f.sprays[key].endAt = now.Add(sprayPeriod)
	return f.sprays[key]
}
