package reports

import (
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
	return view, ctx.Err()
}
