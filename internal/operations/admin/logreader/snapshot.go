package logreader

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin/connection"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// maxSnapshotAttempts allows for owners that replace their snapshot during a download.
const maxSnapshotAttempts = 3

var errSnapshotReplaced = errors.New("the registry snapshot does not have the digest that a majority of its owners reported")

// snapshotID identifies the bytes of a registry snapshot.
type snapshotID struct {
	byteCount uint64
	digest    string
}

func getSnapshotID(page *qcmeshv1.ReadRegistrySnapshotResponse) snapshotID {
	return snapshotID{page.ByteCount, string(page.Digest)}
}

// fetchInitialState returns a state from which source has little left to replay.
func (r *Reader) fetchInitialState(ctx context.Context, source logSource) (*registry.State, error) {
	page, err := source.readPage(ctx, 0)
	if err != nil {
		return nil, err
	}
	if uint64(len(page.Entries)) < page.Checkpoint.GetSize() {
		state, err := r.fetchSnapshot(ctx)
		if err == nil {
			return state, nil
		}
		r.connection.ReportProgress("Replaying the whole registry log: %v", err)
	}
	state := registry.NewState(r.genesis)
	return state, appendEntries(state, page.Entries)
}

// fetchSnapshot returns the state in a snapshot that a majority of the registry
// group has derived, each owner from the signed entries and on its own.
func (r *Reader) fetchSnapshot(ctx context.Context) (*registry.State, error) {
	for attempt := 1; ; attempt++ {
		id, owners, err := r.waitForAgreedSnapshot(ctx)
		if err != nil {
			return nil, err
		}
		data, err := r.downloadSnapshot(ctx, id, owners)
		if err == nil {
			return registry.LoadSnapshot(r.genesis, data)
		}
		if !errors.Is(err, errSnapshotReplaced) || attempt == maxSnapshotAttempts {
			return nil, err
		}
	}
}

// waitForAgreedSnapshot polls the registry owners, which differ while one of them
// lacks an entry or is still writing, until a majority has the same snapshot.
func (r *Reader) waitForAgreedSnapshot(ctx context.Context) (snapshotID, []topology.NodeID, error) {
	ctx, cancel := context.WithTimeout(ctx, min(r.connection.Timeout, connection.SurveyTimeout))
	defer cancel()
	replies := make(chan connection.Reply[qcmeshv1.ReadRegistrySnapshotResponse])
	for _, owner := range r.connection.ListOwners(topology.RegistryGroup) {
		go r.pollSnapshot(ctx, owner, replies)
	}
	latest := map[topology.NodeID]snapshotID{}
	for {
		select {
		case result := <-replies:
			id := getSnapshotID(result.Response)
			latest[result.Node] = id
			var owners []topology.NodeID
			for owner, other := range latest {
				if other == id {
					owners = append(owners, owner)
				}
			}
			if len(owners) >= r.connection.GetLayout().Majority() && id.byteCount > 0 {
				return id, owners, nil
			}
		case <-ctx.Done():
			return snapshotID{}, nil, errors.New("no majority of the registry group has the same registry snapshot")
		}
	}
}

func (r *Reader) pollSnapshot(ctx context.Context, owner topology.NodeID, replies chan<- connection.Reply[qcmeshv1.ReadRegistrySnapshotResponse]) {
	for ; ctx.Err() == nil; time.Sleep(connection.RetryInterval) {
		header, err := r.connection.GetNodeClient(owner).ReadRegistrySnapshot(ctx, &qcmeshv1.ReadRegistrySnapshotRequest{OmitData: true})
		if err != nil {
			continue
		}
		select {
		case replies <- connection.Reply[qcmeshv1.ReadRegistrySnapshotResponse]{Node: owner, Response: header}:
		case <-ctx.Done():
		}
	}
}

func (r *Reader) downloadSnapshot(ctx context.Context, id snapshotID, owners []topology.NodeID) ([]byte, error) {
	data := make([]byte, 0, id.byteCount)
	for uint64(len(data)) < id.byteCount {
		request := &qcmeshv1.ReadRegistrySnapshotRequest{Offset: uint64(len(data))}
		page, err := connection.CallAny(ctx, r.connection, owners, connection.NodeClient.ReadRegistrySnapshot, request)
		if err != nil {
			return nil, fmt.Errorf("read the registry snapshot: %w", err)
		}
		if getSnapshotID(page) != id || len(page.Data) == 0 {
			return nil, errSnapshotReplaced
		}
		data = append(data, page.Data...)
	}
	if digest := sha256.Sum256(data); string(digest[:]) != id.digest {
		return nil, errSnapshotReplaced
	}
	return data, nil
}
