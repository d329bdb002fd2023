package admin

import (
	"context"
	"encoding/base64"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// OpenReader is Open for operations that sign nothing. Without an admin directory it uses the
// client directory, which must be an auditor's or an administrator's, and keeps no journal.
func OpenReader(ctx context.Context, meshDirectory string, options Options) (*Admin, error) {
	return openReader(ctx, meshDirectory, options, true)
}

// OpenStatusReader is OpenReader for a diagnosis, which must also describe a mesh without a majority.
func OpenStatusReader(ctx context.Context, meshDirectory string, options Options) (*Admin, error) {
	return openReader(ctx, meshDirectory, options, false)
}

func openReader(ctx context.Context, meshDirectory string, options Options, needsMajority bool) (*Admin, error) {
	if meshdirectory.HasAdminDirectory(meshDirectory) {
		return openAdminReader(ctx, meshDirectory, options, needsMajority)
	}
	mesh, err := meshdirectory.LoadReaderMesh(meshDirectory)
	if err != nil {
		return nil, err
	}
	observer, err := openObserver(ctx, meshDirectory, options, needsMajority)
	if err != nil {
		return nil, err
	}
	mesh.AddressBook.Nodes = observer.addresses
	return &Admin{Observer: *observer, mesh: mesh, isReader: true}, nil
}

// openAdminReader is Open that, with needsMajority, also learns the revocations which the admin directory lacks.
func openAdminReader(ctx context.Context, meshDirectory string, options Options, needsMajority bool) (*Admin, error) {
	admin, err := Open(meshDirectory)
	if err != nil {
		return nil, err
	}
	if admin.Options = options; needsMajority {
		_, err = admin.learnRevocations(ctx, admin.layout.Replicas, true)
	}
	return admin, err
}

// useCredentials makes later calls with credentials.
func (a *Admin) useCredentials(tlsCredentials *credentials.Credentials) {
	a.identity, a.http = tlsCredentials.Identity(), newHTTPClient(rejectRevokedServers(tlsCredentials.ClientConfig(), a.addresses))
	a.signKeyHolder()
}

func (a *Admin) signKeyHolder() {
	if a.mesh.Authority.PrivateKey != nil {
		a.keyHolder = base64.StdEncoding.EncodeToString(a.mesh.Authority.Sign(&authority.KeyHolder{Name: a.identity.Name}))
	}
}
