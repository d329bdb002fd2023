package admin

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

// newOfflineObserver returns an observer of the address book of mesh, without credentials.
func newOfflineObserver(mesh *meshdirectory.Mesh) *Observer {
	return &Observer{
		Options: Options{Timeout: DefaultTimeout, ReportProgress: func(string, ...any) {}},
		layout:  mesh.GetLayout(), addresses: mesh.AddressBook, http: newHTTPClient(nil),
		book: bookSource{anchor: &mesh.Genesis.Anchor, chain: mesh.Authority.Chain},
	}
}

// useTLS makes later calls with config, and rejects the node keys that the known address book revokes.
func (o *Observer) useTLS(config *tls.Config) {
	revocations := new(credentials.NodeRevocations)
	for node, address := range o.addresses.All() {
		revocations.RevokeBelow(node.String(), address.Keys.MinGeneration)
	}
	o.http = newHTTPClient(revocations.RestrictConfig(config))
}

// Close closes the connections.
func (o *Observer) Close() error {
	o.http.CloseIdleConnections()
	if o.closeConnections != nil {
		o.closeConnections()
	}
	return nil
}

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

// listOwners returns the owners of groups, by group and slot.
func (o *Observer) listOwners(groups ...topology.GroupID) []topology.NodeID {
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

// errRetired is the status of a node that the mesh has retired, but the admin directory has not.
var errRetired = errors.New("its group is retired")

func (o *Observer) isRetired(group topology.GroupID) bool {
	return o.addresses.Find(o.layout.Owner(group, 0)).IsRetired()
}

// getGroupCount includes the retired groups, whose IDs are never reused.
func (o *Observer) getGroupCount() int { return o.addresses.CountGroups(o.layout) }

func (o *Observer) checkGroupExists(group topology.GroupID) error {
	if int(group) >= o.getGroupCount() {
		return fmt.Errorf("group %d does not exist, expected 0 to %d", group, o.getGroupCount()-1)
	}
	return nil
}

// readExportedLog is ReadRegistryLog for any identity.
func (c nodeClient) readExportedLog(ctx context.Context, request *qcmeshv1.ReadRegistryLogRequest) (*qcmeshv1.ReadRegistryLogResponse, error) {
	page, err := c.ExportRegistry(ctx, &qcmeshv1.ExportRegistryRequest{StartIndex: request.StartIndex, Local: request.Local})
	return &qcmeshv1.ReadRegistryLogResponse{Entries: page.GetEntries(), Checkpoint: page.GetCheckpoint()}, err
}
