package admin

import (
	"context"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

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
			a, err := Open(directory)
			require.NoError(t, err)
			a.WithoutQuorum = true
			start := time.Now()
			_, err = a.waitForQuorum(t.Context(), func(context.Context) (statuses []statusReply, err error) {
				for index, lead := range test.leads {
					statuses = append(statuses, statusReply{node: topology.NodeID(index), response: &qcmeshv1.GetStatusResponse{UnixTimeMs: uint64(time.Now().Add(lead).UnixMilli())}})
				}
				return statuses, nil
			})
			require.NoError(t, err)
			require.NoError(t, a.mesh.RevokeNode(4))
			file, err := credentials.ReadRevokedNodesFile(meshdirectory.GetClientDirectory(directory) + "/" + credentials.RevokedNodesFile)
			require.NoError(t, err)
			removedAt, _ := file.FindRemovalTime(4, 0, start.Add(-day))
			if actual := removedAt.Sub(start); (actual - test.expected).Abs() > 10*time.Minute {
				t.Errorf("the removal time is %s after the start, expected %s", actual, test.expected)
			}
		})
	}
}
