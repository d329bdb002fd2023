package admin

import (
	"context"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/registryfile"
)

// PreviewUpdate validates update, and returns what Apply would change. It signs nothing.
func (a *Admin) PreviewUpdate(ctx context.Context, update *registry.Update) (effects *registryfile.Effects, warnings []string, err error) {
	state, err := a.FetchRegistry(ctx)
	if err != nil {
		return nil, nil, err
	}
	_, warnings, err = registryfile.Plan(state, update, func(planned *registryfile.Effects) error {
		effects = planned
		return nil
	})
	return effects, warnings, err
}
