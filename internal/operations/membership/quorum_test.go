package membership

import (
	"context"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func newClockReply(node topology.NodeID, lead time.Duration) meshclient.StatusReply {
	now := time.Now()
	return meshclient.StatusReply{Node: node, ReceivedAt: now, Response: &qcmeshv1.GetStatusResponse{UnixTimeMs: uint64(now.Add(lead).UnixMilli())}}
}

func TestRemovalTimeFollowsTheClocksOfMostNodes(t *testing.T) {
	const day = 24 * time.Hour
	for name, test := range map[string]struct {
		leads    []time.Duration
		expected time.Duration
	}{
		"this clock is behind": {[]time.Duration{time.Hour, time.Hour, time.Hour, day, -day}, time.Hour},
		"this clock is ahead":  {[]time.Duration{-time.Hour, -time.Hour, -time.Hour}, 0},
		"half are ahead":       {[]time.Duration{0, 0, day, day}, 0},
		"a minority answers":   {[]time.Duration{day, day}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			require.NoError(t, meshdirectory.Init(meshdirectory.Options{Directory: directory, NodeCount: 5}))
			opened, err := admin.Open(directory)
			require.NoError(t, err)
			a := &Manager{Admin: opened, WithoutQuorum: true}
			start := time.Now()
			_, err = a.WaitForQuorum(t.Context(), func(context.Context) (statuses []meshclient.StatusReply, err error) {
				for index, lead := range test.leads {
					statuses = append(statuses, newClockReply(topology.NodeID(index), lead))
				}
				return statuses, nil
			})
			require.NoError(t, err)
			require.NoError(t, a.Mesh.RevokeNode(4))
			file, err := credentials.ReadRevokedNodesFile(meshdirectory.GetClientDirectory(directory) + "/" + credentials.RevokedNodesFile)
			require.NoError(t, err)
			removal, _ := file.FindRemoval(4, 0, start.Add(-day))
			if actual := removal.Time.Sub(start); (actual - test.expected).Abs() > 10*time.Minute {
				t.Errorf("the removal time is %s after the start, expected %s", actual, test.expected)
			}
		})
	}
}

func TestRemovalRecordsTheClockLeadOfTheRemovedMachine(t *testing.T) {
	t.Parallel()
	directory, start := t.TempDir(), time.Now()
	require.NoError(t, meshdirectory.Init(meshdirectory.Options{Directory: directory, NodeCount: 5}))
	opened, err := admin.Open(directory)
	require.NoError(t, err)
	a := &Manager{Admin: opened, WithoutQuorum: true}
	revokeNodes := func(statuses []meshclient.StatusReply, nodes ...topology.NodeID) {
		_, err := a.WaitForQuorum(t.Context(), func(context.Context) ([]meshclient.StatusReply, error) { return statuses, nil })
		require.NoError(t, err)
		for _, node := range nodes {
			require.NoError(t, a.Mesh.RevokeNode(node))
		}
	}
	revokeNodes([]meshclient.StatusReply{newClockReply(0, time.Hour), newClockReply(1, -time.Hour)}, 0, 1, 2)
	// The clock of a later machine changes no earlier removal.
	replacement := newClockReply(0, 3*time.Hour)
	replacement.Response.KeyGeneration = uint64(a.Mesh.AddressBook.GetKeys(0).MinGeneration)
	revokeNodes([]meshclient.StatusReply{replacement, newClockReply(2, time.Hour)}, 0)
	file, err := credentials.ReadRevokedNodesFile(meshdirectory.GetClientDirectory(directory) + "/" + credentials.RevokedNodesFile)
	require.NoError(t, err)
	for _, test := range []struct {
		node       topology.NodeID
		generation uint64
		isMeasured bool
		lead       time.Duration
	}{{0, 0, true, time.Hour}, {0, replacement.Response.KeyGeneration, true, 3 * time.Hour}, {1, 0, true, 0}, {2, 0, false, 0}} {
		removal, _ := file.FindRemoval(test.node, topology.KeyGeneration(test.generation), start)
		if removal.IsClockMeasured != test.isMeasured || removal.ClockLead.Round(time.Second) != test.lead || removal.Time.Sub(start).Abs() > 10*time.Minute {
			t.Errorf("the removal is %+v, expected %+v at about %s", removal, test, start)
		}
	}
}
