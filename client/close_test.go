package client_test

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func TestCloseEndsTheCallsOfService(t *testing.T) {
	t.Parallel()
	verifier, endpoints := meshtest.StartMesh(t, 5).OpenClient()
	ctx, service := meshtest.NewContext(t), verifier.Service(endpoints[0])
	stream, err := service.WatchEvidence(ctx, &qcmeshv1.WatchEvidenceRequest{})
	require.NoError(t, err)
	require.Equal(t, "first Receive", stream.Receive(), true)
	require.NoError(t, verifier.Close())
	if _, err := service.GetStatus(ctx, &qcmeshv1.GetStatusRequest{}); err == nil {
		t.Error("GetStatus succeeded after Close, expected an error")
	}
	for stream.Receive() {
		t.Log("the stream had a buffered message")
	}
	require.NoError(t, ctx.Err())
}
