package node

import (
	"context"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func (s *server) ReadRegistryLog(ctx context.Context, request *qcmeshv1.ReadRegistryLogRequest) (*qcmeshv1.ReadRegistryLogResponse, error) {
	return callLoop(ctx, s, func(v *protocol.Verifier, done func(*qcmeshv1.ReadRegistryLogResponse, error)) {
		respond := func(err error) {
			if err != nil {
				done(nil, err)
				return
			}
			checkpoint, isUnchecked := convertCheckpoint(v.Registry.Checkpoint()), v.Log.IsUnchecked()
			v.Log.ReadEntries(request.StartIndex, logPageBytes, func(entries [][]byte, err error) {
				done(&qcmeshv1.ReadRegistryLogResponse{Entries: entries, Checkpoint: checkpoint, LogUnchecked: isUnchecked}, err)
			})
		}
		if request.Local {
			respond(nil)
		} else {
			v.Log.Sync(respond)
		}
	})
}

func (s *server) ReadRegistrySnapshot(ctx context.Context, request *qcmeshv1.ReadRegistrySnapshotRequest) (*qcmeshv1.ReadRegistrySnapshotResponse, error) {
	type source struct {
		header registrylog.SnapshotHeader
		store  host.Store
	}
	snapshot, err := callLoop(ctx, s, func(v *protocol.Verifier, done func(source, error)) {
		done(source{v.Log.GetSnapshotHeader(), v.Store}, nil)
	})
	if err != nil {
		return nil, err
	}
	header := &snapshot.header
	page := &qcmeshv1.ReadRegistrySnapshotResponse{
		Checkpoint: convertCheckpoint(header.Checkpoint), ByteCount: uint64(header.ByteCount), Digest: header.Digest[:],
	}
	if !request.OmitData && request.Offset < page.ByteCount {
		page.Data, err = header.Read(snapshot.store, int(request.Offset), logPageBytes)
		if err != nil {
			return nil, connect.NewError(connect.CodeUnavailable, err)
		}
	}
	return page, nil
}
