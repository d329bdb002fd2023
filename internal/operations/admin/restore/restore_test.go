package restore

import (
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin/connection"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func TestOnlyAMajoritySelectsAGroupForARestore(t *testing.T) {
	restorer := &Restorer{connection: connection.New(topology.Layout{Replicas: 5}, make([]topology.Address, 10))}
	var statuses []connection.StatusReply
	for _, node := range []topology.NodeID{3, 4, 5, 6, 7} {
		statuses = append(statuses, connection.StatusReply{Node: node, Response: &qcmeshv1.GetStatusResponse{NeedsRestore: true}})
	}
	groups, err := restorer.selectRestoreGroups(statuses, Options{})
	if expected := []topology.GroupID{1}; !slices.Equal(groups, expected) {
		t.Errorf("groups are %v with error %v, expected %v", groups, err, expected)
	}
}
