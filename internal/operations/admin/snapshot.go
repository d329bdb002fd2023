package admin

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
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

// fetchInitialState returns a state from which SyncRegistry has little left to replay.
func (a *Admin) fetchInitialState(ctx context.Context) (*registry.State, error) {
	page, err := a.ReadLogPage(ctx, 0)
	if err != nil {
		return nil, err
	}
	if uint64(len(page.Entries)) < page.Checkpoint.GetSize() && !a.isClient {
		state, err := a.fetchSnapshot(ctx)
		if err == nil {
			return state, nil
		}
		a.ReportProgress("Replaying the whole registry log: %v", err)
	}
	state := registry.NewState(a.Mesh.Genesis)
	return state, AppendEntries(state, page.Entries)
}

// fetchSnapshot returns the state in a snapshot that a majority of the registry
// group has derived, each owner from the signed entries and on its own.
func (a *Admin) fetchSnapshot(ctx context.Context) (*registry.State, error) {
	for attempt := 1; ; attempt++ {
		id, owners, err := a.waitForAgreedSnapshot(ctx)
		if err != nil {
			return nil, err
		}
		data, err := a.downloadSnapshot(ctx, id, owners)
		if err == nil {
			return registry.LoadSnapshot(a.Mesh.Genesis, data)
		}
		if !errors.Is(err, errSnapshotReplaced) || attempt == maxSnapshotAttempts {
			return nil, err
		}
	}
}

// waitForAgreedSnapshot polls the registry owners, which differ while one of them
// lacks an entry or is still writing, until a majority has the same snapshot.
func (a *Admin) waitForAgreedSnapshot(ctx context.Context) (snapshotID, []topology.NodeID, error) {
	ctx, cancel := a.StartCallTimeout(ctx, meshclient.SurveyTimeout, a.ListOwners(topology.RegistryGroup)...)
	defer cancel()
	replies := make(chan meshclient.Reply[qcmeshv1.ReadRegistrySnapshotResponse])
	for _, owner := range a.ListOwners(topology.RegistryGroup) {
		go a.pollSnapshot(ctx, owner, replies)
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
			if len(owners) >= a.Layout.Majority() && id.byteCount > 0 {
				return id, owners, nil
			}
		case <-ctx.Done():
			return snapshotID{}, nil, errors.New("no majority of the registry group has the same registry snapshot")
		}
	}
}

func (a *Admin) pollSnapshot(ctx context.Context, owner topology.NodeID, replies chan<- meshclient.Reply[qcmeshv1.ReadRegistrySnapshotResponse]) {
	for ; ctx.Err() == nil; time.Sleep(meshclient.RetryInterval) {
		header, err := a.GetNodeClient(owner).ReadRegistrySnapshot(ctx, &qcmeshv1.ReadRegistrySnapshotRequest{OmitData: true})
		if err != nil {
			continue
		}
		select {
		case replies <- meshclient.Reply[qcmeshv1.ReadRegistrySnapshotResponse]{Node: owner, Response: header}:
		case <-ctx.Done():
		}
	}
}

func (a *Admin) downloadSnapshot(ctx context.Context, id snapshotID, owners []topology.NodeID) ([]byte, error) {
	data := make([]byte, 0, id.byteCount)
	for uint64(len(data)) < id.byteCount {
		request := &qcmeshv1.ReadRegistrySnapshotRequest{Offset: uint64(len(data))}
		page, err := meshclient.CallAny(ctx, &a.Observer, owners, meshclient.NodeClient.ReadRegistrySnapshot, request)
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
