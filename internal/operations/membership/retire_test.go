package membership

import (
	"errors"
	"testing"

	"github.com/wilhaven/qcmesh/internal/operations/admin"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func TestTransferCheckSkipsAnOwnerThatDoesNotAnswer(t *testing.T) {
	observer := &meshclient.Observer{Layout: topology.Layout{Replicas: 5}}
	for _, hasPendingTransfer := range []bool{false, true} {
		owners := []meshclient.StatusReply{{Node: 5, Err: errors.New("connection refused")}}
		for node := topology.NodeID(6); node < 10; node++ {
			owners = append(owners, meshclient.StatusReply{Node: node, Response: &qcmeshv1.GetStatusResponse{HasPendingTransfer: hasPendingTransfer}})
		}
		if err := (&Manager{Admin: &admin.Admin{Observer: *observer}}).checkTransfers(owners, 0); (err != nil) != hasPendingTransfer {
			t.Errorf("checkTransfers with HasPendingTransfer=%t returned %v", hasPendingTransfer, err)
		}
	}
}
