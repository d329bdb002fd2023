package admin

import (
	"context"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// bookFetchTimeout bounds the delay of a command that also works without the mesh.
const bookFetchTimeout = 2 * time.Second

// fetchSignedBooks returns the address books of nodes, group by group until it has as many as form a majority.
// It returns none without the administrator's own identity, which the caller may be replacing.
func (a *Admin) fetchSignedBooks(ctx context.Context) (books []*topology.AddressBook) {
	tlsCredentials, err := credentials.LoadCredentials(meshdirectory.GetAdminDirectory(a.mesh.Directory))
	if err != nil {
		return nil
	}
	observer := a.Observer
	observer.useTLS(tlsCredentials.ClientConfig())
	defer observer.Close()
	ctx, cancel := a.startCallTimeout(ctx, bookFetchTimeout, a.listNodes()...)
	defer cancel()
	for _, group := range a.listGroups() {
		for _, result := range callEach(ctx, &observer, a.listOwners(group), nodeClient.GetAddressBook, new(qcmeshv1.GetAddressBookRequest)) {
			if book, err := topology.OpenAddressBook(a.mesh.Genesis.Anchor, a.mesh.Authority.Chain, result.response.GetSignedAddressBook()); err == nil {
				books = append(books, book)
			}
		}
		if len(books) >= a.layout.Majority() || ctx.Err() != nil {
			break
		}
	}
	return books
}

// dropAbandonedRevocations removes from the mesh's client directory the revocations that no node has.
// It does nothing while a node with a valid key is silent, because that node may have them.
func (a *Admin) dropAbandonedRevocations(statuses []statusReply) error {
	if a.hasSilentNode(statuses) {
		return nil
	}
	return a.mesh.UpdateClientRevocations()
}

// hasSilentNode reports whether a node with a valid key has not answered.
func (a *Admin) hasSilentNode(statuses []statusReply) bool {
	return slices.ContainsFunc(statuses, func(status statusReply) bool {
		return status.err != nil && !a.addresses.Find(status.node).Keys.AwaitsReplacement
	})
}

// joinPossibleGenerations is joinReportedGenerations with the revocations of the mesh's client directory, if a silent node may have them.
func (a *Admin) joinPossibleGenerations(statuses []statusReply) map[topology.NodeID]topology.KeyGeneration {
	generations := a.joinReportedGenerations(statuses)
	if !a.hasSilentNode(statuses) {
		return generations
	}
	// An unreadable file must not keep a stolen authority key valid.
	listed, _ := credentials.ReadRevokedNodes(meshdirectory.GetClientDirectory(a.mesh.Directory))
	for name, generation := range listed {
		if node, _ := topology.ParseNodeID(name); generation <= topology.GetMaxKeyGeneration(a.mesh.AddressBook.Version) {
			generations[node] = max(generations[node], generation)
		}
	}
	return generations
}
