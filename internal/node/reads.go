package node

import (
	"context"
	"fmt"
	"math"
	"strconv"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/protocol/coordinator"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

const evidencePageSize = 500

func parsePageToken(token string) (uint64, error) {
	if token == "" {
		return 0, nil
	}
	offset, err := strconv.ParseUint(token, 10, 63)
	if err != nil {
		return 0, newArgumentError(fmt.Errorf("pageToken %.40q is not a nextPageToken", token))
	}
	return offset, nil
}

func (s *server) ListEvidence(ctx context.Context, request *qcmeshv1.ListEvidenceRequest) (*qcmeshv1.ListEvidenceResponse, error) {
	offset, err := parsePageToken(request.PageToken)
	if err != nil {
		return nil, err
	}
	return callLoop(ctx, s, func(v *protocol.Verifier, done func(*qcmeshv1.ListEvidenceResponse, error)) {
		v.Log.SyncEvidence(func(err error) { done(buildEvidencePage(v, int(offset)), err) })
	})
}

// buildEvidencePage lists logged proofs in log order, which is the same at every
// node. The last page also has the proofs that are still on their way there.
func buildEvidencePage(v *protocol.Verifier, offset int) *qcmeshv1.ListEvidenceResponse {
	page := new(qcmeshv1.ListEvidenceResponse)
	add := func(evidence certificate.Evidence, isStored bool) {
		message := apiconvert.EvidenceToProto(&evidence)
		message.Id, _ = v.Registry.FindSignerID(evidence.PublicKey)
		if message.State = qcmeshv1.EvidenceState_EVIDENCE_STATE_PENDING; isStored {
			message.State = qcmeshv1.EvidenceState_EVIDENCE_STATE_STORED
		}
		page.Evidence = append(page.Evidence, message)
	}
	logged := v.Registry.ListEvidence()
	for _, proof := range logged[min(offset, len(logged)):] {
		if len(page.Evidence) == evidencePageSize {
			page.NextPageToken = strconv.Itoa(offset + evidencePageSize)
			return page
		}
		add(proof.Evidence, proof.Stored)
	}
	for _, proof := range v.Log.ListVerifiedProofs(math.MaxInt) {
		add(proof, false)
	}
	return page
}

func (s *server) GetRecord(ctx context.Context, request *qcmeshv1.GetRecordRequest) (*qcmeshv1.GetRecordResponse, error) {
	if err := certificate.ValidateName("committee", request.Committee); err != nil {
		return nil, newArgumentError(err)
	}
	view, err := callLoop(ctx, s, func(v *protocol.Verifier, done func(*coordinator.RecordView, error)) {
		v.Coordinator.ReadRecord(certificate.Key{Committee: request.Committee, Epoch: request.Epoch, Round: request.Round}, done)
	})
	if err != nil {
		return nil, err
	}
	response := &qcmeshv1.GetRecordResponse{HistoryIncomplete: view.HistoryIncomplete}
	for slot := range s.layout.Replicas {
		response.Owners = append(response.Owners, s.layout.Owner(view.Group, slot).String())
	}
	for _, set := range view.Sets {
		for index := range set.Members.All() {
			response.Statements = append(response.Statements, &qcmeshv1.Statement{
				PublicKey: view.Members[index].PublicKey[:], HeadDigest: set.Digest[:], Signature: set.GetSignature(index),
			})
		}
	}
	caller := getCredential(ctx).Identity
	for _, mark := range view.Marks {
		if mark.Client != caller.Name && !mayAudit(caller) {
			mark.UnixMilli, mark.Client = 0, ""
		}
		response.PossiblyAcceptedDigests = append(response.PossiblyAcceptedDigests, mark.Digest[:])
		response.Marks = append(response.Marks, convertMark(mark, view.Members))
	}
	return response, nil
}

func convertMark(mark record.Mark, members []registry.Member) *qcmeshv1.Mark {
	message := &qcmeshv1.Mark{HeadDigest: mark.Digest[:], UnixTimeMs: int64(mark.UnixMilli), Client: mark.Client}
	for index := range mark.Members.All() {
		message.PublicKeys = append(message.PublicKeys, members[index].PublicKey[:])
	}
	return message
}
