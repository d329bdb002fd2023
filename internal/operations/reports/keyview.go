package reports

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// KeyView is what can be read now of the facts that decide a key.
type KeyView struct {
	Mesh   string
	Status *meshclient.Status
	Log    admin.AvailableLog
	// Epoch is nil if Log lacks the key's epoch.
	Epoch *registry.Epoch
	// Record is nil without Epoch, or if the key's owners have no majority. RecordError is set if they seemed to have one.
	Record      *qcmeshv1.GetRecordResponse
	RecordError error
	// Latest is nil unless the key's owners lack registry entries about the epoch. Log and Epoch are
	// then the owners', because those decide, and Latest is the view with the missing entries.
	Latest *KeyView
}

// FetchKeyView sends the mesh no signature, and writes nothing there or in the admin directory.
func (a *Reporter) FetchKeyView(ctx context.Context, key certificate.Key) (*KeyView, error) {
	statuses, err := a.SurveyNewestAddresses(ctx)
	if err != nil {
		return nil, err
	}
	view := &KeyView{Mesh: a.GetMeshName(), Status: a.SummarizeMesh(statuses)}
	if view.Status.Registry == meshclient.SplitView {
		return view, nil
	}
	if view.Log, err = a.FetchAvailableLog(ctx, statuses, a.FetchState); err != nil {
		return nil, err
	}
	if view.Log.State == nil {
		if slices.ContainsFunc(view.Status.Groups, func(group meshclient.GroupStatus) bool { return group.Health != meshclient.Unavailable }) {
			return nil, errors.New(view.Log.Warning) // The key's group may be one that decides.
		}
		return view, nil
	}
	if view.Epoch = view.Log.State.FindEpoch(key.Committee, key.Epoch); view.Epoch == nil {
		return view, nil
	}
	group := view.Epoch.Stripes.Locate(key)
	if !view.Status.HasMajority(group) {
		return view, nil
	}
	var owners []meshclient.StatusReply
	for _, owner := range a.ListOwners(group) {
		owners = append(owners, meshclient.FindStatus(statuses, owner))
	}
	reader := a.Observer
	reader.Timeout = min(reader.Timeout, meshclient.SurveyTimeout)
	// Only an owner is sure to have the key's unlogged proofs.
	view.Record, view.RecordError = meshclient.CallAny(ctx, &reader, meshclient.ListAnswering(meshclient.ListReady(owners)), meshclient.NodeClient.GetRecord,
		&qcmeshv1.GetRecordRequest{Committee: key.Committee, Epoch: key.Epoch, Round: key.Round, ReadOnly: true})
	if meshclient.IsPermanent(view.RecordError) {
		return nil, fmt.Errorf("read %s: %w", key, view.RecordError)
	}
	if view.RecordError != nil {
		return view, ctx.Err()
	}
	return a.selectOwnersView(ctx, view, key, meshclient.ListReady(owners))
}

// selectOwnersView returns the view by the shortest registry log that a majority of ready does not exceed.
// That is latest, unless this log lacks an entry about its epoch. The seal of a compacted epoch is stored, so every majority has it.
func (a *Reporter) selectOwnersView(ctx context.Context, latest *KeyView, key certificate.Key, ready []meshclient.StatusReply) (*KeyView, error) {
	slices.SortStableFunc(ready, func(first, second meshclient.StatusReply) int {
		return cmp.Compare(first.Response.Checkpoint.GetSize(), second.Response.Checkpoint.GetSize())
	})
	source := ready[min(a.Layout.Majority(), len(ready))-1]
	if latest.Epoch.ID == registry.CompactedEpochID || source.Response.Checkpoint.GetSize() >= latest.Epoch.Version {
		return latest, nil
	}
	view := *latest
	view.Log.State = registry.NewState(a.Mesh.Genesis)
	if err := a.WithLogSource(source.Node).SyncRegistry(ctx, view.Log.State); err != nil {
		return nil, fmt.Errorf("read the registry log of %s, which owns %s: %w", source.Node, key, err)
	}
	// The owner may have caught up since its status. It fetches an unknown epoch for each request.
	if view.Epoch = view.Log.State.FindEpoch(key.Committee, key.Epoch); view.Epoch == nil || view.Log.State.Size() >= latest.Epoch.Version {
		return latest, nil
	}
	view.Latest = latest
	return &view, nil
}
