package api

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

const (
	evidencePollInterval = 500 * time.Millisecond
	// evidenceHeartbeatInterval lets a client tell a quiet mesh from a dead connection.
	evidenceHeartbeatInterval = 5 * time.Second
	// memoryPerEvidenceByte covers the encoding of a response, and its messages at twice that size.
	memoryPerEvidenceByte = residentPerLiveByte * 3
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
	release = sync.OnceFunc(release)
	defer release()
	page, err := w.list(ctx, &qcmeshv1.ListEvidenceRequest{PageToken: w.resumeToken, LoggedOnly: true})
	if err != nil || page.GetResumeToken() == w.resumeToken && time.Since(w.lastSend) < evidenceHeartbeatInterval {
		return false, err
	}
	response := &qcmeshv1.WatchEvidenceResponse{Evidence: page.Evidence, ResumeToken: page.GetResumeToken(), Restarted: page.GetRestarted()}
	// Send lasts until the client reads, so it holds memory and no unit of the reads. A response without proofs fits the stream's own buffer.
	if len(response.Evidence) > 0 {
		memoryBytes := memoryPerEvidenceByte * proto.Size(response)
		if caller.GetHeld(admission.Memory)+memoryBytes > getStreamShare(caller.GetShare(admission.Memory)) || !caller.Acquire(admission.Memory, memoryBytes) {
			return false, nil // the next poll reads the page again
		}
		defer caller.releaseStreamMemory(memoryBytes)
	}
	release()
	w.resumeToken, w.lastSend = response.ResumeToken, time.Now()
	return page.NextPageToken != "", w.stream.Send(response)
}
