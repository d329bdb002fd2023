package connection

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/rpc/hedge"
)

const (
	hedgeDelay       = time.Second
	RetryInterval    = 100 * time.Millisecond
	ProgressInterval = 3 * time.Second
	// SurveyTimeout is how long a request to all nodes waits for an unresponsive one.
	// It grows with the node count, because the handshakes share this host's CPUs.
	SurveyTimeout        = 5 * time.Second
	surveyTimeoutPerNode = 10 * time.Millisecond
)

// ErrRejected marks a failure that no retry can end.
var ErrRejected = errors.New("rejected the request")

// method is a method expression of NodeClient.
type method[Request, Response any] func(NodeClient, context.Context, *Request) (*Response, error)

// Reply is one node's response, or else its error.
type Reply[Response any] struct {
	Node     topology.NodeID
	Response *Response
	Err      error
}

// CallAny sends an idempotent request to nodes in order until one answers. It
// tries the next node when one fails or is slow, and a failed node again later.
func CallAny[Request, Response any](ctx context.Context, c *Connection, nodes []topology.NodeID, call method[Request, Response], request *Request) (*Response, error) {
	ctx, cancel := c.StartTimeout(ctx)
	defer cancel()
	policy := hedge.Policy{Delay: hedgeDelay, RetryInterval: RetryInterval, IsPermanent: IsPermanent, ReportProgress: func(failure error) {
		c.ReportProgress("Retrying: %v", failure)
	}}
	response, _, err := hedge.CallAny(ctx, policy, nodes, func(ctx context.Context, node topology.NodeID) (*Response, error) {
		return call(c.GetNodeClient(node), ctx, request)
	})
	if err != nil && !IsPermanent(err) && ctx.Err() != nil {
		err = fmt.Errorf("%w: %w", context.Cause(ctx), err)
	}
	return response, err
}

// IsPermanent reports whether a node has rejected the request itself.
func IsPermanent(err error) bool {
	code := connect.CodeOf(err)
	return connect.IsWireError(err) && code != connect.CodeUnavailable && code != connect.CodeDeadlineExceeded && code != connect.CodeCanceled
}

// CallEach sends request once to each node, and returns the replies in order.
func CallEach[Request, Response any](ctx context.Context, c *Connection, nodes []topology.NodeID, call method[Request, Response], request *Request) []Reply[Response] {
	ctx, cancel := context.WithTimeout(ctx, min(c.Timeout, SurveyTimeout+time.Duration(len(nodes))*surveyTimeoutPerNode))
	defer cancel()
	replies := make([]Reply[Response], len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			response, err := call(c.GetNodeClient(node), ctx, request)
			replies[index] = Reply[Response]{node, response, err}
		})
	}
	calls.Wait()
	return replies
}

// StartTimeout returns a context that ends after Options.Timeout.
func (c *Connection) StartTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, c.Timeout, fmt.Errorf("timeout after %s", c.Timeout))
}

// WaitUntil calls check until it returns nil or an ErrRejected.
func (c *Connection) WaitUntil(ctx context.Context, check func() error) error {
	timeout, cancel := c.StartTimeout(ctx)
	defer cancel()
	for progress := time.Tick(ProgressInterval); ; {
		failure := check()
		if failure == nil || errors.Is(failure, ErrRejected) {
			return failure
		}
		select {
		case <-time.After(RetryInterval):
		case <-progress:
			c.ReportProgress("Waiting: %v", failure)
		case <-timeout.Done():
			return fmt.Errorf("%w: %w", context.Cause(timeout), failure)
		}
	}
}
