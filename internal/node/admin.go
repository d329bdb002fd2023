package node

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/storage"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

const (
	logPageBytes   = 2 << 20
	markPageLength = 1 << 16
	// maxImportedProofs bounds the time for which an import holds the event loop.
	maxImportedProofs = 256
)

func (s *server) ApplyUpdate(ctx context.Context, request *qcmeshv1.ApplyUpdateRequest) (*qcmeshv1.ApplyUpdateResponse, error) {
	// The admin directory's journal has the update too, so a failure here must not block the registry.
	if err := s.saveReceivedUpdate(request.SignedUpdate); err != nil {
		s.logger.Warn("cannot save a received registry update outside the data directory", "error", err)
	}
	return callLoop(ctx, s, func(v *protocol.Verifier, done func(*qcmeshv1.ApplyUpdateResponse, error)) {
		v.Log.ApplyUpdate(request.SignedUpdate, func(err error) { done(new(qcmeshv1.ApplyUpdateResponse), markRejection(err)) })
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
	return callLoop(ctx, s, func(v *protocol.Verifier, done func(*Response, error)) {
		if err := v.Err(); err != nil {
			done(nil, fmt.Errorf("%w: %w", host.ErrUnavailable, err))
		} else if err := change(v); err != nil {
			done(nil, markRejection(err))
		} else {
			v.RunWhenDurable(func() { done(new(Response), nil) })
		}
	})
}

func (s *server) InstallAddressBook(ctx context.Context, request *qcmeshv1.InstallAddressBookRequest) (*qcmeshv1.InstallAddressBookResponse, error) {
	return changeDurably[qcmeshv1.InstallAddressBookResponse](ctx, s, func(v *protocol.Verifier) error {
		return v.Log.InstallAddressBook(request.SignedAddressBook)
	})
}

func (s *server) BeginRestore(ctx context.Context, request *qcmeshv1.BeginRestoreRequest) (*qcmeshv1.BeginRestoreResponse, error) {
	return changeDurably[qcmeshv1.BeginRestoreResponse](ctx, s, func(v *protocol.Verifier) error {
		return v.Replica.BeginRestore(request.SignedOrder)
	})
}

func convertCheckpoint(checkpoint registry.Checkpoint) *qcmeshv1.Checkpoint {
	return &qcmeshv1.Checkpoint{Size: checkpoint.Size, HeadHash: checkpoint.Head[:]}
}

func (s *server) ReadRegistryLog(ctx context.Context, request *qcmeshv1.ReadRegistryLogRequest) (*qcmeshv1.ReadRegistryLogResponse, error) {
	return callLoop(ctx, s, func(v *protocol.Verifier, done func(*qcmeshv1.ReadRegistryLogResponse, error)) {
		respond := func(err error) {
			page := &qcmeshv1.ReadRegistryLogResponse{Checkpoint: convertCheckpoint(v.Registry.Checkpoint())}
			for index, byteCount := request.StartIndex, 0; index < v.Registry.Size() && byteCount < logPageBytes; index++ {
				entry := v.Registry.GetEntry(index)
				page.Entries, byteCount = append(page.Entries, entry), byteCount+len(entry)
			}
			done(page, err)
		}
		if request.Local {
			respond(nil)
		} else {
			v.Log.Sync(respond)
		}
	})
}

// markScan is what a search of the log needs; it runs off the event loop.
type markScan struct {
	store  host.Store
	end    storage.Position
	epochs []*registry.Epoch
	signer certificate.PublicKey
}

func (s *server) ScanMarks(ctx context.Context, request *qcmeshv1.ScanMarksRequest) (*qcmeshv1.ScanMarksResponse, error) {
	var signer certificate.PublicKey
	if err := apiconvert.CopyField(signer[:], request.PublicKey, "publicKey"); err != nil {
		return nil, newArgumentError(err)
	}
	start, err := parsePageToken(request.PageToken)
	if err != nil {
		return nil, err
	}
	scan, err := callLoop(ctx, s, func(v *protocol.Verifier, done func(*markScan, error)) {
		if v.Replica.IsServing() {
			done(&markScan{v.Store, v.GetDurableEnd(), v.Registry.Epochs(), signer}, nil)
		} else {
			done(nil, fmt.Errorf("%w: %s is not active", host.ErrUnavailable, v.ID))
		}
	})
	if err != nil {
		return nil, err
	}
	page, err := scan.readPage(min(storage.Position(start), scan.end))
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	return page, nil
}

func (m *markScan) readPage(start storage.Position) (*qcmeshv1.ScanMarksResponse, error) {
	summaries, next, err := host.ScanRecords(m.store, nil, start, m.end, markPageLength)
	if err != nil {
		return nil, err
	}
	var positions []storage.Position
	for _, summary := range summaries {
		if int(summary.Key.Space) < len(m.epochs) && m.epochs[summary.Key.Space].FindMember(&m.signer) >= 0 {
			positions = append(positions, summary.Position)
		}
	}
	page := new(qcmeshv1.ScanMarksResponse)
	if next < m.end {
		page.NextPageToken = strconv.FormatUint(uint64(next), 10)
	}
	var decodeErr error
	err = m.store.ReadRecords(positions, func(key storage.Key, value []byte) {
		var stored record.Record
		decodeErr = errors.Join(decodeErr, codec.Decode(value, &stored))
		epoch := m.epochs[key.Space]
		for _, mark := range stored.Marks {
			if mark.Members.Has(epoch.FindMember(&m.signer)) {
				page.Marks = append(page.Marks, &qcmeshv1.KeyMark{
					Committee: epoch.Name, Epoch: epoch.Number, Round: key.Round, Mark: convertMark(mark, epoch.Members),
				})
			}
		}
	})
	return page, errors.Join(err, decodeErr)
}
