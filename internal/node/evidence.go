package node

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// formatEvidenceToken returns "COUNT.HASH" for a prefix of the logged proofs. A count alone
// would skip proofs after a restore, which can shorten and reorder them, so HASH covers
// the whole proofs. It reads only immutable fields, so it may run off the event loop.
func formatEvidenceToken(prefix []*registry.LoggedEvidence) string {
	hash := sha256.New()
	var encoded []byte
	message := wire.Proofs{Evidence: make([]certificate.Evidence, 1)}
	for _, proof := range prefix {
		message.Evidence[0] = proof.Evidence
		encoded = codec.Append(encoded[:0], &message)
		hash.Write(encoded)
	}
	return fmt.Sprintf("%d.%x", len(prefix), hash.Sum(nil)[:16])
}

// evidencePage is a response without tokens, and the logged proofs at the time of its read.
type evidencePage struct {
	response    *qcmeshv1.ListEvidenceResponse
	logged      []*registry.LoggedEvidence
	hasUnlogged bool
}

func (s *server) ListEvidence(ctx context.Context, request *qcmeshv1.ListEvidenceRequest) (*qcmeshv1.ListEvidenceResponse, error) {
	if request.ListRevocations {
		return s.listRevocations(ctx, request.PageToken)
	}
	offsetText, _, _ := strings.Cut(request.PageToken, ".")
	parsed, err := parsePageToken(offsetText)
	if err != nil {
		return nil, err
	}
	offset := int(parsed)
	page, err := callLoop(ctx, s, func(v *protocol.Verifier, done func(evidencePage, error)) {
		v.Log.Syncer.SyncEvidence(func(err error) {
			if err != nil {
				done(evidencePage{}, err)
			} else if page := buildEvidencePage(v, offset, request.LoggedOnly); page.hasUnlogged {
				v.RunWhenDurable(func() { done(page, nil) }) // This disk may have the only copy.
			} else {
				done(page, nil)
			}
		})
	})
	if err != nil {
		return nil, err
	}
	if offset > len(page.logged) || offset > 0 && request.PageToken != formatEvidenceToken(page.logged[:offset]) {
		first, err := s.ListEvidence(ctx, &qcmeshv1.ListEvidenceRequest{LoggedOnly: request.LoggedOnly})
		if err == nil {
			first.Restarted = new(true)
		}
		return first, err
	}
	end := min(offset+evidencePageSize, len(page.logged))
	token := formatEvidenceToken(page.logged[:end])
	if end < len(page.logged) {
		page.response.NextPageToken = token
	}
	if request.LoggedOnly {
		page.response.ResumeToken = &token
	}
	return page.response, nil
}

// buildEvidencePage lists logged proofs in log order, which is the same at every node.
// Unless isLoggedOnly, the last page also has the proofs that are still on their way there.
func buildEvidencePage(v *protocol.Verifier, offset int, isLoggedOnly bool) evidencePage {
	page := evidencePage{response: new(qcmeshv1.ListEvidenceResponse), logged: v.Registry.Signers.ListEvidence()}
	add := func(evidence certificate.Evidence, isStored bool) {
		message := apiconvert.EvidenceToProto(&evidence)
		message.Id, _ = v.Registry.Signers.FindSignerID(evidence.PublicKey)
		message.State = getEvidenceState(isStored)
		page.response.Evidence = append(page.response.Evidence, message)
	}
	remaining := page.logged[min(offset, len(page.logged)):]
	for _, proof := range remaining[:min(evidencePageSize, len(remaining))] {
		add(proof.Evidence, proof.Stored)
	}
	if len(remaining) <= evidencePageSize && !isLoggedOnly {
		for _, proof := range v.Log.Proofs.ListVerifiedProofs(math.MaxInt) {
			add(proof, false)
			page.hasUnlogged = true
		}
	}
	return page
}

func getEvidenceState(isStored bool) qcmeshv1.EvidenceState {
	if isStored {
		return qcmeshv1.EvidenceState_EVIDENCE_STATE_STORED
	}
	return qcmeshv1.EvidenceState_EVIDENCE_STATE_PENDING
}

// watchExpiryMargin is the time for the status of a stream to reach its caller.
const watchExpiryMargin = time.Second

func (s *server) WatchEvidence(ctx context.Context, request *qcmeshv1.WatchEvidenceRequest, stream *connect.ServerStream[qcmeshv1.WatchEvidenceResponse]) error {
	// The connection closes with the caller's certificate, and a stream that ends with it has no status.
	endAt := getCredential(ctx).notAfter.Add(-watchExpiryMargin)
	watchCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(time.Until(endAt), cancel).Stop()
	err := s.StreamEvidence(watchCtx, s.ListEvidence, request.ResumeToken, stream)
	if watchCtx.Err() != nil && ctx.Err() == nil {
		return connect.NewError(connect.CodeUnavailable, errors.New("the certificate of this connection expires; resume on another"))
	}
	return err
}
