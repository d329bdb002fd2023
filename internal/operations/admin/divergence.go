package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// unknownBook is a node's address book with a change that the admin directory lacks.
type unknownBook struct {
	*topology.AddressBook
	node topology.NodeID
}

func (a *Admin) newOutdatedError(node topology.NodeID, version uint64) error {
	return fmt.Errorf("the admin directory is out of date: it has address book version %d, and %s has another with version %d; %s",
		a.mesh.AddressBook.Version, node, version, meshdirectory.StaleAdminAdvice)
}

// fetchUnknownBooks compares contents. Each copy of the admin directory counts its own versions, so a
// higher one may lack the changes of a lower one. isInUse reports whether a node has all of this copy's changes.
func (a *Admin) fetchUnknownBooks(ctx context.Context, statuses []statusReply) (books []unknownBook, isInUse bool, err error) {
	own, nodes := &a.mesh.AddressBook, listAnswering(statuses)
	// Once most nodes have a rotation, a book of the superseded key, which may be stolen, no longer counts.
	if current := slices.DeleteFunc(slices.Clone(nodes), func(node topology.NodeID) bool {
		return findStatus(statuses, node).response.AddressBookVersion < topology.GetFirstVersion(len(a.mesh.Authority.Chain))
	}); 2*len(current) > len(nodes) {
		nodes = current
	}
	for _, result := range callEach(ctx, &a.Observer, nodes, nodeClient.GetAddressBook, new(qcmeshv1.GetAddressBookRequest)) {
		status := findStatus(statuses, result.node).response
		var book *topology.AddressBook
		err := result.err
		if err == nil {
			book, err = topology.OpenAddressBook(a.mesh.Genesis.Anchor, nil, result.response.SignedAddressBook)
		}
		if err != nil {
			if status.AddressBookVersion > own.Version || hasUnknownRevocation(own, status) {
				return nil, false, fmt.Errorf("%w; that node's book is unreadable: %w", a.newOutdatedError(result.node, status.AddressBookVersion), err)
			}
			continue
		}
		isInUse = isInUse || book.Includes(own)
		if book.Version > own.Version || !own.Includes(book) || book.Version == own.Version && !book.HasSameNodes(own) {
			books = append(books, unknownBook{book, result.node})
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

// joinReportedGenerations returns the highest minimum key generation that statuses have for each node. They include the
// revocations of a divergent book whose own nodes no longer answer. One that no command can have made is ignored.
func (a *Admin) joinReportedGenerations(statuses []statusReply) map[topology.NodeID]topology.KeyGeneration {
	generations, limit := map[topology.NodeID]topology.KeyGeneration{}, topology.GetMaxKeyGeneration(a.mesh.AddressBook.Version)
	for _, status := range statuses {
		for _, revocation := range status.response.GetKeyRevocations() {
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
func (a *Admin) mergeAddressBooks(ctx context.Context, statuses []statusReply) (isMerged bool, err error) {
	books, isInUse, err := a.fetchUnknownBooks(ctx, statuses)
	if err != nil {
		return false, err
	}
	merged := &a.mesh.AddressBook
	for _, book := range books {
		outdated := a.newOutdatedError(book.node, book.Version)
		switch {
		case (book.Version < merged.Version || isMerged && book.Version == merged.Version) && merged.Includes(book.AddressBook):
			continue
		case !topology.IsSameGeneration(book.Version, merged.Version) && book.Version < merged.Version:
			return false, fmt.Errorf("%w; to complete this copy's rotation instead, run `qcmesh authority rotate --discard-address-book`", outdated)
		case !topology.IsSameGeneration(book.Version, merged.Version) || !isInUse:
			return false, outdated
		}
		a.warnAboutRepeatedReplacements(merged, book.AddressBook)
		if merged, err = merged.Merge(a.layout, book.AddressBook); err != nil {
			return false, fmt.Errorf("%s has an address book from another copy of the admin directory: %w; stop the nodes of the wrong copy, and replace them", book.node, err)
		}
		isMerged = true
	}
	if !isMerged {
		return false, nil
	}
	if err := a.mesh.SaveMergedAddressBook(merged, a.reviewAdoption); err != nil {
		return false, err
	}
	a.useOwnAddressBook()
	a.ReportProgress("warning: the nodes have address books from two copies of the admin directory; version %d has the changes of both", a.addresses.Version)
	return true, nil
}

// warnAboutRepeatedReplacements names the nodes to which each book has given another key. The books do not say which is the later one.
func (a *Admin) warnAboutRepeatedReplacements(book, other *topology.AddressBook) {
	for node := range book.All() {
		first, second := book.GetKeys(node).MinGeneration, other.GetKeys(node).MinGeneration
		if kept := max(first, second); first != second && min(first, second) > 0 && !kept.IsRetired() {
			a.ReportProgress("warning: the address books have the key generations %d and %d for %s, and a merge keeps %d; replace the node again if its newest machine exits", first, second, node, kept)
		}
	}
}

// adoptAddressBook gives the admin directory the mesh's newest address book, and returns the statuses of its nodes.
func (a *Admin) adoptAddressBook(ctx context.Context) ([]statusReply, error) {
	current, statuses, err := a.surveyMesh(ctx)
	if previous := a.mesh.AddressBook.Version; err == nil && current.addresses.Version > previous {
		if err := a.mesh.AdoptAddressBook(current.book.signed, a.reviewAdoption); err != nil {
			return nil, err
		}
		a.Observer = *current
		a.ReportProgress("warning: the admin directory had address book version %d, and has adopted version %d from the mesh", previous, a.addresses.Version)
	}
	return statuses, err
}

// isMeshVisible reports whether a majority of every unretired group has answered, and so
// a node with each change that has reached a majority of any group.
func (a *Admin) isMeshVisible(statuses []statusReply) bool {
	answering := a.listAnsweringGroups(statuses)
	return !slices.ContainsFunc(statuses, func(status statusReply) bool {
		return !errors.Is(status.err, errRetired) && !slices.Contains(answering, a.layout.Group(status.node))
	})
}

func (a *Admin) listAnsweringGroups(statuses []statusReply) []topology.GroupID {
	return a.listGroupsWithMajority(statuses, func(status *qcmeshv1.GetStatusResponse) bool { return status != nil })
}
