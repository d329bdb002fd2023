package node

import (
	"context"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/internal/node/verifierstatus"
	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func (s *server) ReadRegistryLog(ctx context.Context, request *qcmeshv1.ReadRegistryLogRequest) (*qcmeshv1.ReadRegistryLogResponse, error) {
	return s.readLogPage(ctx, request.StartIndex, request.Local, (*registrylog.Syncer).Sync)
}

// ExportRegistry fails during a restore of the registry group, because a log without that restore's entry looks like a fork.
func (s *server) ExportRegistry(ctx context.Context, request *qcmeshv1.ExportRegistryRequest) (*qcmeshv1.ExportRegistryResponse, error) {
	page, err := s.readLogPage(ctx, request.StartIndex, request.Local, (*registrylog.Syncer).SyncEvidence)
	if err != nil {
		return nil, err
	}
	genesis := &s.config.Genesis
	return &qcmeshv1.ExportRegistryResponse{Entries: page.Entries, Checkpoint: page.Checkpoint, Genesis: &qcmeshv1.Genesis{
		Mesh: genesis.Anchor.Mesh, AuthorityPublicKey: genesis.Anchor.PublicKey[:], RecoveryPublicKey: genesis.Anchor.RecoveryKey[:],
		Replicas: uint32(genesis.Replicas), GroupCount: uint32(genesis.GroupCount),
	}}, nil
}

// readLogPage returns the entries from startIndex on, once syncLog has succeeded, or at once if isLocal.
func (s *server) readLogPage(ctx context.Context, startIndex uint64, isLocal bool, syncLog func(*registrylog.Syncer, func(error))) (*qcmeshv1.ReadRegistryLogResponse, error) {
	if isLocal {
		syncLog = func(_ *registrylog.Syncer, done func(error)) { done(nil) }
	}
	return callLoop(ctx, s, func(v *protocol.Verifier, done func(*qcmeshv1.ReadRegistryLogResponse, error)) {
		syncLog(v.Log.Syncer, func(err error) {
			if err != nil {
				done(nil, err)
				return
			}
			checkpoint, isUnchecked := verifierstatus.ConvertCheckpoint(v.Registry.Checkpoint()), v.Log.IsUnchecked()
			v.Log.Entries.ReadEntries(startIndex, logPageBytes, func(entries [][]byte, err error) {
				done(&qcmeshv1.ReadRegistryLogResponse{Entries: entries, Checkpoint: checkpoint, LogUnchecked: isUnchecked}, err)
			})
		})
	})
}

func (s *server) ReadRegistrySnapshot(ctx context.Context, request *qcmeshv1.ReadRegistrySnapshotRequest) (*qcmeshv1.ReadRegistrySnapshotResponse, error) {
	type source struct {
		header registrylog.SnapshotHeader
		store  host.Store
	}
	snapshot, err := callLoop(ctx, s, func(v *protocol.Verifier, done func(source, error)) {
		done(source{v.Log.Entries.GetSnapshotHeader(), v.Store}, nil)
	})
	if err != nil {
		return nil, err
	}
	header := &snapshot.header
	page := &qcmeshv1.ReadRegistrySnapshotResponse{
		Checkpoint: verifierstatus.ConvertCheckpoint(header.Checkpoint), ByteCount: uint64(header.ByteCount), Digest: header.Digest[:],
	}
	if !request.OmitData && request.Offset < page.ByteCount {
		page.Data, err = header.Read(snapshot.store, int(request.Offset), logPageBytes)
		if err != nil {
			return nil, connect.NewError(connect.CodeUnavailable, err)
		}
	}
	return page, nil
}
