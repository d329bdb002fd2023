package loadgen

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
)

const (
	// ratePerPacer is the request rate that one goroutine sends with time to spare. A
	// lightly loaded client makes its five writes on the caller's goroutine.
	ratePerPacer  = 3000
	warmUpTimeout = time.Second
)

// Call is a request in flight. It is reused once Done has been called.
type Call struct {
	Certificate certificate.Certificate
	Deadline    time.Time
	// Operation is the call's element of the history.
	Operation *history.Operation
	// Done records the outcome. It does not block, and does not keep the result.
	Done func(*certificate.Result, error)

	request    *request
	signatures [memberCount]certificate.Signature
}

// SubmitFunc starts a call without blocking, and arranges for exactly one call
// of its Done, by about its deadline.
type SubmitFunc func(*Call)

// SendWarmUp sends the untimed requests, and waits for their answers.
func (w *Workload) SendWarmUp(ctx context.Context, submit SubmitFunc) error {
	return (&dispatcher{workload: w, submit: submit, requests: w.warmUp, timeout: warmUpTimeout}).sendAll(ctx, time.Now())
}

// SendTimed sends the timed requests from start on, and waits for their answers.
// After an error, calls may still be writing to the history.
func (w *Workload) SendTimed(ctx context.Context, start time.Time, submit SubmitFunc) error {
	now := time.Now()
	start = now.Add(start.Sub(now)) // on the monotonic clock
	w.History.TimedStart = start.Sub(w.History.Origin)
	timed := dispatcher{workload: w, submit: submit, requests: w.timed, followUps: w.followUps, sprayCount: w.sprayCount, timeout: w.config.Timeout}
	return timed.sendAll(ctx, start)
}

// dispatcher sends one schedule, and appends its operations to the history.
type dispatcher struct {
	workload            *Workload
	submit              SubmitFunc
	requests, followUps []request
	// The last sprayCount requests have pacers of their own, so that a spray that
	// falls behind its schedule does not delay the other requests.
	sprayCount int
	timeout    time.Duration

	operations []history.Operation // those of requests, then those of followUps
	idleCalls  sync.Pool
	openCount  atomic.Int64
	finished   chan struct{}
}

func (d *dispatcher) sendAll(ctx context.Context, start time.Time) error {
	if len(d.requests) == 0 {
		return nil
	}
	recorded := d.workload.History
	first, count := len(recorded.Operations), len(d.requests)+len(d.followUps)
	recorded.Operations = slices.Grow(recorded.Operations, count)[:first+count]
	d.operations, d.finished = recorded.Operations[first:], make(chan struct{})
	d.openCount.Store(int64(count))
	d.idleCalls.New = func() any {
		call := new(Call)
		call.Certificate.Signatures = call.signatures[:0]
		call.Done = func(result *certificate.Result, err error) { d.finishCall(call, result, err) }
		return call
	}

	var pacers errgroup.Group
	sprayIndex := len(d.requests) - d.sprayCount
	d.startPacers(ctx, &pacers, start, d.requests[:sprayIndex], d.operations)
	d.startPacers(ctx, &pacers, start, d.requests[sprayIndex:], d.operations[sprayIndex:])
	if err := pacers.Wait(); err != nil {
		return err
	}
	select {
	case <-d.finished:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (d *dispatcher) startPacers(ctx context.Context, pacers *errgroup.Group, start time.Time, requests []request, operations []history.Operation) {
	if len(requests) == 0 {
		return
	}
	rate := float64(len(requests)) / max(requests[len(requests)-1].offset-requests[0].offset, time.Second).Seconds()
	pacerCount := min(1+int(rate/ratePerPacer), runtime.GOMAXPROCS(0))
	startOffset := start.Sub(d.workload.History.Origin)
	for pacer := range pacerCount {
		pacers.Go(func() error {
			getOffset := func(step int) time.Duration { return requests[step*pacerCount+pacer].offset }
			return Pace(ctx, start, (len(requests)+pacerCount-1-pacer)/pacerCount, getOffset, func(step int) {
				index := step*pacerCount + pacer
				d.startCall(&requests[index], &operations[index], startOffset+requests[index].offset)
			})
		})
	}
}

func (d *dispatcher) startCall(r *request, operation *history.Operation, scheduled time.Duration) {
	call, subject, origin := d.idleCalls.Get().(*Call), &d.workload.subjects[r.subject], d.workload.History.Origin
	d.workload.fillCertificate(&call.Certificate, r)
	*operation = history.Operation{
		Scheduled: scheduled, Start: time.Since(origin), Kind: r.kind, Valid: r.valid, Forged: r.forged,
		Committee: subject.committee, Round: subject.round, Digest: subject.digest + r.digestOffset,
	}
	call.request, call.Operation, call.Deadline = r, operation, origin.Add(operation.Start+d.timeout)
	d.submit(call)
}

func (d *dispatcher) finishCall(call *Call, result *certificate.Result, err error) {
	call.Operation.End = time.Since(d.workload.History.Origin)
	if err == nil {
		recordAnswer(call.Operation, &call.Certificate, result)
	}
	if index := int(call.request.followUp) - 1; index >= 0 {
		go d.startCall(&d.followUps[index], &d.operations[len(d.requests)+index], call.Operation.End)
	}
	d.idleCalls.Put(call)
	if d.openCount.Add(-1) == 0 {
		close(d.finished)
	}
}
