// Package admin inspects and changes a running mesh. An Observer reads with any
// identity; an Admin also holds the authority's keys.
package admin

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/base/endpoint"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/ca"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// DefaultTimeout is the default of Options.Timeout.
const DefaultTimeout = 30 * time.Second

// Options control how operations wait.
type Options struct {
	// Timeout bounds each step of an operation, with its retries.
	Timeout time.Duration
	// ReportProgress receives lines about long operations, possibly concurrently.
	ReportProgress func(format string, arguments ...any)
	// WithoutQuorum lets a change of the address book proceed without a majority of the registry group.
	WithoutQuorum bool
	// AdoptedNodes are the nodes whose keys, addresses and retirement the admin directory may take from another copy's address book.
	AdoptedNodes []topology.NodeID
}

// Observer reads a mesh through its public API.
type Observer struct {
	Options
	layout    topology.Layout
	addresses topology.AddressBook
	book      bookSource
	http      *http.Client
	// closeConnections is set for a follower's observer.
	closeConnections func()
	// keyHolder is the value of authority.KeyHolderHeader, or empty without the authority's key.
	keyHolder string
}

// Admin acts as a mesh's authority.
type Admin struct {
	Observer
	mesh     *meshdirectory.Mesh
	identity credentials.Identity
	// isReader is set if there is no admin directory, and so no key and no journal.
	isReader bool
	// isClient is set if the identity may lack the methods of an auditor.
	isClient bool
	// logSource, if set, is the node whose log is read as it is, because the registry group may have no majority.
	logSource *topology.NodeID
	// journalDirectory, if set, replaces the admin directory's journal.
	journalDirectory string
	// lastLogSlot is the slot of the owner that returned the last page of the log. It is asked first for the next one.
	lastLogSlot atomic.Int64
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
	admin := newAdmin(mesh)
	admin.useCredentials(tlsCredentials)
	return admin, nil
}

// newAdmin returns an administrator without credentials.
func newAdmin(mesh *meshdirectory.Mesh) *Admin {
	return &Admin{mesh: mesh, Observer: Observer{
		Options:   Options{Timeout: DefaultTimeout, ReportProgress: func(string, ...any) {}},
		layout:    mesh.GetLayout(),
		addresses: mesh.AddressBook,
		book:      bookSource{version: mesh.AddressBook.Version, anchor: &mesh.Genesis.Anchor, chain: mesh.Authority.Chain},
		http:      newHTTPClient(nil),
	}}
}

// OpenObserver uses the admin directory if meshDirectory has one. Otherwise it uses the client directory,
// and asks the mesh for its topology. It fails unless enough nodes answer to rule out a revoked one.
func OpenObserver(ctx context.Context, meshDirectory string, options Options) (*Observer, error) {
	return openObserver(ctx, meshDirectory, options, true)
}

// OpenStatusObserver is OpenObserver for a status, which must also describe a mesh without a majority.
func OpenStatusObserver(ctx context.Context, meshDirectory string, options Options) (*Observer, error) {
	return openObserver(ctx, meshDirectory, options, false)
}

func openObserver(ctx context.Context, meshDirectory string, options Options, needsMajority bool) (*Observer, error) {
	if meshdirectory.HasAdminDirectory(meshDirectory) {
		admin, err := openAdminReader(ctx, meshDirectory, options, needsMajority)
		if err != nil {
			return nil, err
		}
		return &admin.Observer, nil
	}
	config, err := client.LoadConfig(meshdirectory.GetClientDirectory(meshDirectory))
	if err != nil {
		return nil, fmt.Errorf("load the mesh in directory %s: %w", meshDirectory, err)
	}
	if err := endpoint.ValidateList(config.Endpoints); err != nil {
		return nil, fmt.Errorf("%s: %w", getSettingsPath(meshDirectory), err)
	}
	observer := &Observer{Options: options, http: newHTTPClient(config.TLS)}
	for _, address := range config.Endpoints {
		observer.addresses.Nodes = append(observer.addresses.Nodes, topology.Address{API: address})
	}
	if err := observer.discoverMesh(ctx, config.Replicas, needsMajority); err != nil {
		return nil, err
	}
	return observer, nil
}

// Close closes the connections.
func (o *Observer) Close() error {
	o.http.CloseIdleConnections()
	if o.closeConnections != nil {
		o.closeConnections()
	}
	return nil
}

// CA returns the mesh's certificate authority.
func (a *Admin) CA() *ca.CA { return a.mesh.CA }

// Mesh returns the mesh's name.
func (a *Admin) Mesh() string { return a.mesh.Authority.Mesh }

// nodeClient calls one node.
type nodeClient struct {
	qcmeshv1connect.VerifierServiceClient
	qcmeshv1connect.AdminServiceClient
}

func (o *Observer) getNodeClient(id topology.NodeID) nodeClient {
	url := "https://" + o.addresses.Find(id).API
	return nodeClient{qcmeshv1connect.NewVerifierServiceClient(o.http, url), qcmeshv1connect.NewAdminServiceClient(keyHolderClient{o.http, o.keyHolder}, url)}
}

// keyHolderClient adds authority.KeyHolderHeader to each request.
type keyHolderClient struct {
	client    *http.Client
	keyHolder string
}

func (c keyHolderClient) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set(authority.KeyHolderHeader, c.keyHolder)
	return c.client.Do(request)
}

// listGroups omits the retired groups.
func (o *Observer) listGroups() []topology.GroupID {
	var groups []topology.GroupID
	for group := range topology.GroupID(o.getGroupCount()) {
		if !o.isRetired(group) {
			groups = append(groups, group)
		}
	}
	return groups
}

// listNodes omits the nodes of retired groups.
func (o *Observer) listNodes() []topology.NodeID {
	return slices.DeleteFunc(o.addresses.ListMembers(), func(id topology.NodeID) bool { return o.addresses.Find(id).IsRetired() })
}

func (o *Observer) listOwners(group topology.GroupID) []topology.NodeID {
	return o.layout.ListOwners(group)
}

func (o *Observer) listOwnersOfGroups(groups []topology.GroupID) []topology.NodeID {
	return o.layout.ListOwners(groups...)
}

// isUncounted reports whether id is an added owner that counts in no quorum yet.
func (o *Observer) isUncounted(id topology.NodeID) bool {
	return id.IsAdded() && !o.layout.HasAddedOwner
}

// getGroup also knows the group of an added owner that counts in no quorum yet.
func (o *Observer) getGroup(id topology.NodeID) topology.GroupID {
	if id.IsAdded() {
		return topology.GrownLayout.Group(id)
	}
	return o.layout.Group(id)
}

// discoverGroup takes the mesh's newest addresses if the known ones lack group, which another copy of the admin directory may have added.
func (o *Observer) discoverGroup(ctx context.Context, group topology.GroupID) error {
	if int(group) < o.getGroupCount() {
		return nil
	}
	current, _, err := o.surveyMesh(ctx)
	*o = *current
	return err
}

// ResolveNodeID parses the ID of a node of this mesh.
func (o *Observer) ResolveNodeID(ctx context.Context, text string) (topology.NodeID, error) {
	id, err := topology.ParseNodeID(text)
	if err == nil && !o.addresses.Has(id) {
		var current *Observer
		current, _, err = o.surveyMesh(ctx)
		*o = *current
	}
	if err == nil && !o.addresses.Has(id) {
		return 0, fmt.Errorf("%s does not exist, expected node-0 to node-%d, or an added owner from `qcmesh topology`", id, len(o.addresses.Nodes)-1)
	}
	if err == nil && o.addresses.Find(id).IsRetired() {
		return 0, fmt.Errorf("%s is in group %d, which is retired", id, o.getGroup(id))
	}
	return id, err
}

// FetchTopology returns the nodes, and no placements, as the first node to answer knows them.
func (o *Observer) FetchTopology(ctx context.Context) (*qcmeshv1.GetTopologyResponse, error) {
	return callAny(ctx, o, o.listNodes(), nodeClient.GetTopology, &qcmeshv1.GetTopologyRequest{PlacementOffset: math.MaxUint32})
}
