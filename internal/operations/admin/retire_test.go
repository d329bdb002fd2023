package admin

import (
	"errors"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func TestTransferCheckSkipsAnOwnerThatDoesNotAnswer(t *testing.T) {
	observer := &Observer{layout: topology.Layout{Replicas: 5}}
	for _, hasPendingTransfer := range []bool{false, true} {
		owners := []statusReply{{node: 5, err: errors.New("connection refused")}}
		for node := topology.NodeID(6); node < 10; node++ {
			owners = append(owners, statusReply{node: node, response: &qcmeshv1.GetStatusResponse{HasPendingTransfer: hasPendingTransfer}})
		}
		if err := (&Admin{Observer: *observer}).checkTransfers(owners, 0); (err != nil) != hasPendingTransfer {
			t.Errorf("checkTransfers with HasPendingTransfer=%t returned %v", hasPendingTransfer, err)
		}
	}
}
