// Package meshclient calls the nodes of a running mesh with any identity. It follows their addresses and revocations, and summarizes their statuses.
package meshclient

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/topology"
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
}

// Observer reads a mesh through its public API.
type Observer struct {
	Options
	Layout    topology.Layout
	Addresses topology.AddressBook
	Source    bookSource
	HTTP      *http.Client
	// closeConnections is set for a follower's observer.
	closeConnections func()
	// KeyHolder is the value of authority.KeyHolderHeader, or empty without the authority's key.
	KeyHolder string
}

// NewOffline returns an observer of the address book of mesh, without credentials.
func NewOffline(mesh *meshdirectory.Mesh) *Observer {
	return &Observer{
		Options: Options{Timeout: DefaultTimeout, ReportProgress: func(string, ...any) {}},
		Layout:  mesh.GetLayout(), Addresses: mesh.AddressBook, HTTP: newHTTPClient(nil),
		Source: bookSource{anchor: &mesh.Genesis.Anchor, Chain: mesh.Authority.Chain},
	}
}

// UseTLS makes later calls with config, and rejects the node keys that the known address book revokes.
func (o *Observer) UseTLS(config *tls.Config) {
	revocations := new(credentials.NodeRevocations)
	for node, address := range o.Addresses.All() {
		revocations.RevokeBelow(node.String(), address.Keys.MinGeneration)
	}
	o.HTTP = newHTTPClient(revocations.RestrictConfig(config))
}

// Close closes the connections.
func (o *Observer) Close() error {
	o.HTTP.CloseIdleConnections()
	if o.closeConnections != nil {
		o.closeConnections()
	}
	return nil
}

// NodeClient calls one node.
type NodeClient struct {
	qcmeshv1connect.VerifierServiceClient
	qcmeshv1connect.AdminServiceClient
}

func (o *Observer) GetNodeClient(id topology.NodeID) NodeClient {
	url := "https://" + o.Addresses.Find(id).API
	return NodeClient{qcmeshv1connect.NewVerifierServiceClient(o.HTTP, url), qcmeshv1connect.NewAdminServiceClient(keyHolderClient{o.HTTP, o.KeyHolder}, url)}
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

// ListGroups omits the retired groups.
func (o *Observer) ListGroups() []topology.GroupID {
	var groups []topology.GroupID
	for group := range topology.GroupID(o.GetGroupCount()) {
		if !o.IsRetired(group) {
			groups = append(groups, group)
		}
	}
	return groups
}

// ListNodes omits the nodes of retired groups.
func (o *Observer) ListNodes() []topology.NodeID {
	return slices.DeleteFunc(o.Addresses.ListMembers(), func(id topology.NodeID) bool { return o.Addresses.Find(id).IsRetired() })
}

// ListNodesWithUncounted is ListNodes with the added owners that count in no quorum yet.
func (o *Observer) ListNodesWithUncounted() []topology.NodeID {
	return slices.DeleteFunc(o.Addresses.ListNodes(), func(id topology.NodeID) bool { return o.Addresses.Find(id).IsRetired() })
}

// ListOwners returns the owners of groups, by group and slot.
func (o *Observer) ListOwners(groups ...topology.GroupID) []topology.NodeID {
	return o.Layout.ListOwners(groups...)
}

// IsUncounted reports whether id is an added owner that counts in no quorum yet.
func (o *Observer) IsUncounted(id topology.NodeID) bool {
	return id.IsAdded() && !o.Layout.HasAddedOwner
}

// GetGroup also knows the group of an added owner that counts in no quorum yet.
func (o *Observer) GetGroup(id topology.NodeID) topology.GroupID {
	if id.IsAdded() {
		return topology.GrownLayout.Group(id)
	}
	return o.Layout.Group(id)
}

// DiscoverGroup takes the mesh's newest addresses if the known ones lack group, which another copy of the admin directory may have added.
func (o *Observer) DiscoverGroup(ctx context.Context, group topology.GroupID) error {
	if int(group) < o.GetGroupCount() {
		return nil
	}
	current, _, err := o.SurveyMesh(ctx)
	*o = *current
	return err
}

// ResolveNodeID parses the ID of a node of this mesh.
func (o *Observer) ResolveNodeID(ctx context.Context, text string) (topology.NodeID, error) {
	id, err := topology.ParseNodeID(text)
	if err == nil && !o.Addresses.Has(id) {
		var current *Observer
		current, _, err = o.SurveyMesh(ctx)
		*o = *current
	}
	if err == nil && !o.Addresses.Has(id) {
		return 0, fmt.Errorf("%s does not exist, expected node-0 to node-%d, or an added owner from `qcmesh topology`", id, len(o.Addresses.Nodes)-1)
	}
	if err == nil && o.Addresses.Find(id).IsRetired() {
		return 0, fmt.Errorf("%s is in group %d, which is retired", id, o.GetGroup(id))
	}
	return id, err
}

// FetchTopology returns the nodes, and no placements, as the first node to answer knows them.
func (o *Observer) FetchTopology(ctx context.Context) (*qcmeshv1.GetTopologyResponse, error) {
	return CallAny(ctx, o, o.ListNodes(), NodeClient.GetTopology, &qcmeshv1.GetTopologyRequest{PlacementOffset: math.MaxUint32})
}

// ErrRetired is the status of a node that the mesh has retired, but the admin directory has not.
var ErrRetired = errors.New("its group is retired")

func (o *Observer) IsRetired(group topology.GroupID) bool {
	return o.Addresses.Find(o.Layout.Owner(group, 0)).IsRetired()
}

// GetGroupCount includes the retired groups, whose IDs are never reused.
func (o *Observer) GetGroupCount() int { return o.Addresses.CountGroups(o.Layout) }

func (o *Observer) CheckGroupExists(group topology.GroupID) error {
	if int(group) >= o.GetGroupCount() {
		return fmt.Errorf("group %d does not exist, expected 0 to %d", group, o.GetGroupCount()-1)
	}
	return nil
}

// ReadExportedLog is ReadRegistryLog for any identity.
func (c NodeClient) ReadExportedLog(ctx context.Context, request *qcmeshv1.ReadRegistryLogRequest) (*qcmeshv1.ReadRegistryLogResponse, error) {
	page, err := c.ExportRegistry(ctx, &qcmeshv1.ExportRegistryRequest{StartIndex: request.StartIndex, Local: request.Local})
	return &qcmeshv1.ReadRegistryLogResponse{Entries: page.GetEntries(), Checkpoint: page.GetCheckpoint()}, err
}
