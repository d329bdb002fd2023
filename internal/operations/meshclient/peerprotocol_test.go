package meshclient

import (
	"errors"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func TestDescribeProtocolMismatch(t *testing.T) {
	replies := []StatusReply{
		{Node: 0, Response: &qcmeshv1.GetStatusResponse{PeerProtocol: wire.Protocol}},
		{Node: 1, Err: errors.New("connection refused")},
		{Node: 2, Response: &qcmeshv1.GetStatusResponse{}},
		{Node: 3, Response: &qcmeshv1.GetStatusResponse{}},
		{Node: 4, Response: &qcmeshv1.GetStatusResponse{PeerProtocol: "qcmesh-peer/99"}},
	}
	if mismatch := describeProtocolMismatch(replies[:2]); mismatch != "" {
		t.Errorf("mismatch is %q, expected none for a current node and one that does not answer", mismatch)
	}
	mismatch := describeProtocolMismatch(replies)
	for _, expected := range []string{"qcmesh-peer/3 on node-2 and 1 more", "qcmesh-peer/99 on node-4", wire.Protocol, "stop all nodes"} {
		if !strings.Contains(mismatch, expected) {
			t.Errorf("mismatch is %q, expected it to contain %q", mismatch, expected)
		}
	}
}

func TestSecondReleaseIsAProtocolMismatch(t *testing.T) {
	mismatch := describeProtocolMismatch([]StatusReply{{Node: 3, Response: &qcmeshv1.GetStatusResponse{PeerProtocol: "qcmesh-peer/4"}}})
	if expected := "qcmesh-peer/4 on node-3"; !strings.Contains(mismatch, expected) {
		t.Errorf("mismatch is %q, expected it to contain %q", mismatch, expected)
	}
}
