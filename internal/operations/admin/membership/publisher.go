package membership

import (
	"cmp"
	"context"
	"fmt"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin/connection"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// Publisher signs the admin directory's address book, and delivers it to the nodes.
type Publisher struct {
	connection *connection.Connection
	mesh       *meshdirectory.Mesh
}

// NewPublisher contacts no node.
func NewPublisher(c *connection.Connection, mesh *meshdirectory.Mesh) *Publisher {
	return &Publisher{connection: c, mesh: mesh}
}

// FetchStatusesForChange fails if a node has a newer address book than the admin
// directory, or if the mesh has another one with the same version.
func (p *Publisher) FetchStatusesForChange(ctx context.Context) ([]connection.StatusReply, error) {
	statuses := p.connection.FetchStatuses(ctx, p.connection.ListNodes())
	for _, status := range statuses {
		if version := status.Response.GetAddressBookVersion(); version > p.mesh.AddressBook.Version {
			return nil, fmt.Errorf("the admin directory is out of date: it has address book version %d, and %s has %d; %s",
				p.mesh.AddressBook.Version, status.Node, version, meshdirectory.StaleAdminAdvice)
		}
	}
	return statuses, cmp.Or(p.checkAddressBookAccepted(ctx, statuses), ctx.Err())
}

// checkAddressBookAccepted fails if all nodes that have the version of the admin
// directory's address book reject that book. If only some do, the next change ends the conflict.
func (p *Publisher) checkAddressBookAccepted(ctx context.Context, statuses []connection.StatusReply) (rejection error) {
	request := &qcmeshv1.InstallAddressBookRequest{SignedAddressBook: p.mesh.Authority.Sign(&p.mesh.AddressBook)}
	var nodes []topology.NodeID
	for _, status := range statuses {
		if status.Response.GetAddressBookVersion() == p.mesh.AddressBook.Version {
			nodes = append(nodes, status.Node)
		}
	}
	for _, result := range connection.CallEach(ctx, p.connection, nodes, connection.NodeClient.InstallAddressBook, request) {
		if result.Err == nil {
			return nil
		}
		if connection.IsPermanent(result.Err) {
			rejection = fmt.Errorf("the admin directory is out of date: %s: %w; %s", result.Node, result.Err, meshdirectory.StaleAdminAdvice)
		}
	}
	return rejection
}

// publishChange adopts and publishes the address book that p.mesh has just written.
func (p *Publisher) publishChange(ctx context.Context) (warnings []string) {
	p.connection.SetAddresses(p.mesh.AddressBook.Nodes)
	warnings = p.mesh.ListPlacementWarnings()
	if p.PublishAddressBook(ctx) == 0 {
		warnings = append(warnings, "no node has received the new addresses; run `qcmesh topology activate` once the mesh runs")
	}
	return warnings
}

// PublishAddressBook returns the number of nodes that have stored the address
// book. They gossip it to the others.
func (p *Publisher) PublishAddressBook(ctx context.Context) (nodeCount int) {
	for _, result := range p.InstallAddressBook(ctx) {
		if result.Err == nil {
			nodeCount++
		}
	}
	return nodeCount
}

// InstallAddressBook sends the admin directory's address book once to each node.
func (p *Publisher) InstallAddressBook(ctx context.Context) []connection.Reply[qcmeshv1.InstallAddressBookResponse] {
	request := &qcmeshv1.InstallAddressBookRequest{SignedAddressBook: p.mesh.Authority.Sign(&p.mesh.AddressBook)}
	return connection.CallEach(ctx, p.connection, p.connection.ListNodes(), connection.NodeClient.InstallAddressBook, request)
}

// WaitForAddressBook waits until nodes have this administrator's address book.
func (p *Publisher) WaitForAddressBook(ctx context.Context, nodes []topology.NodeID) error {
	return p.connection.WaitForNodes(ctx, nodes, func(status *qcmeshv1.GetStatusResponse) error {
		if expected := p.mesh.AddressBook.Version; status.AddressBookVersion < expected {
			return fmt.Errorf("the address book has version %d, expected %d", status.AddressBookVersion, expected)
		}
		return nil
	})
}
