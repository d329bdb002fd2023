package replica

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func newHistoryReplica() *Replica {
	h := new(host.Host)
	h.Layout, h.Logger, h.Registry = topology.Layout{Replicas: 5}, slog.New(slog.DiscardHandler), new(registry.State)
	return &Replica{host: h}
}

func TestPeersReportsReplaceThoseOfADiskWithAnUnknownIncarnation(t *testing.T) {
	diskReport := wire.Observation{Node: 1, Progress: wire.Progress{Incarnation: 9, Position: 1}}
	peerReport := wire.Observation{Node: 1, Progress: wire.Progress{Incarnation: 4, Position: 1}}
	for incarnation, expected := range map[quorum.Incarnation]wire.Observation{2: diskReport, 3: peerReport} {
		r, peer := newHistoryReplica(), &wire.History{Reports: []wire.Observation{peerReport}}
		peer.Incarnations[0] = []quorum.Incarnation{1, 2}
		r.state.Progress.Incarnation, r.history.Reports = incarnation, []wire.Observation{diskReport}
		r.recovery.incarnation, r.recovery.histories = 5, []*wire.History{peer}
		r.recoverHistory()
		if !slices.Equal(r.history.Reports, []wire.Observation{expected}) {
			t.Errorf("reports of a disk at incarnation %d are %v, expected only %v", incarnation, r.history.Reports, expected)
		}
	}
}

func TestPeerHistoryOmitsColdStartsBeforeTheLastRestore(t *testing.T) {
	r := newHistoryReplica()
	r.state.RestoreID, r.history.ColdStarts = 7, []wire.ColdStart{{RestoreID: 6}, {RestoreID: 7}}
	starts := r.buildPeerHistory(false).ColdStarts
	require.Equal(t, "the number of sent starts", len(starts), 1)
	require.Equal(t, "RestoreID of the sent start", starts[0].RestoreID, 7)
	require.Equal(t, "RestoreID of the first stored start", r.history.ColdStarts[0].RestoreID, 6)
}

func TestForgottenStartsCountOnlyIfTheyMayFollowTheVote(t *testing.T) {
	voted := slices.Repeat([]topology.Progress{{Incarnation: 10, Position: 100}}, 5)
	for firstIncarnation, expected := range map[quorum.Incarnation]bool{10: false, 11: true} {
		r := newHistoryReplica()
		for slot := range 5 {
			r.state.Fenced[slot], r.history.Incarnations[slot] = 99, []quorum.Incarnation{10}
		}
		for index := range quorum.Incarnation(maxHistoryLength) {
			var start wire.ColdStart
			for node := range topology.NodeID(5) {
				ended := wire.Progress{Incarnation: firstIncarnation + index, Position: 100}
				start.Disks = append(start.Disks, wire.StartedDisk{Node: node, Incarnation: ended.Incarnation + 1, Progress: ended})
			}
			r.history.ColdStarts = append(r.history.ColdStarts, start)
		}
		require.Equal(t, "HasStartedBehind", r.HasStartedBehind(voted), expected)
	}
}
