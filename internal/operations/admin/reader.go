package admin

import (
	"context"
	"encoding/base64"
	"fmt"
	"math"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/registryexport"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// OpenReader is Open for operations that sign nothing. Without an admin directory it uses the
// client directory, which must be an auditor's or an administrator's, and keeps no journal.
func OpenReader(ctx context.Context, meshDirectory string, options meshclient.Options) (*Admin, error) {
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
	mesh.AddressBook = observer.Addresses
	return newReader(mesh, observer, false), nil
}

// OpenStatusReader is OpenReader for a diagnosis, which must also work without a majority, and with any identity.
func OpenStatusReader(ctx context.Context, meshDirectory string, options meshclient.Options) (*Admin, error) {
	if meshdirectory.HasAdminDirectory(meshDirectory) {
		return openAdminReader(ctx, meshDirectory, options, false)
	}
	observer, err := OpenStatusObserver(ctx, meshDirectory, options)
	if err != nil {
		return nil, err
	}
	if mesh, err := meshdirectory.LoadReaderMesh(meshDirectory); err == nil {
		return newReader(mesh, observer, false), nil
	}
	// Only the directory of an auditor or an administrator has the genesis.
	page, err := meshclient.CallAny(ctx, observer, observer.ListNodes(), meshclient.NodeClient.ExportRegistry, &qcmeshv1.ExportRegistryRequest{StartIndex: math.MaxUint64, Local: true})
	if err != nil {
		return nil, fmt.Errorf("read the mesh's genesis: %w", err)
	}
	genesis, err := registryexport.ConvertGenesis(page.Genesis)
	mesh := &meshdirectory.Mesh{Directory: meshDirectory, Authority: authority.Signer{Mesh: genesis.Anchor.Mesh}, Genesis: genesis}
	return newReader(mesh, observer, true), err
}

func newReader(mesh *meshdirectory.Mesh, observer *meshclient.Observer, isClient bool) *Admin {
	reader := New(mesh, observer)
	reader.IsReader, reader.isClient = true, isClient
	return reader
}

// openAdminReader is Open that, with needsMajority, also learns the revocations which the admin directory lacks.
func openAdminReader(ctx context.Context, meshDirectory string, options meshclient.Options, needsMajority bool) (*Admin, error) {
	admin, err := Open(meshDirectory)
	if err != nil {
		return nil, err
	}
	if admin.Options = options; needsMajority {
		_, err = admin.LearnRevocations(ctx, admin.Layout.Replicas, true)
	}
	return admin, err
}

// UseCredentials makes later calls with credentials.
func (a *Admin) UseCredentials(tlsCredentials *credentials.Credentials) {
	a.Identity = tlsCredentials.Identity()
	a.UseTLS(tlsCredentials.ClientConfig())
	a.SignKeyHolder()
}

func (a *Admin) SignKeyHolder() {
	if a.Mesh.Authority.PrivateKey != nil {
		a.KeyHolder = base64.StdEncoding.EncodeToString(a.Mesh.Authority.Sign(&authority.KeyHolder{Name: a.Identity.Name}))
	}
}

// UseNewestAddresses is adoptAddressBook for a command that must not change the admin directory's book.
func (a *Admin) UseNewestAddresses(ctx context.Context) error {
	_, err := a.SurveyNewestAddresses(ctx)
	return err
}

// SurveyNewestAddresses is UseNewestAddresses, and returns the statuses of all nodes.
func (a *Admin) SurveyNewestAddresses(ctx context.Context) ([]meshclient.StatusReply, error) {
	current, statuses, err := a.SurveyMesh(ctx)
	if own := a.Mesh.AddressBook.Version; current.Addresses.Version > own && !a.IsReader {
		a.ReportProgress("warning: the admin directory has address book version %d; using version %d from the mesh", own, current.Addresses.Version)
	}
	a.Observer = *current
	return statuses, err
}

// FetchRegistryForGroups also checks that every registered group has addresses.
func (a *Admin) FetchRegistryForGroups(ctx context.Context) (*registry.State, error) {
	state, err := a.FetchRegistry(ctx)
	if err == nil && state.GroupCount() > a.GetGroupCount() {
		err = a.UseNewestAddresses(ctx)
	}
	if groupCount := a.GetGroupCount(); err == nil && state.GroupCount() > groupCount {
		return nil, fmt.Errorf("the admin directory is out of date: it has %d groups, and the registry has %d; %s",
			groupCount, state.GroupCount(), meshdirectory.StaleAdminAdvice)
	}
	return state, err
}
