package eventloop

import (
	"syscall"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestReopeningAfterAFullDiskKeepsTheTrustInAnUndeclaredAnchor(t *testing.T) {
	node, _ := initFirstNode(t, 1)
	node.DeclaredDirectory = ""
	ctx, loop := runSingleNode(t, node, discardingArchive{})
	pausesBefore := loop.signals.getMarker()
	failed, err := Call(ctx, loop, func(v *protocol.Verifier, done func(*protocol.Verifier, error)) {
		v.Fail(syscall.ENOSPC)
		done(v, nil)
	})
	require.NoError(t, err)

	var trust *quorum.Trust
	for trust == nil {
		trust, err = Call(ctx, loop, func(v *protocol.Verifier, done func(*quorum.Trust, error)) {
			if v == failed {
				done(nil, nil)
			} else {
				done(new(v.Recovery.GetStatus().Trust), nil)
			}
		})
		require.NoError(t, err)
	}
	if loop.signals.getMarker() != pausesBefore {
		t.Skip("the test process was paused, which ends the trust")
	}
	require.Equal(t, "trust after the reopening", *trust, quorum.Trusted)
}
