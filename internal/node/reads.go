package node

import (
	"context"
	"fmt"
	"strconv"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/protocol/coordinator"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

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

func (s *server) GetRecord(ctx context.Context, request *qcmeshv1.GetRecordRequest) (*qcmeshv1.GetRecordResponse, error) {
	if err := certificate.ValidateName("committee", request.Committee); err != nil {
		return nil, newArgumentError(err)
	}
	view, err := callLoop(ctx, s, func(v *protocol.Verifier, done func(*coordinator.RecordView, error)) {
		read := v.Coordinator.Reader.ReadRecord
		if request.ReadOnly {
			read = v.Coordinator.Reader.PeekRecord
		}
		read(certificate.Key{Committee: request.Committee, Epoch: request.Epoch, Round: request.Round}, done)
	})
	if err != nil {
		return nil, err
	}
	response := &qcmeshv1.GetRecordResponse{HistoryIncomplete: view.HistoryIncomplete}
	for _, owner := range s.loop.GetAddressBook().GetLayout(s.config.Genesis.Replicas).ListOwners(view.Group) {
		response.Owners = append(response.Owners, owner.String())
	}
	for _, set := range view.Sets {
		for index := range set.Members.All() {
			response.Statements = append(response.Statements, &qcmeshv1.Statement{
				Id: view.Members[index].ID, PublicKey: view.Members[index].PublicKey[:], HeadDigest: set.Digest[:], Signature: set.GetSignature(index),
			})
		}
	}
	for index := range view.Unlogged.All() {
		response.UnloggedSigners = append(response.UnloggedSigners, view.Members[index].PublicKey[:])
	}
	caller := getCredential(ctx).Identity
	for _, mark := range view.Marks {
		if request.ReadOnly || mark.Client != caller.Name && !mayAudit(caller) {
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
