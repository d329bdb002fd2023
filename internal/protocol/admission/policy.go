// Package admission is the overload control of verifiers and their clients. Each identity has one
// Account at a verifier, whichever protocols and connections it uses, and these mechanisms apply to it:
//
//   - What a request occupies (memory, a connection, a position in a queue) is a
//     Resource. An identity may hold no more of one than remains free (share.go),
//     and some requests wait for it (wait.go).
//   - What a request consumes (CPU time, disk writes) passes a token bucket. An identity
//     in debt is not read, so its excess waits in its own sockets, unparsed (rate.go).
//   - Certificates wait for their signature checks in a Queue (queue.go), which serves light
//     identities first (light.go), and limits sprayed keys (spray.go) and forgeries (forgery.go).
//   - Each answer reports its queue time, to which the sender adapts its Window (window.go, feedback.go).
//   - Among thousands of identities, a heavy one instead waits for a credit (pacer.go), which an Issuer grants (credit.go).
//
// The package has no goroutine, clock or I/O, so the simulator runs it too. Only Policy and Account are
// safe for concurrent use. journal/decisions/isolation.md and overload-control.md have the measurements.
package admission

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// contentionPeriod is how long an identity counts as active after a request.
const contentionPeriod = 10 * time.Second

// Config describes a verifier's process. Zero values select one thread and
// a default number of connections.
type Config struct {
	ThreadCount int
	// ConnectionCount is how many connections clients may have.
	ConnectionCount int
	// IsAdministrator, if set, selects the identities that have their own pools, with
	// AdministratorConnectionCount connections. Only their certificates count as a client's do.
	IsAdministrator              func(name string) bool
	AdministratorConnectionCount int
}

// Policy holds the accounts of one verifier.
type Policy struct {
	cpuRate                   rate.Limit
	pools, administratorPools poolSet
	isAdministrator           func(name string) bool
	// accounts never loses an entry: there is one per identity that the CA issued.
	accounts sync.Map
	// pausedNanoseconds sums the pauses of all identities.
	pausedNanoseconds atomic.Int64

	// origin precedes the first time that the policy got.
	origin atomic.Pointer[time.Time]
	// latest sent the latest request at latestAt, and another identity sent one at
	// previousAt. Both times are results of getOffset.
	latest               atomic.Pointer[Account]
	latestAt, previousAt atomic.Int64
}

// NewPolicy returns a policy without accounts.
func NewPolicy(config Config) *Policy {
	p := &Policy{cpuRate: cpuRatePerThread * rate.Limit(max(config.ThreadCount, 1)), isAdministrator: config.IsAdministrator}
	p.pools.setCapacities(config.ConnectionCount)
	p.administratorPools.setCapacities(config.AdministratorConnectionCount)
	return p
}

// getOffset returns the nanoseconds since origin. Unlike Unix time, they follow the monotonic
// clock, so a step of the wall clock extends no pause.
func (p *Policy) getOffset(now time.Time) int64 {
	if p.origin.Load() == nil {
		p.origin.CompareAndSwap(nil, new(now.Add(-time.Hour))) // so that offset 0 is long past
	}
	return int64(now.Sub(*p.origin.Load()))
}

// Account is one identity's use of a verifier.
type Account struct {
	Name            string
	policy          *Policy
	isAdministrator bool
	held            [resourceCount]atomic.Int64
	cpu             tokenBucket
	// resumeAt is when the debt at cpu ends, as a result of getOffset.
	resumeAt atomic.Int64
	// sealedWrites bounds the records that this identity creates in sealed epochs.
	sealedWrites *rate.Limiter
}

// GetAccount returns the same account for every call with one name.
func (p *Policy) GetAccount(name string) *Account {
	account, isKnown := p.accounts.Load(name)
	if !isKnown {
		account, _ = p.accounts.LoadOrStore(name, p.NewAccount(name))
	}
	return account.(*Account)
}

// NewAccount returns an account that the policy does not retain, for a party that ends.
func (p *Policy) NewAccount(name string) *Account {
	return &Account{
		Name: name, policy: p, isAdministrator: p.isAdministrator != nil && p.isAdministrator(name),
		cpu: tokenBucket{limiter: rate.NewLimiter(p.cpuRate, int(cpuBurst))}, sealedWrites: NewWriteLimiter(),
	}
}

// RecordActivity notes that the identity waits for an answer about a key, which makes
// the verifier contended for all others.
func (a *Account) RecordActivity(now time.Time) {
	p := a.policy
	if p.latest.Load() != a {
		p.previousAt.Store(p.latestAt.Load())
		p.latest.Store(a)
	}
	p.latestAt.Store(p.getOffset(now))
}

// IsContended reports whether another identity was active within contentionPeriod.
func (a *Account) IsContended(now time.Time) bool {
	otherAt := &a.policy.latestAt
	if a.policy.latest.Load() == a {
		otherAt = &a.policy.previousAt
	}
	return a.policy.getOffset(now)-otherAt.Load() < int64(contentionPeriod)
}
