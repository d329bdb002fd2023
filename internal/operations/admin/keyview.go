package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// KeyView is what can be read now of the facts that decide a key.
type KeyView struct {
	Mesh   string
	Status *Status
	Log    AvailableLog
	// Epoch is nil if Log lacks the key's epoch.
	Epoch *registry.Epoch
	// Record is nil without Epoch, or if the key's owners have no majority. RecordError is set if they seemed to have one.
	Record      *qcmeshv1.GetRecordResponse
	RecordError error
}

// FetchKeyView sends the mesh no signature, and writes nothing there or in the admin directory.
func (a *Admin) FetchKeyView(ctx context.Context, key certificate.Key) (*KeyView, error) {
	statuses, err := a.surveyNewestAddresses(ctx)
	if err != nil {
		return nil, err
	}
	view := &KeyView{Mesh: a.Mesh(), Status: a.summarizeMesh(statuses)}
	if view.Status.Registry == SplitView {
		return view, nil
	}
	if view.Log, err = a.fetchAvailableLog(ctx, statuses, a.fetchState); err != nil {
		return nil, err
	}
	if view.Log.State == nil {
		if slices.ContainsFunc(view.Status.Groups, func(group GroupStatus) bool { return group.Health != Unavailable }) {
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
	var owners []statusReply
	for _, owner := range a.listOwners(group) {
		owners = append(owners, findStatus(statuses, owner))
	}
	reader := a.Observer
	reader.Timeout = min(reader.Timeout, surveyTimeout)
	// Only an owner is sure to have the key's unlogged proofs.
	view.Record, view.RecordError = callAny(ctx, &reader, listAnswering(listReady(owners)), nodeClient.GetRecord,
		&qcmeshv1.GetRecordRequest{Committee: key.Committee, Epoch: key.Epoch, Round: key.Round, ReadOnly: true})
	if isPermanent(view.RecordError) {
		return nil, fmt.Errorf("read %s: %w", key, view.RecordError)
	}
	return view, ctx.Err()
}
