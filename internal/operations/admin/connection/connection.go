// Package connection calls the nodes of a mesh for the operator's commands, with retries and timeouts, and reads their statuses.
package connection

import (
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/client"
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

// Connection has the nodes' addresses and the TLS identity with which commands call them.
// Calls may be concurrent, but not with a method that replaces either.
type Connection struct {
	Options
	layout    topology.Layout
	addresses []topology.Address
	identity  credentials.Identity
	http      *http.Client
}

// New returns a connection with the default options and without credentials. It contacts no node.
func New(layout topology.Layout, addresses []topology.Address) *Connection {
	options := Options{Timeout: DefaultTimeout, ReportProgress: func(string, ...any) {}}
	return &Connection{Options: options, layout: layout, addresses: addresses, http: newHTTPClient(nil)}
}

// OpenAdministrator returns a connection with the identity in the admin directory of mesh. It contacts no node.
func OpenAdministrator(mesh *meshdirectory.Mesh) (*Connection, error) {
	tlsCredentials, err := credentials.LoadCredentials(meshdirectory.GetAdminDirectory(mesh.Directory))
	if err != nil {
		return nil, fmt.Errorf("%w; run `qcmesh identity issue administrator/NAME --output DIR`, and copy its cert.pem and key.pem to the admin directory", err)
	}
	c := New(topology.Layout{Replicas: mesh.Genesis.Replicas}, mesh.AddressBook.Nodes)
	c.UseCredentials(tlsCredentials)
	return c, nil
}

// Open uses the admin directory if meshDirectory has one. Otherwise it
// uses the client directory, and asks the mesh for its topology.
func Open(ctx context.Context, meshDirectory string, options Options) (*Connection, error) {
	c, err := loadConnection(meshDirectory, options)
	if err != nil || meshdirectory.HasAdminDirectory(meshDirectory) {
		return c, err
	}
	response, err := c.FetchTopology(ctx)
	if err != nil {
		return nil, err
	}
	c.setTopology(response)
	return c, nil
}

// loadConnection contacts no node. From a client directory, the result has only the configured endpoints.
func loadConnection(meshDirectory string, options Options) (*Connection, error) {
	if meshdirectory.HasAdminDirectory(meshDirectory) {
		mesh, err := meshdirectory.LoadMesh(meshDirectory)
		if err != nil {
			return nil, err
		}
		c, err := OpenAdministrator(mesh)
		if err != nil {
			return nil, err
		}
		c.Options = options
		return c, nil
	}
	config, err := client.LoadConfig(meshdirectory.GetClientDirectory(meshDirectory))
	if err != nil {
		return nil, fmt.Errorf("load the mesh in directory %s: %w", meshDirectory, err)
	}
	c := &Connection{Options: options, http: newHTTPClient(config.TLS)}
	for _, endpoint := range config.Endpoints {
		c.addresses = append(c.addresses, topology.Address{API: endpoint})
	}
	return c, nil
}

func (c *Connection) setTopology(response *qcmeshv1.GetTopologyResponse) {
	c.layout, c.addresses = topology.Layout{Replicas: int(response.Replicas)}, nil
	for _, node := range response.Nodes {
		address := topology.Address{API: node.Endpoint, Site: node.Site}
		if slices.Contains(response.RetiredGroups, node.Group) {
			address = topology.Address{Keys: topology.KeyState{MinGeneration: topology.RetiredGeneration}}
		}
		c.addresses = append(c.addresses, address)
	}
}

func newHTTPClient(config *tls.Config) *http.Client {
	return &http.Client{Transport: &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true, TLSHandshakeTimeout: DefaultTimeout}}
}

// Close closes the connections.
func (c *Connection) Close() error {
	c.http.CloseIdleConnections()
	return nil
}

// NodeClient calls one node.
type NodeClient struct {
	qcmeshv1connect.VerifierServiceClient
	qcmeshv1connect.AdminServiceClient
}

// GetNodeClient returns a client whose calls have no timeout and no retries.
func (c *Connection) GetNodeClient(id topology.NodeID) NodeClient {
	url := "https://" + c.addresses[id].API
	return NodeClient{qcmeshv1connect.NewVerifierServiceClient(c.http, url), qcmeshv1connect.NewAdminServiceClient(c.http, url)}
}

// FetchTopology returns the nodes, and no placements, as the first node to answer knows them.
func (c *Connection) FetchTopology(ctx context.Context) (*qcmeshv1.GetTopologyResponse, error) {
	return CallAny(ctx, c, c.ListNodes(), NodeClient.GetTopology, &qcmeshv1.GetTopologyRequest{PlacementOffset: math.MaxUint32})
}

// UseCredentials makes later calls with tlsCredentials.
func (c *Connection) UseCredentials(tlsCredentials *credentials.Credentials) {
	c.identity = tlsCredentials.Identity()
	c.UseTLSConfig(tlsCredentials.ClientConfig())
}

// UseTLSConfig makes later calls with config. They also reject the node keys that the addresses revoke.
func (c *Connection) UseTLSConfig(config *tls.Config) {
	c.http = newHTTPClient(rejectRevokedServers(config, c.addresses))
}

// GetIdentity returns the identity of the last UseCredentials.
func (c *Connection) GetIdentity() credentials.Identity { return c.identity }

// Reload reads the TLS files again, and asks the known nodes and those of meshDirectory for the addresses.
func (c *Connection) Reload(ctx context.Context, meshDirectory string) error {
	loaded, err := loadConnection(meshDirectory, c.Options)
	if err != nil {
		return err
	}
	c.http.CloseIdleConnections()
	c.http = loaded.http
	loaded.addresses = slices.Concat(c.addresses, loaded.addresses)
	response, err := loaded.FetchTopology(ctx)
	if err == nil {
		c.setTopology(response)
	}
	return err
}
