package eventloop

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/node/anchor"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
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
		require.NoError(t, other.RecordCommit())
	}
	require.Equal(t, "the node notices a later commit", getMarker() != marker, true)
}

// The activation and the first acceptances are only in the journal until their checkpoint, so the data directory does not show them.
func TestFirstStartThatLosesItsJournalIsNewOnlyUntilTheRelease(t *testing.T) {
	for _, isReleased := range []bool{false, true} {
		node, _ := initFirstNode(t, 1)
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

// The directory below the anchor's mount point has an earlier journal of the node. A rename stands for the mount.
func TestNodeThatCountsInARecoveryKeepsItsFencesAcrossAMount(t *testing.T) {
	const peerSlot, fence = 1, quorum.Incarnation(7)
	for name, scenario := range map[string]struct{ isVolumeACopy, isDataSwapped bool }{
		"volume started empty":          {false, false},
		"volume started as a copy":      {true, false},
		"old data, and an empty volume": {false, true},
		"old data, and a copied volume": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			node, _ := initFirstNode(t, 6)
			anchorDirectory, dataDirectory := node.GetAnchorDirectory(), node.DataDirectory
			runNode := func(run func(v *protocol.Verifier)) {
				loop, err := New(t.Context(), Config{Node: node, FileSystem: storage.OSFS{}, Archive: discardingArchive{}, Logger: slog.New(slog.DiscardHandler)})
				require.NoError(t, err)
				defer loop.Close()
				run(loop.verifier)
			}
			// It leaves the journal as a completed recovery does.
			releaseJournal := func() {
				identity := host.NewIdentity(node.Genesis, node.ID)
				store, err := storage.Open(dataDirectory, storage.Options{JournalDirectory: anchorDirectory, Owner: codec.Append(nil, &identity)})
				require.NoError(t, err)
				store.Put(storage.Key{Space: host.SpaceReplica, Round: math.MaxUint32}, 0, nil)
				require.NoError(t, errors.Join(store.ReleaseJournal(), store.Close()))
			}
			swapDirectory := func(path string) {
				require.NoError(t, unix.Renameat2(unix.AT_FDCWD, path, unix.AT_FDCWD, path+".hidden", unix.RENAME_EXCHANGE))
			}
			toggleMounts := func() {
				if swapDirectory(anchorDirectory); scenario.isDataSwapped {
					swapDirectory(dataDirectory)
				}
			}

			releaseJournal()
			require.NoError(t, os.Mkdir(anchorDirectory+".hidden", 0o700))
			if scenario.isVolumeACopy {
				require.NoError(t, os.CopyFS(anchorDirectory+".hidden", os.DirFS(anchorDirectory)))
			}
			swapDirectory(anchorDirectory)
			releaseJournal()
			require.NoError(t, os.CopyFS(dataDirectory+".hidden", os.DirFS(dataDirectory)))
			releaseJournal()

			toggleMounts()
			var readSet quorum.ReadSet
			runNode(func(v *protocol.Verifier) {
				v.Recovery.Handle(host.Peer{Node: v.Layout.Owner(v.Group, peerSlot)}, &wire.Fence{Reserve: wire.Reserve{Incarnation: fence}})
				require.Equal(t, "fence", v.Vector[peerSlot], fence)
				readSet.Add(v.Recovery.GetStatus().Trust)
			})
			toggleMounts()
			runNode(func(v *protocol.Verifier) {
				require.Equal(t, "state of the anchor", v.Machine.GetAnchor().State, host.AnchorMatched)
				require.Equal(t, "the node has counted, and has forgotten its fence", readSet.OriginalCount > 0 && v.Vector[peerSlot] < fence, false)
			})
		})
	}
}
