package meshclient

import (
	"context"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestCheckThatPassesAfterCancellationEndsTheWaitWithAnError(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	observer := &Observer{Options: Options{Timeout: DefaultTimeout}}
	require.ErrorContains(t, observer.WaitUntil(ctx, func() error {
		cancel()
		return nil
	}), context.Canceled.Error())
}
