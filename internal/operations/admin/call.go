package admin

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/rpc/hedge"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

const (
	hedgeDelay       = time.Second
	retryInterval    = 100 * time.Millisecond
	progressInterval = 3 * time.Second
	// surveyTimeout is how long a request to all nodes waits for an unresponsive one.
	// It grows with the node count, because the handshakes share this host's CPUs.
	surveyTimeout        = 5 * time.Second
	surveyTimeoutPerNode = 10 * time.Millisecond
)

// FinalError ends waitUntil at once, also if it is wrapped.
type FinalError string

func (e FinalError) Error() string { return string(e) }

// errRejected marks a node's answer that no retry changes.
const errRejected FinalError = "rejects the request"

// method is a method expression of nodeClient.
type method[Request, Response any] func(nodeClient, context.Context, *Request) (*Response, error)

type reply[Response any] struct {
	node     topology.NodeID
	response *Response
	err      error
	// receivedAt is the local time at which the call returned.
	receivedAt time.Time
}

// callAny sends an idempotent request to nodes in order until one answers. It
// tries the next node when one fails or is slow, and a failed node again later.
func callAny[Request, Response any](ctx context.Context, o *Observer, nodes []topology.NodeID, call method[Request, Response], request *Request) (*Response, error) {
	result := fetchFirstReply(ctx, o, nodes, call, request)
	return result.response, result.err
}

// fetchFirstReply is callAny for a caller that needs the node that answered.
func fetchFirstReply[Request, Response any](ctx context.Context, o *Observer, nodes []topology.NodeID, call method[Request, Response], request *Request) reply[Response] {
	return fetchHedgedReply(ctx, o, hedgeDelay, nodes, call, request)
}

// fetchHedgedReply is fetchFirstReply that asks the next node after delay.
func fetchHedgedReply[Request, Response any](ctx context.Context, o *Observer, delay time.Duration, nodes []topology.NodeID, call method[Request, Response], request *Request) reply[Response] {
	ctx, cancel := o.startTimeout(ctx)
	defer cancel()
	policy := hedge.Policy{Delay: delay, RetryInterval: retryInterval, IsPermanent: isPermanent, ReportProgress: func(failure error) {
		o.ReportProgress("Retrying: %v", failure)
	}}
	response, node, err := hedge.CallAny(ctx, policy, nodes, func(ctx context.Context, node topology.NodeID) (*Response, error) {
		return call(o.getNodeClient(node), ctx, request)
	})
	if err != nil && !isPermanent(err) && ctx.Err() != nil {
		err = fmt.Errorf("%w: %w", context.Cause(ctx), err)
	}
	return reply[Response]{node, response, err, time.Now()}
}

// isPermanent reports whether a node has rejected the request itself.
func isPermanent(err error) bool {
	code := connect.CodeOf(err)
	return connect.IsWireError(err) && code != connect.CodeUnavailable && code != connect.CodeDeadlineExceeded && code != connect.CodeCanceled
}

// callEach sends request once to each node, and returns the replies in order.
func callEach[Request, Response any](ctx context.Context, o *Observer, nodes []topology.NodeID, call method[Request, Response], request *Request) []reply[Response] {
	replies := make([]reply[Response], len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			ctx, cancel := o.startCallTimeout(ctx, surveyTimeout+time.Duration(len(nodes))*surveyTimeoutPerNode, node)
			defer cancel()
			response, err := call(o.getNodeClient(node), ctx, request)
			replies[index] = reply[Response]{node, response, err, time.Now()}
		})
	}
	calls.Wait()
	return replies
}

func (o *Observer) startTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, o.Timeout, fmt.Errorf("timeout after %s", o.Timeout))
}

// waitUntil repeats check until it passes, or fails with a FinalError. It never
// succeeds once ctx is done, because canceled calls look like stopped nodes to check.
func (o *Observer) waitUntil(ctx context.Context, check func() error) error {
	timeout, cancel := o.startTimeout(ctx)
	defer cancel()
	for progress := time.Tick(progressInterval); ; {
		failure := check()
		if failure == nil {
			return context.Cause(ctx)
		}
		if errors.As(failure, new(FinalError)) {
			return failure
		}
		select {
		case <-time.After(retryInterval):
		case <-progress:
			o.ReportProgress("Waiting: %v", failure)
		case <-timeout.Done():
			return fmt.Errorf("%w: %w", context.Cause(timeout), failure)
		}
	}
}

// waitForNodes polls the status of nodes until check has passed for each.
func (o *Observer) waitForNodes(ctx context.Context, nodes []topology.NodeID, check func(*qcmeshv1.GetStatusResponse) error) error {
	return o.waitUntil(ctx, func() (failure error) {
		var remaining []topology.NodeID
		for _, result := range o.fetchStatuses(ctx, nodes) {
			if result.err == nil {
				result.err = check(result.response)
			}
			if result.err != nil {
				remaining, failure = append(remaining, result.node), fmt.Errorf("%s: %w", result.node, result.err)
			}
		}
		nodes = remaining
		return failure
	})
}

func checkReady(status *qcmeshv1.GetStatusResponse) error {
	if !status.Ready {
		return errors.New("waiting for " + status.WaitingFor)
	}
	return nil
}
