package node

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"math"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func (s *server) ApplyUpdate(ctx context.Context, request *qcmeshv1.ApplyUpdateRequest) (*qcmeshv1.ApplyUpdateResponse, error) {
	// The admin directory's journal has the update too, so a failure here must not block the registry.
	if err := s.saveReceivedUpdate(request.SignedUpdate); err != nil {
		s.logger.Warn("cannot save a received registry update outside the data directory", "error", err)
	}
	maxRestoreID := uint64(math.MaxUint64)
	if request.MaxRestoreId != nil {
		maxRestoreID = *request.MaxRestoreId
	}
	return callLoop(ctx, s, func(v *protocol.Verifier, done func(*qcmeshv1.ApplyUpdateResponse, error)) {
		v.Log.ApplyUpdateUnlessRestored(request.SignedUpdate, maxRestoreID, func(err error) { done(new(qcmeshv1.ApplyUpdateResponse), markRejection(err)) })
	})
}

func (s *server) ImportEvidence(ctx context.Context, request *qcmeshv1.ImportEvidenceRequest) (*qcmeshv1.ImportEvidenceResponse, error) {
	if len(request.Evidence) > maxImportedProofs {
		return nil, newArgumentError(fmt.Errorf("evidence has %d elements, at most %d are allowed", len(request.Evidence), maxImportedProofs))
	}
	var proofs []certificate.Evidence
	for index, message := range request.Evidence {
		proof, err := apiconvert.EvidenceFromProto(message)
		if err != nil {
			return nil, newArgumentError(fmt.Errorf("evidence[%d]: %w", index, err))
		}
		proofs = append(proofs, *proof)
	}
	return callLoop(ctx, s, func(v *protocol.Verifier, done func(*qcmeshv1.ImportEvidenceResponse, error)) {
		v.Log.ImportEvidence(proofs, func(err error) { done(new(qcmeshv1.ImportEvidenceResponse), markRejection(err)) })
	})
}

// changeDurably runs change on the loop and waits until its writes are durable.
func changeDurably[Response any](ctx context.Context, s *server, change func(*protocol.Verifier) error) (*Response, error) {
	return callWorkingLoop(ctx, s, func(v *protocol.Verifier, done func(*Response, error)) {
		if err := change(v); err != nil {
			done(nil, markRejection(err))
		} else {
			v.RunWhenDurable(func() { done(new(Response), nil) })
		}
	})
}

func (s *server) InstallAddressBook(ctx context.Context, request *qcmeshv1.InstallAddressBookRequest) (*qcmeshv1.InstallAddressBookResponse, error) {
	return changeDurably[qcmeshv1.InstallAddressBookResponse](ctx, s, func(v *protocol.Verifier) error {
		return v.Log.Members.InstallAddressBook(request.SignedAddressBook)
	})
}

func (s *server) GetAddressBook(ctx context.Context, request *qcmeshv1.GetAddressBookRequest) (*qcmeshv1.GetAddressBookResponse, error) {
	response, err := callWorkingLoop(ctx, s, func(v *protocol.Verifier, done func(*qcmeshv1.GetAddressBookResponse, error)) {
		done(&qcmeshv1.GetAddressBookResponse{SignedAddressBook: v.Log.Members.GetSignedAddressBook().Signed}, nil)
	})
	if hash := sha256.Sum256(response.GetSignedAddressBook()); err == nil && bytes.Equal(hash[:], request.GetKnownHash()) {
		response.SignedAddressBook = nil
	}
	return response, err
}

func (s *server) BeginRestore(ctx context.Context, request *qcmeshv1.BeginRestoreRequest) (*qcmeshv1.BeginRestoreResponse, error) {
	response, err := changeDurably[qcmeshv1.BeginRestoreResponse](ctx, s, func(v *protocol.Verifier) error {
		return v.Recovery.BeginRestore(request.SignedOrder)
	})
	if order := new(registry.RestoreOrder); err == nil && s.config.Genesis.Anchor.Open(request.SignedOrder, order) == nil {
		// The admin directory's journal has the order too, so a failure here must not block the restore.
		if err := s.saveReceivedOrder(order); err != nil {
			s.logger.Warn("cannot save a restore order outside the data directory", "error", err)
		}
	}
	return response, err
}

func (s *server) Resume(ctx context.Context, request *qcmeshv1.ResumeRequest) (*qcmeshv1.ResumeResponse, error) {
	return callWorkingLoop(ctx, s, func(v *protocol.Verifier, done func(*qcmeshv1.ResumeResponse, error)) {
		done(new(qcmeshv1.ResumeResponse), markRejection(v.Recovery.Resume(request.SignedStatement)))
	})
}

func (s *server) ApproveLog(ctx context.Context, request *qcmeshv1.ApproveLogRequest) (*qcmeshv1.ApproveLogResponse, error) {
	return callWorkingLoop(ctx, s, func(v *protocol.Verifier, done func(*qcmeshv1.ApproveLogResponse, error)) {
		done(new(qcmeshv1.ApproveLogResponse), markRejection(v.Log.Approve(request.SignedApproval)))
	})
}
