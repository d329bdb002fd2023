package eventloop

import (
	"syscall"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/storage"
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

func TestOnlyAFirstCorruptionReopensTheStoreAtOnce(t *testing.T) {
	for name, test := range map[string]struct {
		cause                error
		isRepeated, expected bool
	}{
		"corruption":          {cause: storage.ErrCorrupt, expected: true},
		"repeated corruption": {cause: storage.ErrCorrupt, isRepeated: true},
		"full disk":           {cause: syscall.ENOSPC},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, loop, _ := startSingleNode(t, discardingArchive{})
			isReopening, err := Call(ctx, loop, func(v *protocol.Verifier, done func(bool, error)) {
				if v.Fail(test.cause); test.isRepeated {
					loop.lastFailureTime = time.Now().Add(time.Hour) // No delay of the test makes it old.
				}
				err := loop.recoverFromFailure()
				done(loop.restart.result != nil || loop.verifier != v, err)
			})
			require.NoError(t, err)
			require.Equal(t, "the reopen has started", isReopening, test.expected)
		})
	}
}
