// Package admin opens a mesh with its admin directory, reads and updates its registry, and keeps the journal
// equal to that log. Packages membership, keys, restore, retention, reports and backup build the commands on it.
package admin

import (
	"context"
	"fmt"
	"path/filepath"
	"sync/atomic"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/journal"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// Admin acts as a mesh's authority.
type Admin struct {
	meshclient.Observer
	Mesh     *meshdirectory.Mesh
	Identity credentials.Identity
	// IsReader is set if there is no admin directory, and so no key and no journal.
	IsReader bool
	// isClient is set if the identity may lack the methods of an auditor.
	isClient bool
	// logSource, if set, is the node whose log is read as it is, because the registry group may have no majority.
	logSource *topology.NodeID
	Journal   *journal.Journal
	// lastLogSlot is the slot of the owner that returned the last page of the log. It is asked first for the next one.
	lastLogSlot *atomic.Int64
}

// Open loads the admin directory of meshDirectory. It contacts no node.
func Open(meshDirectory string) (*Admin, error) {
	return openWith(meshdirectory.LoadMesh, meshDirectory)
}

func openWith(loadMesh func(string) (*meshdirectory.Mesh, error), meshDirectory string) (*Admin, error) {
	mesh, err := loadMesh(meshDirectory)
	if err != nil {
		return nil, err
	}
	tlsCredentials, err := credentials.LoadCredentials(meshdirectory.GetAdminDirectory(meshDirectory))
	if err != nil {
		return nil, fmt.Errorf("%w; run `qcmesh identity issue administrator/NAME --output DIR`, and copy its cert.pem and key.pem to the admin directory", err)
	}
	admin := New(mesh, meshclient.NewOffline(mesh))
	admin.UseCredentials(tlsCredentials)
	return admin, nil
}

func New(mesh *meshdirectory.Mesh, observer *meshclient.Observer) *Admin {
	directory := filepath.Join(meshdirectory.GetAdminDirectory(mesh.Directory), "journal")
	return &Admin{Observer: *observer, Mesh: mesh, Journal: journal.New(directory, mesh.Genesis.Anchor), lastLogSlot: new(atomic.Int64)}
}

// Clone returns a copy of a that can have other addresses, options or another journal.
func (a *Admin) Clone() *Admin { return new(*a) }

// OpenObserver uses the admin directory if meshDirectory has one. Otherwise it uses the client directory,
// and asks the mesh for its topology. It fails unless enough nodes answer to rule out a revoked one.
func OpenObserver(ctx context.Context, meshDirectory string, options meshclient.Options) (*meshclient.Observer, error) {
	return openObserver(ctx, meshDirectory, options, true)
}

// OpenStatusObserver is OpenObserver for a status, which must also describe a mesh without a majority.
func OpenStatusObserver(ctx context.Context, meshDirectory string, options meshclient.Options) (*meshclient.Observer, error) {
	return openObserver(ctx, meshDirectory, options, false)
}

func openObserver(ctx context.Context, meshDirectory string, options meshclient.Options, needsMajority bool) (*meshclient.Observer, error) {
	if meshdirectory.HasAdminDirectory(meshDirectory) {
		admin, err := openAdminReader(ctx, meshDirectory, options, needsMajority)
		if err != nil {
			return nil, err
		}
		return &admin.Observer, nil
	}
	return meshclient.Discover(ctx, meshDirectory, options, needsMajority)
}

// Mesh returns the mesh's name.
func (a *Admin) GetMeshName() string { return a.Mesh.Authority.Mesh }

// OpenWithoutAuthorityKey is Open for a rotation of that key.
func OpenWithoutAuthorityKey(meshDirectory string) (*Admin, error) {
	return openWith(meshdirectory.LoadMeshWithoutKeys, meshDirectory)
}

// OpenOffline is Open for operations on certificates and CAs only. It reads neither the authority's
// key nor the administrator's own identity, so that it can replace a lost identity.
func OpenOffline(meshDirectory string) (*Admin, error) {
	mesh, err := meshdirectory.LoadMeshWithoutKeys(meshDirectory)
	if err != nil {
		return nil, err
	}
	return New(mesh, meshclient.NewOffline(mesh)), nil
}
