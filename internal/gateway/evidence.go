package gateway

import (
	"context"

	"connectrpc.com/connect"

	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// WatchEvidence outlasts any one verifier, because each of its reads can use another.
func (s service) WatchEvidence(ctx context.Context, request *qcmeshv1.WatchEvidenceRequest, stream *connect.ServerStream[qcmeshv1.WatchEvidenceResponse]) error {
	return s.StreamEvidence(ctx, s.ListEvidence, request.ResumeToken, stream)
}
