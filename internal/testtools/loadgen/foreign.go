package loadgen

import (
	"context"
	"regexp"
	"slices"

	"github.com/wilhaven/qcmesh/internal/operations/admin"
)

var committeeNamePattern = regexp.MustCompile(`^load-[0-9a-f]{10}/\d+$`)

// ListOtherCommittees returns the mesh's name, and its committees that no run has registered.
func ListOtherCommittees(ctx context.Context, meshDirectory string) (mesh string, names []string, err error) {
	administrator, err := admin.Open(meshDirectory)
	if err != nil {
		return "", nil, err
	}
	defer administrator.Close()
	state, err := administrator.FetchRegistry(ctx)
	if err != nil {
		return "", nil, err
	}
	return administrator.GetMeshName(), slices.DeleteFunc(state.Epochs.ListCommittees(), committeeNamePattern.MatchString), nil
}
