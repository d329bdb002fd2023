package supervisor

import (
	"os/exec"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestProbedPortStaysFreeDuringForks(t *testing.T) {
	ports, err := ReservePorts(1)
	require.NoError(t, err)
	defer ports.Release()
	var forks errgroup.Group
	forks.SetLimit(4)
	done := make(chan error, 1)
	go func() {
		for range 100 {
			forks.Go(exec.CommandContext(t.Context(), "true").Run)
		}
		done <- forks.Wait()
	}()
	for len(done) == 0 {
		require.NoError(t, CheckEndpointFree(formatLoopbackEndpoint(ports.BasePort)))
	}
	require.NoError(t, <-done)
}
