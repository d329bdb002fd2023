package eventloop

import (
	"fmt"
	"log/slog"
	"os"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/node/anchor"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestAnchorStateIsThatOfTheMostSevereFinding(t *testing.T) {
	for _, test := range []struct {
		findings  storage.Findings
		isRetired bool
		expected  host.AnchorState
	}{
		{0, true, host.AnchorMatched},
		{storage.JournalCopied, false, host.AnchorCopied},
		{storage.JournalUpgraded | storage.JournalCopied, false, host.AnchorEarlierRelease},
		{storage.JournalUpgraded, true, host.AnchorMissing},
		{storage.JournalMismatched | storage.JournalUpgraded | storage.JournalCopied, false, host.AnchorMismatched},
		{storage.JournalMissing | storage.JournalMismatched, false, host.AnchorMissing},
	} {
		require.Equal(t, fmt.Sprintf("state for %+v", test), getAnchorState(test.findings, test.isRetired), test.expected)
	}
}

// A second counter stands for the process before and after a checkpoint of its memory.
func TestCommitCountRevealsACheckpointOfTheMemory(t *testing.T) {
	ctx, loop, mesh := startSingleNode(t, discardingArchive{})
	getMarker := func() uint64 {
		marker, err := Call(ctx, loop, func(v *protocol.Verifier, done func(uint64, error)) { done(v.Machine.GetDisruptionMarker(), nil) })
		require.NoError(t, err)
		return marker
	}
	var other anchor.CommitCounter
	require.NoError(t, other.Open(loop.Node.GetAnchorDirectory()))
	defer other.Close()
	update := mesh.Authority.Sign(demo.NewCommittee(meshdirectory.DefaultMesh, "eur").BuildUpdate())
	_, err := Call(ctx, loop, func(v *protocol.Verifier, done func(any, error)) {
		v.Log.ApplyUpdate(update, func(err error) { done(nil, err) })
	})
	require.NoError(t, err)
	require.Equal(t, "an earlier checkpoint notices the commit", other.CountSignals() > 0, true)

	marker := getMarker()
	for range 100 { // The count exceeds that of any commits that the node still makes.
		other.RecordCommit()
	}
	require.Equal(t, "the node notices a later commit", getMarker() != marker, true)
}

// The activation and the first acceptances are only in the journal until their checkpoint, so the data directory does not show them.
func TestFirstStartThatLosesItsJournalIsNewOnlyUntilTheRelease(t *testing.T) {
	for _, isReleased := range []bool{false, true} {
		node, _ := initSingleNode(t)
		config := Config{Node: node, FileSystem: storage.OSFS{}, Archive: discardingArchive{}, Logger: slog.New(slog.DiscardHandler)}
		loop, err := New(t.Context(), config)
		require.NoError(t, err)
		if isReleased {
			require.NoError(t, loop.verifier.Machine.ReleaseAnchor())
		}
		loop.Close()
		for range 2 {
			require.NoError(t, os.RemoveAll(node.GetAnchorDirectory()))
			loop, err = New(t.Context(), config)
			require.NoError(t, err)
			isReplaced := loop.verifier.Recovery.GetStatus().Trust == quorum.Replaced
			loop.Close()
			require.Equal(t, "the disk is replaced", isReplaced, isReleased)
		}
	}
}
