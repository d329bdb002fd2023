package simulation

import (
	"context"
	"errors"
	"fmt"
	"math"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/node/verifierstatus"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// adminService passes the commands' requests to simulated verifiers, as package node does for a real one. It checks no caller.
type adminService struct {
	qcmeshv1connect.UnimplementedAdminServiceHandler
	qcmeshv1connect.UnimplementedVerifierServiceHandler
	host *commandHost
}

// callProcess runs handle on the event loop of the addressed process. An error other than host.ErrUnavailable rejects the request.
func callProcess[Response any](ctx context.Context, s adminService, handle func(p *process, done func(*Response, error))) (*Response, error) {
	response, err := s.host.waitForOutcome(ctx, func(p *process, respond func(any, error)) {
		handle(p, func(response *Response, err error) { respond(response, err) })
	})
	switch {
	case err == nil:
		return response.(*Response), nil
	case errors.Is(err, host.ErrUnavailable):
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	return nil, connect.NewError(connect.CodeInvalidArgument, err)
}

// changeProcess runs change at a verifier that has not failed, and answers once its writes are durable.
func changeProcess[Response any](ctx context.Context, s adminService, change func(*process) error) (*Response, error) {
	return callProcess(ctx, s, func(p *process, done func(*Response, error)) {
		if err := p.verifier.Err(); err != nil {
			done(nil, fmt.Errorf("%w: %w", host.ErrUnavailable, err))
		} else if err := change(p); err != nil {
			done(nil, err)
		} else {
			p.verifier.RunWhenDurable(func() { done(new(Response), nil) })
		}
	})
}

func (s adminService) GetStatus(ctx context.Context, _ *qcmeshv1.GetStatusRequest) (*qcmeshv1.GetStatusResponse, error) {
	return callProcess(ctx, s, func(p *process, done func(*qcmeshv1.GetStatusResponse, error)) {
		if v := p.verifier; v.Replica.IsServing() && !v.Recovery.IsGrowthRecoveryDue() {
			s.host.completedSteps[p.node] = max(s.host.completedSteps[p.node], v.Log.Members.GetAddressBook().Growth)
		}
		status := verifierstatus.Describe(p.verifier, false)
		status.KeyGeneration, status.HasAnchorPath, status.AnchorDeclared = uint64(p.disk.keyGeneration), true, p.anchor.IsDeclared
		done(status, nil)
	})
}

func (s adminService) GetAddressBook(ctx context.Context, _ *qcmeshv1.GetAddressBookRequest) (*qcmeshv1.GetAddressBookResponse, error) {
	return callProcess(ctx, s, func(p *process, done func(*qcmeshv1.GetAddressBookResponse, error)) {
		done(&qcmeshv1.GetAddressBookResponse{SignedAddressBook: p.verifier.Log.Members.GetSignedAddressBook().Signed}, nil)
	})
}

func (s adminService) InstallAddressBook(ctx context.Context, request *qcmeshv1.InstallAddressBookRequest) (*qcmeshv1.InstallAddressBookResponse, error) {
	return changeProcess[qcmeshv1.InstallAddressBookResponse](ctx, s, func(p *process) error {
		return p.verifier.Log.Members.InstallAddressBook(request.SignedAddressBook)
	})
}

func (s adminService) BeginRestore(ctx context.Context, request *qcmeshv1.BeginRestoreRequest) (*qcmeshv1.BeginRestoreResponse, error) {
	return changeProcess[qcmeshv1.BeginRestoreResponse](ctx, s, func(p *process) error {
		var order registry.RestoreOrder
		if err := p.mesh.genesis.Anchor.Open(request.SignedOrder, &order); err != nil {
			return err
		}
		if history := &p.mesh.restores; history.lastID < order.ID {
			history.lastID, history.ordered = order.ID, make(map[*disk]*process)
		}
		p.mesh.restores.ordered[p.disk] = p
		return p.verifier.Recovery.BeginRestore(request.SignedOrder)
	})
}

func (s adminService) Resume(ctx context.Context, request *qcmeshv1.ResumeRequest) (*qcmeshv1.ResumeResponse, error) {
	return changeProcess[qcmeshv1.ResumeResponse](ctx, s, func(p *process) error { return p.verifier.Recovery.Resume(request.SignedStatement) })
}

func (s adminService) ApproveLog(ctx context.Context, request *qcmeshv1.ApproveLogRequest) (*qcmeshv1.ApproveLogResponse, error) {
	return changeProcess[qcmeshv1.ApproveLogResponse](ctx, s, func(p *process) error { return p.verifier.Log.Approve(request.SignedApproval) })
}

// ListReceivedUpdates returns no file, so a restore has only the journal.
func (s adminService) ListReceivedUpdates(ctx context.Context, _ *qcmeshv1.ListReceivedUpdatesRequest) (*qcmeshv1.ListReceivedUpdatesResponse, error) {
	return callProcess(ctx, s, func(_ *process, done func(*qcmeshv1.ListReceivedUpdatesResponse, error)) {
		done(new(qcmeshv1.ListReceivedUpdatesResponse), nil)
	})
}

func (s adminService) ApplyUpdate(ctx context.Context, request *qcmeshv1.ApplyUpdateRequest) (*qcmeshv1.ApplyUpdateResponse, error) {
	maxRestoreID := uint64(math.MaxUint64)
	if request.MaxRestoreId != nil {
		maxRestoreID = *request.MaxRestoreId
	}
	return callProcess(ctx, s, func(p *process, done func(*qcmeshv1.ApplyUpdateResponse, error)) {
		if update := new(registry.Update); p.mesh.genesis.Anchor.Open(request.SignedUpdate, update) == nil {
			p.mesh.logf("%s is asked to apply %+v", p, update)
			p.mesh.checker.observeUpdate(update)
		}
		p.verifier.Log.ApplyUpdateUnlessRestored(request.SignedUpdate, maxRestoreID, func(err error) { done(new(qcmeshv1.ApplyUpdateResponse), err) })
	})
}

func (s adminService) ImportEvidence(ctx context.Context, request *qcmeshv1.ImportEvidenceRequest) (*qcmeshv1.ImportEvidenceResponse, error) {
	var proofs []certificate.Evidence
	for _, message := range request.Evidence {
		proof, err := apiconvert.EvidenceFromProto(message)
		if err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err)
		}
		proofs = append(proofs, *proof)
	}
	return callProcess(ctx, s, func(p *process, done func(*qcmeshv1.ImportEvidenceResponse, error)) {
		p.verifier.Log.ImportEvidence(proofs, func(err error) { done(new(qcmeshv1.ImportEvidenceResponse), err) })
	})
}

// ReadRegistryLog returns the rest of the log as one page, so no command reads a snapshot.
func (s adminService) ReadRegistryLog(ctx context.Context, request *qcmeshv1.ReadRegistryLogRequest) (*qcmeshv1.ReadRegistryLogResponse, error) {
	return callProcess(ctx, s, func(p *process, done func(*qcmeshv1.ReadRegistryLogResponse, error)) {
		log := p.verifier.Log
		readEntries := func(err error) {
			if err != nil {
				done(nil, fmt.Errorf("%w: %w", host.ErrUnavailable, err))
				return
			}
			page := &qcmeshv1.ReadRegistryLogResponse{Checkpoint: verifierstatus.ConvertCheckpoint(p.verifier.Registry.Checkpoint()), LogUnchecked: log.IsUnchecked()}
			log.Entries.ReadEntries(request.StartIndex, math.MaxInt32, func(entries [][]byte, err error) {
				page.Entries = entries
				done(page, err)
			})
		}
		if request.Local {
			readEntries(nil)
		} else {
			log.Syncer.Sync(readEntries)
		}
	})
}
