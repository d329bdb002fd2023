package keys

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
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
	// foreignNodes have a valid key in book that the admin directory did not issue.
	foreignNodes []topology.NodeID
	// reinstated get a new key of the minimum generation that book has for them.
	reinstated []topology.NodeID
	// redated have a revocation that only the admin directory has.
	redated []topology.NodeID
	// droppedGeneration is the highest minimum key generation of the nodes that a discarded book has, and book lacks.
	droppedGeneration topology.KeyGeneration
}

// fetchDiscardedBooks returns the nodes' address books that the admin directory lacks.
func (a *Manager) fetchDiscardedBooks(ctx context.Context, statuses []meshclient.StatusReply, canDiscard bool) ([]*topology.AddressBook, error) {
	unknown, _, err := a.FetchUnknownBooks(ctx, statuses)
	var books []*topology.AddressBook
	for _, book := range unknown {
		switch outdated := a.NewOutdatedError(book.Node, book.Version); {
		case book.Version >= topology.GetFirstVersion(len(a.Mesh.Authority.Chain)+1):
			return nil, outdated
		case !canDiscard:
			return nil, fmt.Errorf("%w; if a stolen key signed that version, or this copy has begun a rotation, pass --discard-address-book", outdated)
		}
		books = append(books, book.AddressBook)
	}
	return books, err
}

// planRotation keeps every revocation that it can learn of. Nodes keep none across a rotation by themselves,
// because the holder of the superseded key could otherwise revoke healthy nodes at one that has missed it.
func (a *Manager) planRotation(ctx context.Context, options RotationOptions, recoveryKey ed25519.PrivateKey) (*rotationPlan, error) {
	statuses, err := a.WaitForQuorum(ctx, func(ctx context.Context) ([]meshclient.StatusReply, error) {
		statuses := a.FetchStatuses(ctx, a.ListNodes())
		return statuses, meshclient.CheckAdmitted(statuses)
	})
	if err != nil {
		return nil, err
	}
	books, err := a.fetchDiscardedBooks(ctx, statuses, options.DiscardNewerAddressBook)
	if err != nil {
		return nil, err
	}
	if err := a.checkNotEnrolled(ctx, statuses, recoveryKey); err != nil {
		return nil, err
	}
	plan := &rotationPlan{book: *a.Addresses.Clone()}
	discarded := joinAddressBooks(books)
	if pending := a.Mesh.ListDiscardedGroups(); options.DiscardNewerAddressBook && len(books)+len(pending) > 0 {
		states := a.fetchGroupStates(ctx, statuses, discarded, recoveryKey)
		plan.classifyGroups(a.Layout, discarded, states)
		plan.classifyPendingGroups(a.Layout, pending, states)
	}
	plan.keepAddedOwners(discarded)
	plan.recordDroppedNodes(discarded)
	a, statuses = a.surveyAddedNodes(ctx, &plan.book, discarded, statuses)
	if reported := a.buildReportedBook(statuses, &plan.book, books); reported != nil {
		books = append([]*topology.AddressBook{reported}, books...)
	}
	plan.book.Retire(a.Layout, plan.retiredGroups)
	var questions []string
	if len(plan.usedGroups) > 0 {
		questions = append(questions, fmt.Sprintf("groups %v stay at the discarded address book's addresses, because they may have records; "+
			"replace and restore the nodes whose machines are not yours before you restart the mesh", plan.usedGroups))
	}
	isReinstated := func(node topology.NodeID) bool { return slices.Contains(options.ReinstatedNodes, node) }
	if revoked := slices.DeleteFunc(plan.keepRevocations(joinAddressBooks(books)), isReinstated); len(revoked) > 0 {
		questions = append(questions, fmt.Sprintf("the keys that the discarded address book revokes for %v stay revoked; "+
			"add the nodes that only a thief revoked to --reinstate, which gives them new keys", revoked))
	}
	if !a.HasMajority(meshclient.ListAnswering(statuses), topology.RegistryGroup) {
		question, err := a.revokeUnconfirmedKeys(plan, statuses, options.ReinstatedNodes)
		if err != nil {
			return nil, err
		}
		questions = append(questions, question)
	}
	if question := a.describeUnreadRevocations(&plan.book, statuses, plan.unusedGroups); question != "" {
		questions = append(questions, question)
	}
	if err := a.reviewForeignKeys(plan, discarded, options.ReinstatedNodes); err != nil {
		return nil, err
	}
	revoked := slices.DeleteFunc(a.ListRevokedNodes(), func(node topology.NodeID) bool { return !plan.book.GetKeys(node).AwaitsReplacement })
	if question := a.DescribeUnpublishedRevocationDamage(statuses, revoked); question != "" {
		questions = append(questions, question)
	}
	if len(questions) > 0 {
		if err := options.Confirm(ctx, strings.Join(questions, "; and ")); err != nil {
			return nil, err
		}
	}
	plan.redated = a.DeleteUnpublishedRemovalTimes(statuses, revoked)
	plan.reinstateNodes(options.ReinstatedNodes)
	return plan, ctx.Err()
}

// reinstateNodes plans a new key for each of nodes that has no valid key from the admin directory.
func (p *rotationPlan) reinstateNodes(nodes []topology.NodeID) {
	for node, address := range p.book.All() {
		keys := &address.Keys
		if slices.Contains(nodes, node) && !keys.MinGeneration.IsRetired() && (keys.AwaitsReplacement || slices.Contains(p.foreignNodes, node)) {
			// A thief who replaced the node has the key of the minimum generation.
			*keys = topology.KeyState{MinGeneration: keys.MinGeneration + 1, MayStillRun: true}
			p.reinstated = append(p.reinstated, node)
		}
	}
}

func (p *rotationPlan) recordDroppedNodes(discarded *topology.AddressBook) {
	for node, address := range discarded.All() {
		if !p.book.Has(node) {
			p.droppedGeneration = max(p.droppedGeneration, min(address.Keys.MinGeneration, topology.GetMaxKeyGeneration(discarded.Version)))
		}
	}
}

// keepAddedOwners gives each group of p.book a sixth owner if it has begun to grow, or if discarded counts six, which no node would undo.
// A thief may have skipped the recoveries, so the later steps of discarded are repeated.
func (p *rotationPlan) keepAddedOwners(discarded *topology.AddressBook) {
	if p.book.Shrinks(discarded) {
		p.book.Growth = topology.GrowthCounted
	}
	layout := topology.GrownLayout
	for group := topology.GroupID(len(p.book.AddedNodes)); p.book.Growth != topology.GrowthNone && int(group) < p.book.CountGroups(layout); group++ {
		address := *p.book.Find(layout.Owner(group, 0))
		switch added := discarded.Find(layout.Owner(group, topology.GrowableReplicas)); {
		case address.IsRetired():
		case added != nil:
			address = *added
			address.Keys = topology.KeyState{Hash: added.Keys.Hash}
		default:
			address.Keys, address.MinProgress = topology.KeyState{MinGeneration: 1, AwaitsReplacement: true}, topology.Progress{}
		}
		p.book.AddedNodes = append(p.book.AddedNodes, address)
	}
}

// classifyGroups appends to p.book the groups of discarded that may be activated, and decides what becomes of each.
func (p *rotationPlan) classifyGroups(layout topology.Layout, discarded *topology.AddressBook, states groupStates) {
	ownCount := p.book.CountGroups(layout)
	for group := range topology.GroupID(discarded.CountGroups(layout)) {
		if states.isInactive(group) {
			break
		}
		isAdded := int(group) >= ownCount
		if isAdded {
			for _, address := range discarded.Nodes[layout.Owner(group, 0):][:layout.CountInitialOwners()] {
				address.Keys, address.MinProgress = topology.KeyState{Hash: address.Keys.Hash}, topology.Progress{}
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
func (a *Manager) surveyAddedNodes(ctx context.Context, planned, discarded *topology.AddressBook, statuses []meshclient.StatusReply) (*Manager, []meshclient.StatusReply) {
	extended := &Manager{a.WithAdmin(a.Clone())}
	extended.Addresses, extended.Layout = *planned, planned.GetLayout(a.Mesh.Genesis.Replicas)
	extended.Addresses.Extend(discarded)
	joined := slices.Concat(statuses, extended.FetchStatuses(ctx, membership.OmitNodes(extended.Addresses.ListMembers(), a.Addresses.ListMembers())))
	extended.DiscardRevokedReplies(joined)
	copy(joined, statuses)
	return extended, joined
}

// revokeUnconfirmedKeys replaces the read of the registry group. A majority of a key's own group has each complete revocation of it,
// so this revokes every key of the groups without an answering majority. It returns the question for the operator.
func (a *Manager) revokeUnconfirmedKeys(plan *rotationPlan, statuses []meshclient.StatusReply, reinstated []topology.NodeID) (string, error) {
	// No command of an earlier authority generation has issued a key of this generation, whatever its clock was.
	generation := topology.GetMaxKeyGeneration(topology.GetFirstVersion(len(a.Mesh.Authority.Chain)+1) - 1)
	answering := meshclient.ListAnswering(statuses)
	var groups, lostGroups []topology.GroupID
	var revoked []topology.NodeID
	for group := range topology.GroupID(plan.book.CountGroups(a.Layout)) {
		if plan.book.IsRetired(a.Layout, group) || a.HasMajority(answering, group) {
			continue
		}
		groups = append(groups, group)
		for _, node := range a.ListOwners(group) {
			plan.book.Find(node).Keys = topology.KeyState{MinGeneration: generation, AwaitsReplacement: true, MayStillRun: true}
			if !slices.Contains(reinstated, node) {
				revoked = append(revoked, node)
			}
		}
		if a.CountOwners(revoked, group) >= a.Layout.BlockingCount() {
			lostGroups = append(lostGroups, group)
		}
	}
	question := fmt.Sprintf("the rotation cannot learn the revocations of groups %v, and revokes all of their keys", groups)
	if len(revoked) > 0 {
		question += fmt.Sprintf("; %v get no new key, because they are not in --reinstate", revoked)
	}
	if len(lostGroups) == 0 {
		return question, nil
	}
	question += fmt.Sprintf(", which leaves groups %v without a majority", lostGroups)
	// A replacement needs the authority key, so it cannot precede the rotation of a lost one.
	if _, err := meshdirectory.LoadMesh(a.Mesh.Directory); err == nil {
		return "", fmt.Errorf("%s; name in --reinstate every node whose machine is intact and yours, and first replace the others", question)
	}
	return question + " until you replace those nodes and restore", nil
}

// buildReportedBook returns book with the revocations that nodes have taken from a divergent book or may have, or nil if there are none beyond known.
func (a *Manager) buildReportedBook(statuses []meshclient.StatusReply, book *topology.AddressBook, known []*topology.AddressBook) *topology.AddressBook {
	reported, discarded := book.Clone(), joinAddressBooks(known)
	reported.Version = a.Mesh.AddressBook.Version
	for node, generation := range a.JoinPossibleGenerations(statuses) {
		// Generation 1 is a revocation in the registry log, which a rotation does not undo.
		if book.Has(node) && generation > max(book.GetKeys(node).MinGeneration, discarded.GetKeys(node).MinGeneration, 1) {
			reported.Find(node).Keys = topology.KeyState{MinGeneration: generation}
		}
	}
	if reported.HasSameNodes(book) {
		return nil
	}
	return reported
}

// joinAddressBooks returns the newest address of each node in books, with its highest revocation.
func joinAddressBooks(books []*topology.AddressBook) *topology.AddressBook {
	joined := new(topology.AddressBook)
	for _, book := range books {
		joined.Version, joined.Growth = max(joined.Version, book.Version), max(joined.Growth, book.Growth)
		joined.Extend(book)
		for node, address := range book.All() {
			keys := joined.GetKeys(node)
			if address.Keys.MinGeneration > keys.MinGeneration {
				keys = address.Keys
			}
			if book.Version == joined.Version {
				*joined.Find(node) = *address
			}
			joined.Find(node).Keys = keys
		}
	}
	return joined
}

// keepRevocations copies the revocations of discarded, and returns their nodes.
func (p *rotationPlan) keepRevocations(discarded *topology.AddressBook) []topology.NodeID {
	nodes := slices.DeleteFunc(p.book.ListMissingRevocations(discarded), func(id topology.NodeID) bool { return !p.book.Has(id) })
	for _, id := range nodes {
		keys := discarded.GetKeys(id)
		// A higher generation, as in a retirement of a group that is in use, would also revoke later replacements.
		keys.MinGeneration, keys.MayStillRun = min(keys.MinGeneration, topology.GetMaxKeyGeneration(discarded.Version)), true
		p.book.Find(id).Keys = keys
	}
	return nodes
}

// retireUnusedGroups removes groups that only a discarded book had. Their predecessors would
// otherwise wait for them, as witnesses, at the next start. It returns a warning.
func (a *Manager) retireUnusedGroups(ctx context.Context, groups []topology.GroupID) (string, error) {
	_, err := a.Apply(ctx, &registry.Update{Drains: groups})
	if err == nil {
		// The machines may be a thief's, so the rotation does not depend on their statements.
		_, err = a.RetireGroups(ctx, groups, func(context.Context, string) error { return nil })
	}
	if err != nil {
		return "", fmt.Errorf("the rotation is complete, but groups %v of the discarded address book need `qcmesh topology drain` and `retire`: %w", groups, err)
	}
	return fmt.Sprintf("groups %v of the discarded address book had no records, and are retired", groups), nil
}

// reviewForeignKeys fails unless the operator has adopted or reinstated each node for which plan has a valid key
// from another copy of the admin directory. It gives the adopted ones their addresses in discarded.
func (a *Manager) reviewForeignKeys(plan *rotationPlan, discarded *topology.AddressBook, reinstated []topology.NodeID) error {
	foreign := slices.Concat(a.Mesh.AddressBook.ListForeignNodes(&plan.book), a.ListOwners(plan.keptGroups...))
	plan.foreignNodes = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(foreign))), func(node topology.NodeID) bool {
		address := plan.book.Find(node)
		return address.IsRetired() || address.Keys.AwaitsReplacement || slices.Contains(plan.unusedGroups, a.GetGroup(node))
	})
	adopted := plan.book.Clone()
	for _, node := range plan.foreignNodes {
		if discarded.Has(node) && discarded.GetKeys(node).MinGeneration == plan.book.GetKeys(node).MinGeneration {
			address, planned := *discarded.Find(node), plan.book.Find(node)
			address.Keys, address.MinProgress = planned.Keys, planned.MinProgress
			*adopted.Find(node) = address
		}
		if slices.Contains(a.AdoptedNodes, node) {
			*plan.book.Find(node) = *adopted.Find(node)
			a.ReportProgress("Adopting from another copy of the admin directory:%s", membership.FormatBookEntries(adopted, []topology.NodeID{node}))
		}
	}
	if unnamed := membership.OmitNodes(plan.foreignNodes, slices.Concat(a.AdoptedNodes, reinstated)); len(unnamed) > 0 {
		return fmt.Errorf("the rotation would keep keys that this admin directory did not issue:%s\n"+
			"name each of %s in --adopt if you issued its key with another copy, or else in --reinstate, which revokes that key and issues a new one",
			membership.FormatBookEntries(adopted, unnamed), membership.FormatNodeList(unnamed))
	}
	return nil
}
