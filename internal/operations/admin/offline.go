package admin

import "github.com/wilhaven/qcmesh/internal/operations/deployment"

// OpenOffline is Open for IssueIdentity and RenewIdentities only. It does not read
// the administrator's own identity, so that they can replace a lost one.
func OpenOffline(meshDirectory string) (*Admin, error) {
	mesh, err := deployment.LoadMesh(meshDirectory)
	if err != nil {
		return nil, err
	}
	return &Admin{mesh: mesh, Observer: Observer{http: newHTTPClient(nil)}}, nil
}
