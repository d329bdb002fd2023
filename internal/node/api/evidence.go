package api

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

const (
	evidencePollInterval = 500 * time.Millisecond
	// evidenceHeartbeatInterval lets a client tell a quiet mesh from a dead connection.
	evidenceHeartbeatInterval = 5 * time.Second
)

// EvidenceLister is the ListEvidence method of a service.
type EvidenceLister func(context.Context, *qcmeshv1.ListEvidenceRequest) (*qcmeshv1.ListEvidenceResponse, error)

// evidenceWatch is one WatchEvidence stream.
type evidenceWatch struct {
	list        EvidenceLister
	stream      *connect.ServerStream[qcmeshv1.WatchEvidenceResponse]
	resumeToken string
	lastSend    time.Time
}

// StreamEvidence implements WatchEvidence by polling list. Each poll is a majority read, and
// the stream ends when one fails, so a verifier that is cut off never looks like a quiet mesh.
func (v Verifier) StreamEvidence(ctx context.Context, list EvidenceLister, resumeToken string, stream *connect.ServerStream[qcmeshv1.WatchEvidenceResponse]) error {
	watch := &evidenceWatch{list: list, stream: stream, resumeToken: resumeToken}
	for ctx.Err() == nil {
		if err := v.Backend.CheckCaller(ctx); err != nil {
			return connect.NewError(connect.CodePermissionDenied, err)
		}
		hasNextPage, err := watch.sendPage(ctx)
		if err != nil && ctx.Err() == nil {
			return err
		}
		if !hasNextPage {
			sleep(ctx.Done(), evidencePollInterval)
		}
	}
	if isShuttingDown(ctx) {
		return connect.NewError(connect.CodeUnavailable, errShuttingDown)
	}
	return ctx.Err()
}

// sendPage counts toward the caller's shares as a ListEvidence call does.
func (w *evidenceWatch) sendPage(ctx context.Context) (hasNextPage bool, err error) {
	caller := GetCaller(ctx)
	caller.Pace(ctx, admission.CostCall)
	release, isAcquired := caller.acquireRead(ctx, qcmeshv1connect.VerifierServiceListEvidenceProcedure)
	if !isAcquired {
		return false, connect.NewError(connect.CodeUnavailable, caller.DescribeDenial(admission.Reads))
	}
	defer release()
	page, err := w.list(ctx, &qcmeshv1.ListEvidenceRequest{PageToken: w.resumeToken, LoggedOnly: true})
	if err != nil || page.GetResumeToken() == w.resumeToken && time.Since(w.lastSend) < evidenceHeartbeatInterval {
		return false, err
	}
	w.resumeToken, w.lastSend = page.GetResumeToken(), time.Now()
	response := &qcmeshv1.WatchEvidenceResponse{Evidence: page.Evidence, ResumeToken: w.resumeToken, Restarted: page.GetRestarted()}
	return page.NextPageToken != "", w.stream.Send(response)
}
