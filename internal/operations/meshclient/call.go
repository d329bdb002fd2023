package meshclient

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
	HedgeDelay       = time.Second
	RetryInterval    = 100 * time.Millisecond
	ProgressInterval = 3 * time.Second
	// SurveyTimeout is how long a request to all nodes waits for an unresponsive one.
	// It grows with the node count, because the handshakes share this host's CPUs.
	SurveyTimeout        = 5 * time.Second
	surveyTimeoutPerNode = 10 * time.Millisecond
)

// FinalError ends WaitUntil at once, also if it is wrapped.
type FinalError string

func (e FinalError) Error() string { return string(e) }

// ErrRejected marks a node's answer that no retry changes.
const ErrRejected FinalError = "rejects the request"

// method is a method expression of NodeClient.
type method[Request, Response any] func(NodeClient, context.Context, *Request) (*Response, error)

type Reply[Response any] struct {
	Node     topology.NodeID
	Response *Response
	Err      error
	// ReceivedAt is the local time at which the call returned.
	ReceivedAt time.Time
}

// CallAny sends an idempotent request to nodes in order until one answers. It
// tries the next node when one fails or is slow, and a failed node again later.
func CallAny[Request, Response any](ctx context.Context, o *Observer, nodes []topology.NodeID, call method[Request, Response], request *Request) (*Response, error) {
	result := FetchFirstReply(ctx, o, nodes, call, request)
	return result.Response, result.Err
}

// FetchFirstReply is CallAny for a caller that needs the node that answered.
func FetchFirstReply[Request, Response any](ctx context.Context, o *Observer, nodes []topology.NodeID, call method[Request, Response], request *Request) Reply[Response] {
	return FetchHedgedReply(ctx, o, HedgeDelay, nodes, call, request)
}

// FetchHedgedReply is FetchFirstReply that asks the next node after delay.
func FetchHedgedReply[Request, Response any](ctx context.Context, o *Observer, delay time.Duration, nodes []topology.NodeID, call method[Request, Response], request *Request) Reply[Response] {
	ctx, cancel := o.StartTimeout(ctx)
	defer cancel()
	policy := hedge.Policy{Delay: delay, RetryInterval: RetryInterval, IsPermanent: IsPermanent, ReportProgress: func(failure error) {
		o.ReportProgress("Retrying: %v", failure)
	}}
	response, node, err := hedge.CallAny(ctx, policy, nodes, func(ctx context.Context, node topology.NodeID) (*Response, error) {
		return call(o.GetNodeClient(node), ctx, request)
	})
	if err != nil && !IsPermanent(err) && ctx.Err() != nil {
		err = fmt.Errorf("%w: %w", context.Cause(ctx), err)
	}
	return Reply[Response]{node, response, err, time.Now()}
}

// IsPermanent reports whether a node has rejected the request itself.
func IsPermanent(err error) bool {
	code := connect.CodeOf(err)
	return connect.IsWireError(err) && code != connect.CodeUnavailable && code != connect.CodeDeadlineExceeded && code != connect.CodeCanceled
}

// CallEach sends request once to each node, and returns the replies in order.
func CallEach[Request, Response any](ctx context.Context, o *Observer, nodes []topology.NodeID, call method[Request, Response], request *Request) []Reply[Response] {
	replies := make([]Reply[Response], len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			ctx, cancel := o.StartCallTimeout(ctx, SurveyTimeout+time.Duration(len(nodes))*surveyTimeoutPerNode, node)
			defer cancel()
			response, err := call(o.GetNodeClient(node), ctx, request)
			replies[index] = Reply[Response]{node, response, err, time.Now()}
		})
	}
	calls.Wait()
	return replies
}

func (o *Observer) StartTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, o.Timeout, fmt.Errorf("timeout after %s", o.Timeout))
}

// WaitUntil repeats check until it passes, or fails with a FinalError. It never
// succeeds once ctx is done, because canceled calls look like stopped nodes to check.
func (o *Observer) WaitUntil(ctx context.Context, check func() error) error {
	timeout, cancel := o.StartTimeout(ctx)
	defer cancel()
	for progress := time.Tick(ProgressInterval); ; {
		failure := check()
		if failure == nil {
			return context.Cause(ctx)
		}
		if errors.As(failure, new(FinalError)) {
			return failure
		}
		select {
		case <-time.After(RetryInterval):
		case <-progress:
			o.ReportProgress("Waiting: %v", failure)
		case <-timeout.Done():
			return fmt.Errorf("%w: %w", context.Cause(timeout), failure)
		}
	}
}

// WaitForNodes polls the status of nodes until check has passed once for each. That suits a condition that stays true,
// such as a stored address book. An irreversible step that needs running nodes requires WaitForFreshStatuses.
func (o *Observer) WaitForNodes(ctx context.Context, nodes []topology.NodeID, check func(*qcmeshv1.GetStatusResponse) error) error {
	return o.WaitUntil(ctx, func() (failure error) {
		nodes, failure = listFailingNodes(o.FetchStatuses(ctx, nodes), check)
		return failure
	})
}

// WaitForFreshStatuses waits until check passes for all of nodes in one poll, and returns the statuses of that poll.
// While some nodes fail, it polls only those.
func (o *Observer) WaitForFreshStatuses(ctx context.Context, nodes []topology.NodeID, check func(*qcmeshv1.GetStatusResponse) error) (statuses []StatusReply, err error) {
	var failing []topology.NodeID
	err = o.WaitUntil(ctx, func() (failure error) {
		if failing, failure = listFailingNodes(o.FetchStatuses(ctx, failing), check); failure == nil {
			statuses = o.FetchStatuses(ctx, nodes)
			failing, failure = listFailingNodes(statuses, check)
		}
		return failure
	})
	return statuses, err
}

// listFailingNodes returns the nodes that have not answered or that fail check, and the error of the last one.
func listFailingNodes(statuses []StatusReply, check func(*qcmeshv1.GetStatusResponse) error) (nodes []topology.NodeID, failure error) {
	for _, status := range statuses {
		if status.Err == nil {
			status.Err = check(status.Response)
		}
		if status.Err != nil {
			nodes, failure = append(nodes, status.Node), fmt.Errorf("%s: %w", status.Node, status.Err)
		}
	}
	return nodes, failure
}

func CheckReady(status *qcmeshv1.GetStatusResponse) error {
	if !status.Ready {
		return errors.New("waiting for " + status.WaitingFor)
	}
	return nil
}
