package admission

import (
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A token is a nanosecond of estimated CPU time. An identity gets half of each thread.
	cpuRatePerThread = rate.Limit(time.Second / 2)
	// cpuBurst is the work that an identity can put ahead of another's request.
	cpuBurst = 10 * time.Millisecond

	// Refused certificates may create 200 records a second, in bursts of 1,000.
	writeRate  = 200
	writeBurst = 1000
)

const (
	// backgroundAccountName names the account of all background work. No identity's name has parentheses.
	backgroundAccountName = "(background)"
	// maxBackgroundSlice bounds the charge for one slice of background work. A longer slice has
	// mostly waited for the disk or for a CPU.
	maxBackgroundSlice = 10 * time.Millisecond
	// minBackgroundPause lets the requests that arrived during a slice run before the next.
	minBackgroundPause = 200 * time.Microsecond
)

// Estimates of CPU time, rounded up. Signature checks have none, because the coordinator
// already divides them among the identities in round robin.
const (
	// CostCall is an HTTP request and its response, without their bytes.
	CostCall = 300 * time.Microsecond
	// CostStreamMessage is a request and a response on a stream, without their bytes.
	CostStreamMessage = 30 * time.Microsecond
	// CostParsedByte is a byte of HTTP, JSON or protobuf in its most expensive form.
	CostParsedByte = 250 * time.Nanosecond
	// CostCopiedByte is a byte of a frame or of a response.
	CostCopiedByte = 10 * time.Nanosecond
	// CostReply is a framed request that needs no signature check and no disk.
	CostReply = 5 * time.Microsecond
	// CostDiskRead is the read of one old record.
	CostDiskRead = 250 * time.Microsecond
	// CostShed is a rejection, or a hold for exceeding a share. It is far above the real
	// cost, so that a client that retries at once spends its time waiting.
	CostShed = 100 * time.Microsecond
)

// tokenBucket is a limiter whose time never decreases. Callers read the clock before they get the
// mutex, and a rate.Limiter that gets an earlier time credits the same interval again.
type tokenBucket struct {
	mutex    sync.Mutex
	limiter  *rate.Limiter
	latestAt time.Time
}

func (b *tokenBucket) reserve(now time.Time, cost time.Duration) (delay time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if now.After(b.latestAt) {
		b.latestAt = now
	}
	for ; cost > 0; cost -= cpuBurst { // a limiter rejects a reservation above its burst
		delay = b.limiter.ReserveN(b.latestAt, int(min(cost, cpuBurst))).DelayFrom(b.latestAt)
	}
	return delay
}

// Charge records work that the identity asked for, and returns how long the work must
// wait. It is free while no other identity is active, so that a lone client can use the
// whole verifier.
func (a *Account) Charge(now time.Time, cost time.Duration) (delay time.Duration) {
	if a.IsContended(now) {
		return a.ChargeAlways(now, cost)
	}
	return max(a.GetResumeTime().Sub(now), 0)
}

// ChargeAlways is Charge for work that is never free. Even a lone client's excess
// requests would otherwise displace its admitted ones.
func (a *Account) ChargeAlways(now time.Time, cost time.Duration) (delay time.Duration) {
	delay = a.cpu.reserve(now, cost)
	if delay > 0 && a.Name != backgroundAccountName {
		offset := a.policy.getOffset(now)
		resumeAt := offset + int64(delay)
		added := resumeAt - max(a.resumeAt.Swap(resumeAt), offset)
		a.policy.pausedNanoseconds.Add(max(added, 0))
	}
	return delay
}

// ChargeBackground records a slice of work that no request waits for, such as a scan or an
// index merge, and returns the pause before the next. All such work shares one account,
// which gets a quarter of the threads while any identity is active.
func (p *Policy) ChargeBackground(now time.Time, workTime time.Duration) (pause time.Duration) {
	account := p.GetAccount(backgroundAccountName)
	if !account.IsContended(now) {
		return 0
	}
	return max(account.ChargeAlways(now, 2*min(workTime, maxBackgroundSlice)), minBackgroundPause)
}

// GetResumeTime returns the time before which the identity's connections must not be read.
func (a *Account) GetResumeTime() time.Time {
	if offset := a.resumeAt.Load(); offset != 0 {
		return a.policy.origin.Load().Add(time.Duration(offset))
	}
	return time.Time{}
}

// GetPausedTime returns for how long identities were not read, summed over them.
func (p *Policy) GetPausedTime() time.Duration { return time.Duration(p.pausedNanoseconds.Load()) }

// GetCPULimit returns the estimated CPU seconds that an identity may use per second.
func (p *Policy) GetCPULimit() float64 { return float64(p.cpuRate) / float64(time.Second) }

// NewWriteLimiter returns the quota of one party for records that no acceptance needs.
func NewWriteLimiter() *rate.Limiter { return rate.NewLimiter(writeRate, writeBurst) }

// ConsumeSealedWrite takes one record in a sealed epoch from the identity's quota.
func (a *Account) ConsumeSealedWrite(now time.Time) (isAllowed bool) {
	return a.sealedWrites.AllowN(now, 1)
}
