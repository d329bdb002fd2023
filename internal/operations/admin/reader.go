package admin

import (
	"context"

	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// OpenReader is Open for operations that sign nothing. Without an admin directory it uses the
// client directory, which must be an auditor's or an administrator's, and keeps no journal.
func OpenReader(ctx context.Context, meshDirectory string, options Options) (*Admin, error) {
	if meshdirectory.HasAdminDirectory(meshDirectory) {
		return Open(meshDirectory)
	}
	mesh, err := meshdirectory.LoadReaderMesh(meshDirectory)
	if err != nil {
		return nil, err
	}
	observer, err := OpenObserver(ctx, meshDirectory, options)
	if err != nil {
		return nil, err
	}
	mesh.AddressBook.Nodes = observer.addresses
	return &Admin{Observer: *observer, mesh: mesh, isReader: true}, nil
}

// useCredentials makes later calls with credentials.
func (a *Admin) useCredentials(tlsCredentials *credentials.Credentials) {
	a.identity, a.http = tlsCredentials.Identity(), newHTTPClient(rejectRevokedServers(tlsCredentials.ClientConfig(), a.addresses))
}
