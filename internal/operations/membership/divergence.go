package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// unknownBook is a node's address book with a change that the admin directory lacks.
type unknownBook struct {
	*topology.AddressBook
	Node topology.NodeID
}

func (a *Manager) NewOutdatedError(node topology.NodeID, version uint64) error {
	return fmt.Errorf("the admin directory is out of date: it has address book version %d, and %s has another with version %d; %s",
		a.Mesh.AddressBook.Version, node, version, meshdirectory.StaleAdminAdvice)
}

// FetchUnknownBooks compares contents. Each copy of the admin directory counts its own versions, so a
// higher one may lack the changes of a lower one. isInUse reports whether a node has all of this copy's changes.
func (a *Manager) FetchUnknownBooks(ctx context.Context, statuses []meshclient.StatusReply) (books []unknownBook, isInUse bool, err error) {
	own, nodes := &a.Mesh.AddressBook, meshclient.ListAnswering(statuses)
	// Once most nodes have a rotation, a book of the superseded key, which may be stolen, no longer counts.
	if current := slices.DeleteFunc(slices.Clone(nodes), func(node topology.NodeID) bool {
		return meshclient.FindStatus(statuses, node).Response.AddressBookVersion < topology.GetFirstVersion(len(a.Mesh.Authority.Chain))
	}); 2*len(current) > len(nodes) {
		nodes = current
	}
	for _, result := range meshclient.CallEach(ctx, &a.Observer, nodes, meshclient.NodeClient.GetAddressBook, new(qcmeshv1.GetAddressBookRequest)) {
		status := meshclient.FindStatus(statuses, result.Node).Response
		var book *topology.AddressBook
		err := result.Err
		if err == nil {
			book, err = topology.OpenAddressBook(a.Mesh.Genesis.Anchor, nil, result.Response.SignedAddressBook)
		}
		if err != nil {
			if status.AddressBookVersion > own.Version || hasUnknownRevocation(own, status) {
				return nil, false, fmt.Errorf("%w; that node's book is unreadable: %w", a.NewOutdatedError(result.Node, status.AddressBookVersion), err)
			}
			continue
		}
		isInUse = isInUse || book.Includes(own)
		if book.Version > own.Version || !own.Includes(book) || book.Version == own.Version && !book.HasSameNodes(own) {
			books = append(books, unknownBook{book, result.Node})
		}
	}
	return books, isInUse, ctx.Err()
}

func hasUnknownRevocation(book *topology.AddressBook, status *qcmeshv1.GetStatusResponse) bool {
	return slices.ContainsFunc(status.KeyRevocations, func(revocation *qcmeshv1.KeyRevocation) bool {
		node, err := topology.ParseNodeID(revocation.NodeId)
		// Generation 1 is a revocation in the registry log, which no address book has.
		return err == nil && topology.KeyGeneration(revocation.MinKeyGeneration) > max(book.GetKeys(node).MinGeneration, 1)
	})
}

// JoinReportedGenerations returns the highest minimum key generation that statuses have for each node. They include the
// revocations of a divergent book whose own nodes no longer answer. One that no command can have made is ignored.
func (a *Manager) JoinReportedGenerations(statuses []meshclient.StatusReply) map[topology.NodeID]topology.KeyGeneration {
	generations, limit := map[topology.NodeID]topology.KeyGeneration{}, topology.GetMaxKeyGeneration(a.Mesh.AddressBook.Version)
	for _, status := range statuses {
		for _, revocation := range status.Response.GetKeyRevocations() {
			generation := topology.KeyGeneration(revocation.MinKeyGeneration)
			if node, err := topology.ParseNodeID(revocation.NodeId); err == nil && generation <= limit {
				generations[node] = max(generations[node], generation)
			}
		}
	}
	return generations
}

// mergeAddressBooks adds the nodes' unknown revocations and groups to the admin directory's book, if
// the mesh uses both. If no node has this copy's changes, the copy is outdated or a rehearsal's.
func (a *Manager) mergeAddressBooks(ctx context.Context, statuses []meshclient.StatusReply) (isMerged bool, err error) {
	books, isInUse, err := a.FetchUnknownBooks(ctx, statuses)
	if err != nil {
		return false, err
	}
	merged := &a.Mesh.AddressBook
	for _, book := range books {
		outdated := a.NewOutdatedError(book.Node, book.Version)
		switch {
		case (book.Version < merged.Version || isMerged && book.Version == merged.Version) && merged.Includes(book.AddressBook):
			continue
		case !topology.IsSameGeneration(book.Version, merged.Version) && book.Version < merged.Version:
			return false, fmt.Errorf("%w; to complete this copy's rotation instead, run `qcmesh authority rotate --discard-address-book`", outdated)
		case !topology.IsSameGeneration(book.Version, merged.Version) || !isInUse:
			return false, outdated
		}
		a.warnAboutRepeatedReplacements(merged, book.AddressBook)
		if merged, err = merged.Merge(a.Layout, book.AddressBook); err != nil {
			return false, fmt.Errorf("%s has an address book from another copy of the admin directory: %w; stop the nodes of the wrong copy, and replace them", book.Node, err)
		}
		isMerged = true
	}
	if !isMerged {
		return false, nil
	}
	if err := a.Mesh.SaveMergedAddressBook(merged, a.reviewAdoption); err != nil {
		return false, err
	}
	a.UseOwnAddressBook()
	a.ReportProgress("warning: the nodes have address books from two copies of the admin directory; version %d has the changes of both", a.Addresses.Version)
	return true, nil
}

// warnAboutRepeatedReplacements names the nodes to which each book has given another key. The books do not say which is the later one.
func (a *Manager) warnAboutRepeatedReplacements(book, other *topology.AddressBook) {
	for node := range book.All() {
		first, second := book.GetKeys(node).MinGeneration, other.GetKeys(node).MinGeneration
		if kept := max(first, second); first != second && min(first, second) > 0 && !kept.IsRetired() {
			a.ReportProgress("warning: the address books have the key generations %d and %d for %s, and a merge keeps %d; replace the node again if its newest machine exits", first, second, node, kept)
		}
	}
}

// adoptAddressBook gives the admin directory the mesh's newest address book, and returns the statuses of its nodes.
func (a *Manager) adoptAddressBook(ctx context.Context) ([]meshclient.StatusReply, error) {
	current, statuses, err := a.SurveyMesh(ctx)
	if previous := a.Mesh.AddressBook.Version; err == nil && current.Addresses.Version > previous {
		if err := a.Mesh.AdoptAddressBook(current.Source.Signed, a.reviewAdoption); err != nil {
			return nil, err
		}
		a.Observer = *current
		a.ReportProgress("warning: the admin directory had address book version %d, and has adopted version %d from the mesh", previous, a.Addresses.Version)
	}
	return statuses, err
}

// isMeshVisible reports whether a majority of every unretired group has answered, and so
// a node with each change that has reached a majority of any group.
func (a *Manager) isMeshVisible(statuses []meshclient.StatusReply) bool {
	answering := a.listAnsweringGroups(statuses)
	return !slices.ContainsFunc(statuses, func(status meshclient.StatusReply) bool {
		return !errors.Is(status.Err, meshclient.ErrRetired) && !slices.Contains(answering, a.Layout.Group(status.Node))
	})
}

func (a *Manager) listAnsweringGroups(statuses []meshclient.StatusReply) []topology.GroupID {
	return a.ListGroupsWithMajority(statuses, func(status *qcmeshv1.GetStatusResponse) bool { return status != nil })
}
