package admin

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// rotationPlan says what a rotation keeps of the address books that it discards. Such a book may be
// a thief's, or have the operator's own changes that are missing from a backup of the admin directory.
type rotationPlan struct {
	book topology.AddressBook
	// unusedGroups are in the registry and a discarded book, and have no records.
	unusedGroups []topology.GroupID
	// usedGroups are only in a discarded book, and may have records.
	usedGroups []topology.GroupID
	// retiredGroups are rightly retired in a discarded book.
	retiredGroups []topology.GroupID
	// keptGroups were unusedGroups of an interrupted rotation, and may have records by now.
	keptGroups []topology.GroupID
}

// fetchDiscardedBooks returns the nodes' address books that the admin directory lacks.
func (a *Admin) fetchDiscardedBooks(ctx context.Context, statuses []statusReply, canDiscard bool) ([]*topology.AddressBook, error) {
	unknown, _, err := a.fetchUnknownBooks(ctx, statuses)
	var books []*topology.AddressBook
	for _, book := range unknown {
		switch outdated := a.newOutdatedError(book.node, book.Version); {
		case book.Version >= topology.GetFirstVersion(len(a.mesh.Authority.Chain)+1):
			return nil, outdated
		case !canDiscard:
			return nil, fmt.Errorf("%w; if a stolen key signed that version, or this copy has begun a rotation, pass --discard-address-book", outdated)
		}
		books = append(books, book.AddressBook)
	}
	return books, err
}

func (a *Admin) planRotation(ctx context.Context, options RotationOptions, recoveryKey ed25519.PrivateKey) (*rotationPlan, error) {
	statuses := a.fetchStatuses(ctx, a.listNodes())
	if err := checkAdmitted(statuses); err != nil {
		return nil, err
	}
	books, err := a.fetchDiscardedBooks(ctx, statuses, options.DiscardNewerAddressBook)
	if err != nil {
		return nil, err
	}
	plan := &rotationPlan{book: topology.AddressBook{Nodes: slices.Clone(a.addresses)}}
	discarded := joinAddressBooks(books)
	if pending := a.mesh.ListDiscardedGroups(); options.DiscardNewerAddressBook && len(books)+len(pending) > 0 {
		states := a.fetchGroupStates(ctx, statuses, discarded, recoveryKey)
		plan.classifyGroups(a.layout, discarded, states)
		plan.classifyPendingGroups(a.layout, pending, states)
	}
	// A group without records may be a thief's that never runs again.
	required := slices.DeleteFunc(slices.Clone(statuses), func(status statusReply) bool { return slices.Contains(plan.unusedGroups, a.layout.Group(status.node)) })
	// From here on the groups that only a discarded book has count too, because they may be the only holders of a revocation.
	a, statuses = a.surveyAddedNodes(ctx, plan.book.Nodes, discarded, statuses)
	if !a.areActiveGroupsVisible(ctx, required) {
		if err := a.checkReinstatedNodes(required, books, options.ReinstatedNodes); err != nil {
			return nil, err
		}
		if err := a.revokeUnconfirmedKeys(ctx, plan, required, options); err != nil {
			return nil, err
		}
	}
	answering := a.listAnsweringGroups(statuses)
	if silent := slices.DeleteFunc(slices.Clone(plan.usedGroups), func(group topology.GroupID) bool { return slices.Contains(answering, group) }); len(silent) > 0 {
		if err := options.Confirm(ctx, fmt.Sprintf("groups %v of the discarded address book have no running majority, so the rotation undoes "+
			"any revocation that only they have and client/ lacks; start their nodes, or repeat such revocations afterwards", silent)); err != nil {
			return nil, err
		}
	}
	if reported := a.buildReportedBook(statuses, &plan.book, books); reported != nil {
		books = append([]*topology.AddressBook{reported}, books...)
	}
	if len(plan.retiredGroups) > 0 {
		plan.book.Retire(a.layout, plan.retiredGroups)
	}
	if len(plan.usedGroups) > 0 {
		if err := options.Confirm(ctx, fmt.Sprintf("groups %v stay at the discarded address book's addresses, because they may have records; "+
			"unless those machines are yours, replace their nodes and restore them before you restart the mesh", plan.usedGroups)); err != nil {
			return nil, err
		}
	}
	if revoked := plan.keepRevocations(joinAddressBooks(books), options.ReinstatedNodes); len(revoked) > 0 {
		return plan, options.Confirm(ctx, fmt.Sprintf("the keys that the discarded address book revokes for %v stay revoked; "+
			"add the nodes that only a thief revoked to --reinstate", revoked))
	}
	return plan, ctx.Err()
}

// classifyGroups appends to p.book the groups of discarded that may be activated, and decides what becomes of each.
func (p *rotationPlan) classifyGroups(layout topology.Layout, discarded *topology.AddressBook, states groupStates) {
	ownCount := len(p.book.Nodes) / layout.Replicas
	for group := range topology.GroupID(len(discarded.Nodes) / layout.Replicas) {
		if states.isInactive(group) {
			break
		}
		isAdded := int(group) >= ownCount
		if isAdded {
			for _, address := range discarded.Nodes[layout.Owner(group, 0):][:layout.Replicas] {
				address.Keys, address.MinProgress = topology.KeyState{}, topology.Progress{}
				p.book.Nodes = append(p.book.Nodes, address)
			}
		}
		switch {
		case p.book.IsRetired(layout, group):
		case discarded.IsRetired(layout, group) && states.retirable[group]:
			p.retiredGroups = append(p.retiredGroups, group)
		case isAdded && states.unused[group]:
			p.unusedGroups = append(p.unusedGroups, group)
		case isAdded:
			p.usedGroups = append(p.usedGroups, group)
		}
	}
}

// classifyPendingGroups decides what becomes of the groups that an interrupted rotation did not retire.
func (p *rotationPlan) classifyPendingGroups(layout topology.Layout, pending []topology.GroupID, states groupStates) {
	for _, group := range pending {
		switch {
		case p.book.IsRetired(layout, group), slices.Contains(p.retiredGroups, group):
		case states.unused[group]:
			p.unusedGroups = append(p.unusedGroups, group)
		default:
			p.keptGroups = append(p.keptGroups, group)
		}
	}
}

// surveyAddedNodes returns a copy of a that has the addresses of planned and the further ones of discarded, and statuses with those of the added nodes.
// These may be a thief's, so their replies discard none of statuses, and neither their errors nor their books stop the rotation.
func (a *Admin) surveyAddedNodes(ctx context.Context, planned []topology.Address, discarded *topology.AddressBook, statuses []statusReply) (*Admin, []statusReply) {
	extended := &Admin{Observer: a.Observer, mesh: a.mesh, identity: a.identity}
	extended.addresses = slices.Concat(planned, discarded.Nodes[min(len(planned), len(discarded.Nodes)):])
	joined := slices.Concat(statuses, extended.fetchStatuses(ctx, listNodeRange(topology.NodeID(len(a.addresses)), len(extended.addresses)-len(a.addresses))))
	extended.discardRevokedReplies(joined)
	copy(joined, statuses)
	return extended, joined
}

// areActiveGroupsVisible is isMeshVisible for the groups that the registry has activated.
func (a *Admin) areActiveGroupsVisible(ctx context.Context, statuses []statusReply) bool {
	return a.isMeshVisible(statuses) || a.isMeshVisible(a.omitInactiveGroups(ctx, statuses))
}

// omitInactiveGroups omits the groups that the registry has not activated. They may be a thief's, and may never run.
func (a *Admin) omitInactiveGroups(ctx context.Context, statuses []statusReply) []statusReply {
	if !slices.Contains(a.listGroupsWithMajority(statuses, (*qcmeshv1.GetStatusResponse).GetReady), topology.RegistryGroup) {
		return statuses
	}
	state, err := a.fetchState(ctx)
	if err != nil {
		return statuses
	}
	return slices.DeleteFunc(slices.Clone(statuses), func(status statusReply) bool { return int(a.layout.Group(status.node)) >= state.GroupCount() })
}

// checkReinstatedNodes rejects a list that only undoes discarded revocations, if the rotation would revoke a node that answers.
// Keeping that node's key instead is unsafe, because only the stopped majority may have its revocation.
func (a *Admin) checkReinstatedNodes(statuses []statusReply, books []*topology.AddressBook, reinstated []topology.NodeID) error {
	own := &topology.AddressBook{Nodes: a.addresses}
	if reported := a.buildReportedBook(statuses, own, books); reported != nil {
		books = append([]*topology.AddressBook{reported}, books...)
	}
	revoked := own.ListMissingRevocations(joinAddressBooks(books))
	if len(reinstated) == 0 || slices.ContainsFunc(reinstated, func(node topology.NodeID) bool { return !slices.Contains(revoked, node) }) {
		return nil
	}
	var omitted []topology.NodeID
	for _, status := range statuses {
		if status.err == nil && !slices.Contains(revoked, status.node) {
			omitted = append(omitted, status.node)
		}
	}
	if len(omitted) == 0 {
		return nil
	}
	return fmt.Errorf("no majority of a group answers, so --reinstate must name every node whose key stays valid, and not only those that a thief revoked; "+
		"it omits the running nodes %v: add those whose keys were neither stolen nor revoked, and stop the others", omitted)
}

// revokeUnconfirmedKeys revokes the nodes that are not reinstated. Nodes let a later generation drop revocations, so the
// rotation would otherwise undo those that this copy of the admin directory lacks. A node that answers may have missed its own.
func (a *Admin) revokeUnconfirmedKeys(ctx context.Context, plan *rotationPlan, statuses []statusReply, options RotationOptions) error {
	const advice = "start the nodes, which need not become ready, or name in --reinstate every node whose newest key from this admin directory was neither stolen nor revoked"
	if len(options.ReinstatedNodes) == 0 {
		return errors.New("no majority of a group answers, so the rotation could undo a revocation that this admin directory lacks; " + advice)
	}
	var revoked []topology.NodeID
	reported := a.joinReportedGenerations(statuses)
	generation := max(meshdirectory.WaitForNextClockGeneration(), topology.KeyGeneration(topology.GetFirstVersion(len(a.mesh.Authority.Chain)+1)))
	for _, status := range statuses {
		if keys := &plan.book.Nodes[status.node].Keys; !errors.Is(status.err, errRetired) && !slices.Contains(options.ReinstatedNodes, status.node) {
			*keys = topology.KeyState{MinGeneration: max(generation, keys.MinGeneration+1, reported[status.node]+1), AwaitsReplacement: true, MayStillRun: true}
			revoked = append(revoked, status.node)
		}
	}
	if len(revoked) == 0 {
		return nil
	}
	question := fmt.Sprintf("the rotation revokes %v, which are not in --reinstate", revoked)
	for _, node := range revoked {
		group := a.layout.Group(node)
		if valid := slices.DeleteFunc(a.listOwners(group), func(owner topology.NodeID) bool { return plan.book.GetKeys(owner).AwaitsReplacement }); len(valid) < a.layout.Majority() {
			// A replacement needs the authority key, so it cannot precede the rotation of a lost one.
			if _, err := meshdirectory.LoadMesh(a.mesh.Directory); err != nil {
				return options.Confirm(ctx, fmt.Sprintf("%s, and leaves group %d without a majority until you replace them and restore it", question, group))
			}
			return fmt.Errorf("the rotation would revoke %v, and leave group %d without a majority; %s; first replace a node whose key was stolen", revoked, group, advice)
		}
	}
	return options.Confirm(ctx, question)
}

// buildReportedBook returns book with the revocations that nodes have taken from a divergent book or may have, or nil if there are none beyond known.
func (a *Admin) buildReportedBook(statuses []statusReply, book *topology.AddressBook, known []*topology.AddressBook) *topology.AddressBook {
	reported, discarded := &topology.AddressBook{Version: a.mesh.AddressBook.Version, Nodes: slices.Clone(book.Nodes)}, joinAddressBooks(known)
	for node, generation := range a.joinPossibleGenerations(statuses) {
		// Generation 1 is a revocation in the registry log, which a rotation does not undo.
		if int(node) < len(book.Nodes) && generation > max(book.GetKeys(node).MinGeneration, discarded.GetKeys(node).MinGeneration, 1) {
			reported.Nodes[node].Keys = topology.KeyState{MinGeneration: generation}
		}
	}
	if slices.Equal(reported.Nodes, book.Nodes) {
		return nil
	}
	return reported
}

// joinAddressBooks returns the newest address of each node in books, with its highest revocation.
func joinAddressBooks(books []*topology.AddressBook) *topology.AddressBook {
	joined := new(topology.AddressBook)
	for _, book := range books {
		joined.Version = max(joined.Version, book.Version)
		joined.Nodes = append(joined.Nodes, book.Nodes[min(len(joined.Nodes), len(book.Nodes)):]...)
		for index, address := range book.Nodes {
			keys := joined.Nodes[index].Keys
			if address.Keys.MinGeneration > keys.MinGeneration {
				keys = address.Keys
			}
			if book.Version == joined.Version {
				joined.Nodes[index] = address
			}
			joined.Nodes[index].Keys = keys
		}
	}
	return joined
}

// keepRevocations copies the revocations of discarded, except those of reinstated, and returns their nodes.
func (p *rotationPlan) keepRevocations(discarded *topology.AddressBook, reinstated []topology.NodeID) []topology.NodeID {
	nodes := slices.DeleteFunc(p.book.ListMissingRevocations(discarded), func(id topology.NodeID) bool {
		return int(id) >= len(p.book.Nodes) || slices.Contains(reinstated, id)
	})
	for _, id := range nodes {
		keys := discarded.GetKeys(id)
		// A higher generation, as in a retirement of a group that is in use, would also revoke later replacements.
		keys.MinGeneration, keys.MayStillRun = min(keys.MinGeneration, topology.GetMaxKeyGeneration(discarded.Version)), true
		p.book.Nodes[id].Keys = keys
	}
	return nodes
}

// retireUnusedGroups removes groups that only a discarded book had. Their predecessors would
// otherwise wait for them, as witnesses, at the next start. It returns a warning.
func (a *Admin) retireUnusedGroups(ctx context.Context, groups []topology.GroupID) (string, error) {
	_, err := a.Apply(ctx, &registry.Update{Drains: groups})
	if err == nil {
		_, err = a.RetireGroups(ctx, groups)
	}
	if err != nil {
		return "", fmt.Errorf("the rotation is complete, but groups %v of the discarded address book need `qcmesh topology drain` and `retire`: %w", groups, err)
	}
	return fmt.Sprintf("groups %v of the discarded address book had no records, and are retired", groups), nil
}
