package hedge

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
)

func TestCallAny(t *testing.T) {
	const delay, retryInterval, timeout = time.Second, 100 * time.Millisecond, time.Minute
	errPermanent := errors.New("invalid request")
	for _, test := range []struct {
		targets       []string
		retryInterval time.Duration
		expected      string
	}{
		{[]string{"healthy", "slow"}, 0, "healthy after 0s"},
		{[]string{"unreachable", "healthy"}, 0, "healthy after 0s"},
		{[]string{"slow", "slow", "healthy"}, 0, "healthy after 2s"},
		{[]string{"rejecting", "healthy"}, 0, "rejecting: invalid request after 0s"},
		{[]string{"recovering", "unreachable"}, 0, "recovering: unavailable: not ready after 0s"},
		{[]string{"recovering", "unreachable"}, retryInterval, "recovering after 500ms"},
		{[]string{"unreachable"}, retryInterval, "unreachable: connection refused after 1m0s"},
		{[]string{"slow", "slow"}, 0, "no answer from slow, slow after 1m0s"},
		{nil, 0, "no verifier has answered after 0s"},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			start := time.Now()
			policy := Policy{Delay: delay, RetryInterval: test.retryInterval, IsPermanent: func(err error) bool { return errors.Is(err, errPermanent) }}
			_, outcome, err := CallAny(ctx, policy, test.targets, func(ctx context.Context, target string) (*string, error) {
				switch {
				case target == "slow":
					<-ctx.Done()
					return nil, ctx.Err()
				case target == "unreachable":
					return nil, errors.New("connection refused")
				case target == "rejecting":
					return nil, errPermanent
				case target == "recovering" && time.Since(start) < delay/2:
					return nil, connect.NewWireError(connect.CodeUnavailable, errors.New("not ready"))
				}
				return &target, nil
			})
			if err != nil {
				outcome = err.Error()
			}
			if actual := fmt.Sprint(outcome, " after ", time.Since(start)); actual != test.expected {
				t.Errorf("targets %q, retry interval %s: outcome is %q, expected %q", test.targets, test.retryInterval, actual, test.expected)
			}
		})
	}
}
