package admin

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func TestRegistryOwnerWithALogOfItsOwnGetsNoOrder(t *testing.T) {
	admin := new(Admin)
	admin.layout = topology.Layout{Replicas: 3}
	var statuses []statusReply
	for node, head := range []string{"shared", "shared", "abandoned", "lagging"} {
		checkpoint := &qcmeshv1.Checkpoint{Size: uint64(len(head)), HeadHash: []byte(head)}
		statuses = append(statuses, statusReply{node: topology.NodeID(node), response: &qcmeshv1.GetStatusResponse{Checkpoint: checkpoint}})
	}
	require.NoError(t, admin.checkLogShared(statuses, 0))
	require.ErrorContains(t, admin.checkLogShared(statuses, 2), "expected 2 owners")
	require.NoError(t, admin.checkLogShared(statuses, 3))
}

func TestOnlyARecentRestoreIsResumed(t *testing.T) {
	start, state := time.Unix(1_800_000_000, 0), registry.NewState(registry.Genesis{GroupCount: 1})
	order := &orderRecord{ID: uint64(start.UnixNano()), Plan: RestoreResult{Groups: []topology.GroupID{0}}}
	require.NoError(t, order.checkResumable(state, start.Add(maxResumptionAge)))
	require.ErrorContains(t, order.checkResumable(state, start.Add(maxResumptionAge+time.Second)), "older than")
}
