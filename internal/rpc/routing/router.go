package routing

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
)

const (
	// MaxEndpoints bounds Call.Endpoints.
	MaxEndpoints = 32
	// A router uses one verifier per group, and a second only once the first has
	// this many open requests. That keeps connections few and frames coalesced.
	spillThreshold = 32
	// avoidanceInterval is how long a failed verifier is the last choice.
	avoidanceInterval = time.Second
	// The delay before a retry doubles each time, up to maxRetryDelay.
	retryDelay      = 100 * time.Millisecond
	maxRetryDelay   = time.Second
	maxBackoffSteps = 4
)

// ErrRejected is wrapped by the error of a call that no verifier will serve.
var ErrRejected = errors.New("request rejected")

// lastRotation gives the routers of a process different first choices.
var (
	firstRotation = rand.IntN(1 << 16)
	lastRotation  atomic.Uint32
)

// Route lists the verifiers that can serve a call.
type Route struct {
	// Endpoints are equivalent verifiers, at least one.
	Endpoints []string
	// Relays would forward the call to one of them. A relay with an open connection
	// is faster than an endpoint without one.
	Relays []string
}

// Call is one certificate on its way to a verdict.
type Call struct {
	Certificate *certificate.Certificate
	// Client is the identity for which a verifier forwards.
	Client string
	Route
	Deadline time.Time
	Policy   Policy
	// Done is called once, without a lock, and must not block. At the deadline it
	// gets the last hold, or an error if no verifier answered.
	Done func(*certificate.Result, error)

	tried        bitset.Set // indexes into Endpoints
	attemptCount int        // since the last retry
	openCount    int
	retryCount   int
	nextHedge    time.Time
	isScheduled  bool
	hasTimer     bool
	isFinished   bool
	result       *certificate.Result
	err          error
}

// Policy says how many attempts a call may make.
type Policy uint8

const (
	// PolicySingle makes one attempt.
	PolicySingle Policy = iota
	// PolicyFailover tries each endpoint at most once, hedging included.
	PolicyFailover
	// PolicyRetry repeats PolicyFailover until an acceptance or a refusal.
	PolicyRetry
)

// Config holds a router's inputs.
type Config struct {
	TLS *tls.Config
	// MaxConnections is the number of connections above which idle ones close.
	MaxConnections int
	// Locate, if set, replaces a call's route before each retry.
	Locate func(certificate.Key) Route
	// GetSite, if set, returns the site of an endpoint, or "" if it is unknown.
	GetSite func(endpoint string) string
}

// Router holds the connections of one identity. It is safe for concurrent use.
type Router struct {
	config   Config
	ctx      context.Context
	cancel   context.CancelFunc
	rotation int

	mutex        sync.Mutex
	connections  map[string]*connection
	avoidedUntil map[string]time.Time
	hedgeTimer   hedgeTimer
	dialBudget   dialBudget
	sites        sites
	request      Request
	coder        codec.Coder
	// finished has the calls whose Done runs at the next unlock.
	finished []*Call
}

// NewRouter returns a router without connections.
func NewRouter(config Config) *Router {
	ctx, cancel := context.WithCancel(context.Background())
	return &Router{
		config: config, ctx: ctx, cancel: cancel,
		rotation:     firstRotation + int(lastRotation.Add(1)%(1<<16)),
		connections:  make(map[string]*connection),
		sites:        sites{byName: make(map[string]*site)},
		avoidedUntil: make(map[string]time.Time),
	}
}

// Close closes the connections and fails the open calls.
func (r *Router) Close() { r.cancel() }

// unlock releases the mutex and completes the calls that finished under it.
func (r *Router) unlock() {
	finished := r.finished
	r.finished = nil
	r.mutex.Unlock()
	for _, call := range finished {
		call.Done(call.result, call.err)
	}
}

// Start begins call and returns without blocking.
func (r *Router) Start(call *Call) {
	r.mutex.Lock()
	defer r.unlock()
	r.advance(call, time.Now())
}

// Cancel ends call as its deadline would, with cause as the error.
func (r *Router) Cancel(call *Call, cause error) {
	r.mutex.Lock()
	defer r.unlock()
	r.finish(call, cause)
}

// Connect opens the connection that a call to endpoints would use, and calls
// done once the verifier has answered on it.
func (r *Router) Connect(endpoints []string, deadline time.Time, done func(error)) {
	// A verifier rejects an empty certificate without doing any work.
	r.Start(&Call{Certificate: new(certificate.Certificate), Route: Route{Endpoints: endpoints}, Deadline: deadline,
		Done: func(_ *certificate.Result, err error) {
			if errors.Is(err, ErrRejected) {
				err = nil
			}
			done(err)
		}})
}

// finish ends call with its last result or, without one, with cause and its last error.
func (r *Router) finish(call *Call, cause error) {
	if call.isFinished {
		return
	}
	switch {
	case call.result != nil:
		call.err = nil
	case call.err == nil:
		call.err = cause
	case cause != nil:
		call.err = fmt.Errorf("%w; last attempt: %w", cause, call.err)
	}
	call.isFinished = true
	r.finished = append(r.finished, call)
}

// advance makes call's next attempt, or decides what follows its last one.
func (r *Router) advance(call *Call, now time.Time) {
	switch {
	case call.isFinished || call.isScheduled:
	case r.ctx.Err() != nil:
		r.finish(call, net.ErrClosed)
	case !now.Before(call.Deadline):
		r.finish(call, context.DeadlineExceeded)
	case r.sendAttempt(call, now):
	case call.Policy == PolicyRetry:
		r.scheduleRetry(call, retryDelay, now)
	case call.openCount == 0:
		r.finish(call, nil)
	}
}

// computeBackoff returns a jittered delay for the retry after retryCount others.
func computeBackoff(firstDelay time.Duration, retryCount int) time.Duration {
	delay := min(firstDelay<<min(retryCount, maxBackoffSteps), maxRetryDelay)
	return delay/2 + rand.N(delay+1)
}

func (r *Router) scheduleRetry(call *Call, delay time.Duration, now time.Time) {
	if call.isScheduled {
		return
	}
	call.isScheduled = true
	delay = computeBackoff(delay, call.retryCount)
	call.retryCount++
	time.AfterFunc(min(delay, call.Deadline.Sub(now)), func() {
		r.mutex.Lock()
		defer r.unlock()
		if call.isScheduled, call.tried, call.attemptCount = false, 0, 0; r.config.Locate != nil && !call.isFinished {
			call.Route = r.config.Locate(call.Certificate.Key)
		}
		r.advance(call, time.Now())
	})
}

// handleResult processes the answer to one of call's attempts.
func (r *Router) handleResult(call *Call, result *certificate.Result, now time.Time) {
	for index := range min(len(result.Signers), len(call.Certificate.Signatures)) {
		result.Signers[index].PublicKey = call.Certificate.Signatures[index].PublicKey
	}
	call.result = result
	switch {
	case result.Verdict != certificate.VerdictHold:
		r.finish(call, nil)
	case result.Reason == certificate.ReasonNoMajority:
		r.advance(call, now) // another verifier may reach a majority
	case call.Policy == PolicyRetry:
		r.scheduleRetry(call, result.RetryAfter, now)
	default:
		r.finish(call, nil)
	}
}
