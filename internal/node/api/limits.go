package api

import (
	"context"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// The memory of an open request without its headers and messages: goroutines,
// buffers and the state of net/http. A call has 16 KiB of heap and stack.
const (
	callMemoryBytes   = residentPerLiveByte * 16 << 10
	streamMemoryBytes = 96 << 10
	// residentPerLiveByte includes the garbage that the collector lets accumulate for each live byte.
	residentPerLiveByte = 2
)

// Callers applies Policy to HTTP requests. It never removes an entry: there is one
// per identity that the CA issued.
type Callers struct {
	Policy *admission.Policy
	byName sync.Map
}

// GetCaller returns the same Caller for every call with one name.
func (c *Callers) GetCaller(name string) *Caller {
	caller, isKnown := c.byName.Load(name)
	if !isKnown {
		added := NewCaller(c.Policy.GetAccount(name))
		added.sharesCPU = true
		caller, _ = c.byName.LoadOrStore(name, added)
	}
	return caller.(*Caller)
}

// Caller is one identity's use of the HTTP API. It is safe for concurrent use.
type Caller struct {
	*admission.Account
	// sharesCPU is set at a verifier. At a gateway, no caller makes another's CPU time count.
	sharesCPU bool
	// permits has the requests that wait for the identity's own earlier ones to end.
	permits waitQueue
	// permitCount and window are guarded by the mutex of permits.
	permitCount int
	window      admission.Window
}

// NewCaller returns a caller whose CPU time is free.
func NewCaller(account *admission.Account) *Caller {
	return &Caller{Account: account, window: admission.NewWindow(maxPermitCount)}
}

type callerKey struct{}

// GetCaller returns the caller of a request that passed through Caller.Serve.
func GetCaller(ctx context.Context) *Caller { return ctx.Value(callerKey{}).(*Caller) }

// Serve passes a request to next within the caller's shares. It buffers the body of a call, up to
// maxBodyBytes, and parses it only after every wait, so that an excess request costs little CPU.
func (c *Caller) Serve(next http.Handler, w http.ResponseWriter, r *http.Request, maxBodyBytes int) {
	receivedAt, isStream := time.Now(), isStreamProcedure(r.URL.Path)
	delay := c.Charge(receivedAt, admission.CostCall)
	resource, memoryBytes := admission.Calls, callMemoryBytes
	if isStream {
		resource, memoryBytes = admission.Streams, streamMemoryBytes
	}
	if !c.acquireOrReject(w, r, resource, 1) {
		return
	}
	headerBytes, headerMemoryBytes := measureHeaders(r)
	memoryBytes += headerMemoryBytes + getChunkMemory(r)
	if !c.Acquire(admission.Memory, memoryBytes) {
		c.Release(resource, 1) // A stream without Memory must not keep its discount on the memory budget.
		c.reject(w, r, admission.Memory)
		return
	}
	defer c.Release(admission.Memory, memoryBytes)
	defer c.Release(resource, 1)
	defer flushResponse(w, r)
	if !checkHeaders(w, headerBytes) {
		return
	}

	ctx := context.WithValue(r.Context(), callerKey{}, c)
	if isStream {
		defer beginRequest(ctx)()
		sleep(ctx.Done(), delay)
		r = r.WithContext(ctx)
		if r.ProtoMajor == 2 { // Connect rejects a bidirectional stream over HTTP/1.1
			w, r = prepareStream(w, r)
		} else {
			w = deadlineExtendingWriter{w}
		}
		next.ServeHTTP(w, r)
		return
	}

	body := c.readBody(r.Body, maxBodyBytes)
	defer body.release()
	discardUnreadBody(r)
	defer beginRequest(ctx)()
	sleep(ctx.Done(), time.Until(receivedAt.Add(delay)))
	switch {
	case body.isDenied:
		c.reject(w, r, admission.Memory)
		return
	case r.URL.Path == qcmeshv1connect.VerifierServiceVerifyProcedure:
		permit := c.acquirePermit(ctx, delay)
		defer permit.Release()
		ctx = context.WithValue(ctx, permitKey{}, permit)
	default:
		release, isAcquired := c.acquireRead(ctx, r.URL.Path)
		if !isAcquired {
			c.reject(w, r, admission.Reads)
			return
		}
		defer release()
	}
	r = r.WithContext(ctx)
	r.Body = body
	next.ServeHTTP(w, r)
}

func (c *Caller) acquireOrReject(w http.ResponseWriter, r *http.Request, resource admission.Resource, amount int) (isAcquired bool) {
	isAcquired = c.Acquire(resource, amount)
	if !isAcquired {
		c.reject(w, r, resource)
	}
	return isAcquired
}

// reject answers a request that exceeds the caller's share of resource. An error
// that is never read occupies a goroutine too, so beyond a bound the request is reset.
func (c *Caller) reject(w http.ResponseWriter, r *http.Request, resource admission.Resource) {
	c.ChargeAlways(time.Now(), admission.CostShed)
	discardUnreadBody(r)
	_, headerMemoryBytes := measureHeaders(r)
	units := 1 + (headerMemoryBytes+callMemoryBytes/2)/callMemoryBytes // a unit is the memory of a call
	if !c.Acquire(admission.Rejections, units) {
		panic(http.ErrAbortHandler)
	}
	defer c.Release(admission.Rejections, units)
	WriteError(w, r, connect.CodeUnavailable, c.DescribeDenial(resource))
	flushResponse(w, r)
}

// flushResponse keeps a request open until its client has flow-control credit for the response.
// net/http would wait for that after the handler has returned, where no share counts it.
// Over HTTP/1.1 the connection counts instead.
func flushResponse(w http.ResponseWriter, r *http.Request) {
	if r.ProtoMajor == 2 {
		discardUnreadBody(r)
		_ = http.NewResponseController(w).Flush() // fails only if the client has gone
	}
}

// Pace charges cost to the caller, and waits for as long as the policy asks or until ctx ends.
func (c *Caller) Pace(ctx context.Context, cost time.Duration) {
	sleep(ctx.Done(), c.Charge(time.Now(), cost))
}

func sleep(canceled <-chan struct{}, duration time.Duration) {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-canceled:
		}
	}
}
