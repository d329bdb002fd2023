package admin

import (
	"context"
	"encoding/base64"
	"fmt"
	"math"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/registryexport"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// OpenReader is Open for operations that sign nothing. Without an admin directory it uses the
// client directory, which must be an auditor's or an administrator's, and keeps no journal.
func OpenReader(ctx context.Context, meshDirectory string, options Options) (*Admin, error) {
	if meshdirectory.HasAdminDirectory(meshDirectory) {
		return openAdminReader(ctx, meshDirectory, options, true)
	}
	mesh, err := meshdirectory.LoadReaderMesh(meshDirectory)
	if err != nil {
		return nil, err
	}
	observer, err := OpenObserver(ctx, meshDirectory, options)
	if err != nil {
		return nil, err
	}
	mesh.AddressBook = observer.addresses
	return &Admin{Observer: *observer, mesh: mesh, isReader: true}, nil
}

// OpenStatusReader is OpenReader for a diagnosis, which must also work without a majority, and with any identity.
func OpenStatusReader(ctx context.Context, meshDirectory string, options Options) (*Admin, error) {
	if meshdirectory.HasAdminDirectory(meshDirectory) {
		return openAdminReader(ctx, meshDirectory, options, false)
	}
	observer, err := OpenStatusObserver(ctx, meshDirectory, options)
	if err != nil {
		return nil, err
	}
	if mesh, err := meshdirectory.LoadReaderMesh(meshDirectory); err == nil {
		return &Admin{Observer: *observer, mesh: mesh, isReader: true}, nil
	}
	// Only the directory of an auditor or an administrator has the genesis.
	page, err := callAny(ctx, observer, observer.listNodes(), nodeClient.ExportRegistry, &qcmeshv1.ExportRegistryRequest{StartIndex: math.MaxUint64, Local: true})
	if err != nil {
		return nil, fmt.Errorf("read the mesh's genesis: %w", err)
	}
	genesis, err := registryexport.ConvertGenesis(page.Genesis)
	mesh := &meshdirectory.Mesh{Directory: meshDirectory, Authority: authority.Signer{Mesh: genesis.Anchor.Mesh}, Genesis: genesis}
	return &Admin{Observer: *observer, mesh: mesh, isReader: true, isClient: true}, err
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
	a.identity, a.http = tlsCredentials.Identity(), newHTTPClient(rejectRevokedServers(tlsCredentials.ClientConfig(), &a.addresses))
	a.signKeyHolder()
}

func (a *Admin) signKeyHolder() {
	if a.mesh.Authority.PrivateKey != nil {
		a.keyHolder = base64.StdEncoding.EncodeToString(a.mesh.Authority.Sign(&authority.KeyHolder{Name: a.identity.Name}))
	}
}
