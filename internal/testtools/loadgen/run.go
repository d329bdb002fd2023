package loadgen

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
)

const (
	// startMargin is how long before a fixed start time the usage counters are read.
	startMargin = time.Second
	// warmUpMargin lets a warm-up that overloads a cold mesh finish before that.
	warmUpMargin = 12 * time.Second
	// A request leaves about garbageBytesPerRequest. A ballast has room for that, up to maxBallastBytes.
	garbageBytesPerRequest, maxBallastBytes = 2 << 10, 1 << 30
)

// Run is a workload that is registered on a mesh, and its connected clients.
type Run struct {
	*Workload

	progress      io.Writer
	administrator *admin.Admin
	control       *client.Client // for every call but Verify
	clients       []*client.Client
	endpoints     []string           // by node ID, unless a group is retired
	stripes       []topology.Stripes // by committee, without the rollovers' until the timed part has ended
	// epochCount is the registry's when stripes was last extended.
	epochCount uint32

	listingsMutex sync.Mutex
}

// Close closes all connections.
func (r *Run) Close() error {
	var err error
	for _, c := range r.clients {
		err = errors.Join(err, c.Close())
	}
	return errors.Join(err, r.control.Close(), r.administrator.Close())
}

// Execute sends the warm-up and the timed part, and completes the history with
// the verifiers' resource use and evidence.
func (r *Run) Execute(ctx context.Context) error {
	start := r.config.StartAt
	defer runtime.KeepAlive(make([]byte, r.config.computeBallastBytes()))
	runtime.GC() // so that the garbage of preparation does not cause a timed collection
	if err := r.warmUpBeforeStart(ctx); err != nil {
		return err
	}
	if err := SleepUntil(ctx, start.Add(-startMargin)); err != nil {
		return err
	}
	before := r.fetchStatuses(ctx, startMargin*3/4)
	if start.IsZero() {
		start = time.Now()
	} else if lateness := time.Since(start); lateness > 0 {
		return fmt.Errorf("preparation ended %v after the start time; choose a later --start-at", lateness.Round(time.Millisecond))
	}

	fmt.Fprintf(r.progress, "Sending %d requests over %v\n", len(r.timed), r.config.Duration)
	cpuBefore := getProcessCPUTime()
	timed, timedContext := errgroup.WithContext(ctx)
	timed.Go(func() error { return r.registerRollovers(timedContext, start) })
	timed.Go(func() error { return r.SendTimed(timedContext, start, r.Submit) })
	if err := timed.Wait(); err != nil {
		return err
	}
	r.History.GeneratorCPU = getProcessCPUTime() - cpuBefore
	r.History.Usage = subtractUsage(r.fetchStatuses(ctx, controlTimeout), before)
	if err := r.locateRolloverOperations(ctx); err != nil {
		fmt.Fprintf(r.progress, "Warning: the figures by group count the epochs of the rollovers as group 0: %v\n", err)
	}

	// The registry group may be down on purpose, and the other answers still count.
	if err := r.tryEndpoints(ctx, r.RecordListing); err != nil {
		fmt.Fprintf(r.progress, "Warning: the evidence list is not checked, because ListEvidence failed: %v\n", err)
	}
	return ctx.Err()
}

// warmUpBeforeStart skips a warm-up that would make the shard miss a fixed start time.
func (r *Run) warmUpBeforeStart(ctx context.Context) error {
	if start := r.config.StartAt; !start.IsZero() {
		remaining := time.Until(start)
		fmt.Fprintf(r.progress, "Ready %.0f s before the start\n", remaining.Seconds())
		if remaining < r.config.WarmUp+startMargin {
			fmt.Fprintf(r.progress, "Warning: no time is left for the warm-up of %v\n", r.config.WarmUp)
			return nil
		}
		if err := SleepUntil(ctx, start.Add(-r.config.WarmUp-warmUpMargin)); err != nil {
			return err
		}
	}
	return r.SendWarmUp(ctx, r.Submit)
}

// computeBallastBytes returns the size of an unused allocation that makes garbage collections
// rare. Each delays all clients of the process together, which separate services would not be.
func (c *Config) computeBallastBytes() int {
	return min(c.countPerShard(c.Rate, c.WarmUp+c.Duration), maxBallastBytes/garbageBytesPerRequest) * garbageBytesPerRequest
}

// SleepUntil returns at deadline, or with an error when ctx ends.
func SleepUntil(ctx context.Context, deadline time.Time) error {
	select {
	case <-time.After(time.Until(deadline)):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// tryEndpoints calls attempt with random endpoints, until it succeeds. It tries more than
// the minority of a group, because those may all be down.
func (r *Run) tryEndpoints(ctx context.Context, attempt func(ctx context.Context, endpoint string) error) (err error) {
	const attemptCount = 12
	for _, node := range rand.Perm(len(r.endpoints))[:min(attemptCount, len(r.endpoints))] {
		err = attempt(ctx, r.endpoints[node])
		if err == nil {
			break
		}
	}
	return err
}

// Submit is the SubmitFunc that sends a call to the mesh, from a random client.
func (r *Run) Submit(call *Call) {
	sender := r.clients[rand.IntN(len(r.clients))]
	r.setOperationGroup(call.Operation)
	switch {
	case call.request.direct:
		r.SubmitAtRandomVerifier(call)
	case call.Operation.Kind == history.KindSpray:
		sender.SubmitOnce(&call.Certificate, call.Deadline, call.Done)
	case r.config.RetryWithoutBackoff:
		submitWithoutBackoff(sender, call)
	case r.config.Receipts:
		sender.SubmitWithReceipt(&call.Certificate, call.Deadline, call.Done)
	default:
		sender.Submit(&call.Certificate, call.Deadline, call.Done)
	}
}

// SubmitAtRandomVerifier is the SubmitFunc that asks one verifier for the verdict, once, from a random client.
func (r *Run) SubmitAtRandomVerifier(call *Call) {
	sender := r.clients[rand.IntN(len(r.clients))]
	r.setOperationGroup(call.Operation)
	node := topology.NodeID(rand.IntN(len(r.endpoints)))
	call.Operation.Verifier = history.SelectVerifier(node)
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), min(controlTimeout, time.Until(call.Deadline)))
		defer cancel()
		call.Done(sender.VerifyAt(ctx, r.endpoints[node], &call.Certificate))
	}()
}

func submitWithoutBackoff(sender *client.Client, call *Call) {
	var handleOutcome func(*certificate.Result, error)
	handleOutcome = func(result *certificate.Result, err error) {
		switch {
		case !time.Now().Before(call.Deadline) || err == nil && (result.Verdict != certificate.VerdictHold || result.Reason == certificate.ReasonRollbackDetected):
			call.Done(result, err)
		case err != nil: // the client fails over to another owner
			sender.Submit(&call.Certificate, call.Deadline, call.Done)
		default:
			sender.SubmitOnce(&call.Certificate, call.Deadline, handleOutcome)
		}
	}
	sender.SubmitOnce(&call.Certificate, call.Deadline, handleOutcome)
}

// FindContestedGroup returns the owners of the key whose conflicting certificate
// is the next one due after offset in the timed part.
func (r *Run) FindContestedGroup(offset time.Duration) (group topology.GroupID, found bool) {
	for _, request := range r.timed {
		if s := r.subjects[request.subject]; request.offset >= offset && request.kind == history.KindConflict && s.digest == 1 && request.direct {
			return r.stripes[s.committee].Locate(r.History.GetKey(s.committee, s.round)), true
		}
	}
	return 0, false
}
