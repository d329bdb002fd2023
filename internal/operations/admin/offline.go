package admin

import (
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
)

// OpenOffline is Open for operations on certificates and CAs only. It reads neither the authority's
// key nor the administrator's own identity, so that it can replace a lost identity.
func OpenOffline(meshDirectory string) (*Admin, error) {
	mesh, err := meshdirectory.LoadMeshWithoutKeys(meshDirectory)
	if err != nil {
		return nil, err
	}
	return New(mesh, meshclient.NewOffline(mesh)), nil
}
