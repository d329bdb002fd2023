package admission

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// SprayFilter limits the requests for a key that is sprayed with certificates below the threshold. Until the
// end of the current sprayPeriod, each identity gets one more attempt, so no spray keeps another identity from the key.
// An owner detects the spray, and a collector learns of it from the holds. The zero value is ready for use.
type SprayFilter[K comparable] struct {
	// period is aligned on the clock, so that the owners of a key usually serve the same requests.
	period        time.Time
	refusalCounts map[K]int
	turns         map[keyAndClient[K]]sprayTurn
}

// sprayTurn counts the requests of one attempt, which asks an owner again after a decline or a disagreement.
type sprayTurn struct {
	attemptID    uint64
	requestCount int
}

type keyAndClient[K comparable] struct {
	key    K
	client string
}

// IsSprayed reports whether a request for key needs TakeTurn.
func (f *SprayFilter[K]) IsSprayed(now time.Time, key K) bool {
	if f.refusalCounts != nil && !now.Truncate(sprayPeriod).Equal(f.period) {
		*f = SprayFilter[K]{}
	}
	return f.refusalCounts[key] >= sprayRefusalCount
}

// TakeTurn reports whether attemptID is the first attempt of client since key is sprayed.
func (f *SprayFilter[K]) TakeTurn(key K, client string, attemptID uint64) (isFirst bool) {
	turn := f.turns[keyAndClient[K]{key, client}]
	if turn.requestCount > 0 && turn.attemptID != attemptID || turn.requestCount >= clientwire.MaxRequestsPerAttempt {
		return false
	}
	f.turns[keyAndClient[K]{key, client}] = sprayTurn{attemptID, turn.requestCount + 1}
	return true
}

// RecordHold notes that an owner has answered client with HoldSpray. It retains key.
func (f *SprayFilter[K]) RecordHold(now time.Time, key K, client string) {
	f.addRefusals(now, key, sprayRefusalCount)
	f.turns[keyAndClient[K]{key, client}] = sprayTurn{requestCount: clientwire.MaxRequestsPerAttempt}
}

func (f *SprayFilter[K]) addRefusals(now time.Time, key K, count int) {
	if f.IsSprayed(now, key) {
		return
	}
	if f.refusalCounts == nil {
		*f = SprayFilter[K]{period: now.Truncate(sprayPeriod), refusalCounts: make(map[K]int), turns: make(map[keyAndClient[K]]sprayTurn)}
	}
	f.refusalCounts[key] += count
}
