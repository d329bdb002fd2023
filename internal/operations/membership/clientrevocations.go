package membership

import (
	"context"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// bookFetchTimeout bounds the delay of a command that also works without the mesh.
const bookFetchTimeout = 2 * time.Second

// FetchSignedBooks returns the address books of nodes, group by group until it has as many as form a majority.
// It returns none without the administrator's own identity, which the caller may be replacing.
func (a *Manager) FetchSignedBooks(ctx context.Context) (books []*topology.AddressBook) {
	tlsCredentials, err := credentials.LoadCredentials(meshdirectory.GetAdminDirectory(a.Mesh.Directory))
	if err != nil {
		return nil
	}
	observer := a.Observer
	observer.UseTLS(tlsCredentials.ClientConfig())
	defer observer.Close()
	ctx, cancel := a.StartCallTimeout(ctx, bookFetchTimeout, a.ListNodes()...)
	defer cancel()
	for _, group := range a.ListGroups() {
		for _, result := range meshclient.CallEach(ctx, &observer, a.ListOwners(group), meshclient.NodeClient.GetAddressBook, new(qcmeshv1.GetAddressBookRequest)) {
			if book, err := topology.OpenAddressBook(a.Mesh.Genesis.Anchor, a.Mesh.Authority.Chain, result.Response.GetSignedAddressBook()); err == nil {
				books = append(books, book)
			}
		}
		if len(books) >= a.Layout.Majority() || ctx.Err() != nil {
			break
		}
	}
	return books
}

// dropAbandonedRevocations removes from the mesh's revocation files the revocations that no node has.
// It does nothing while a node with a valid key is silent, because that node may have them.
func (a *Manager) dropAbandonedRevocations(statuses []meshclient.StatusReply) error {
	if a.hasSilentNode(statuses) {
		return nil
	}
	return a.Mesh.UpdateRevocationFiles()
}

// hasSilentNode reports whether a node with a valid key has not answered.
func (a *Manager) hasSilentNode(statuses []meshclient.StatusReply) bool {
	return slices.ContainsFunc(statuses, func(status meshclient.StatusReply) bool {
		return status.Err != nil && !a.Addresses.Find(status.Node).Keys.AwaitsReplacement
	})
}

// JoinPossibleGenerations is JoinReportedGenerations with the entries of the mesh's revocation files, if a silent node may have them.
func (a *Manager) JoinPossibleGenerations(statuses []meshclient.StatusReply) map[topology.NodeID]topology.KeyGeneration {
	generations := a.JoinReportedGenerations(statuses)
	if !a.hasSilentNode(statuses) {
		return generations
	}
	// An unreadable file must not keep a stolen authority key valid.
	recorded, _ := meshdirectory.ReadRecordedRevocations(a.Mesh.Directory)
	for name, generation := range recorded.MinKeyGenerations {
		if node, _ := topology.ParseNodeID(name); generation <= topology.GetMaxKeyGeneration(a.Mesh.AddressBook.Version) {
			generations[node] = max(generations[node], generation)
		}
	}
	return generations
}
