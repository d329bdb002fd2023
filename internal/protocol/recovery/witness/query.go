package witness

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// Query asks, during one recovery, for the group's reports and for any history that refutes a first start.
// The parameter trust of its methods is that in this node's disk.
type Query struct {
	groups  Groups
	id      wire.RequestID
	answers map[topology.GroupID]groupAnswers
	// hasHistory is that of any answer.
	hasHistory bool
	// hasFirstStartStatement replaces the answers of other groups in a first start.
	hasFirstStartStatement bool
}

// groupAnswers has the owners of one group that have answered a recovery.
type groupAnswers struct {
	all quorum.Slots
	// intact are those that are active, or trusted on a disk that has been active. unused are those with new disks.
	intact, unused quorum.Slots
}

// NewQuery returns a Query without answers, whose requests have id.
func NewQuery(groups Groups, id wire.RequestID) *Query {
	return &Query{groups: groups, id: id, answers: make(map[topology.GroupID]groupAnswers)}
}

// AddAnswer ignores a reply to another query.
func (q *Query) AddAnswer(sender topology.NodeID, m *wire.WitnessReply) {
	if m.ID != q.id {
		return
	}
	layout := q.groups.host.Layout
	group, slot := layout.Group(sender), bitset.Only(layout.Slot(sender))
	answers := q.answers[group]
	if answers.all |= slot; !m.MayLackHistory {
		answers.intact |= slot
	} else if m.IsNew {
		answers.unused |= slot
	}
	q.answers[group] = answers
	q.AddHistory(m.HasHistory)
}

// AddHistory takes HasLoggedHistory of this group at another node.
func (q *Query) AddHistory(hasHistory bool) { q.hasHistory = q.hasHistory || hasHistory }

// AddFirstStartStatement takes the authority's statement that the group starts for the first time.
func (q *Query) AddFirstStartStatement() { q.hasFirstStartStatement = true }

// HasHistory reports whether any log that the recovery has heard of refutes a first start.
func (q *Query) HasHistory() bool {
	return q.hasHistory || HasLoggedHistory(q.groups.host, q.groups.host.Group)
}

// listAskedGroups returns the other groups that may have this group's reports, or that a first start must ask.
func (q *Query) listAskedGroups(trust quorum.Trust) []topology.GroupID {
	h := q.groups.host
	witnessGroup, _ := q.groups.getWitnessGroup()
	groups := []topology.GroupID{witnessGroup}
	if spare, exists := q.groups.getSpareWitnessGroup(); exists {
		groups = append(groups, spare)
	}
	// The log may be older than the next group's activation.
	if next := q.groups.findNextGroup(); q.groups.members.GetAddressBook().Has(h.Layout.Owner(next, 0)) {
		groups = append(groups, next)
	}
	if trust == quorum.New && !q.HasHistory() {
		groups = append(groups, q.groups.listFirstStartGroups()...)
	}
	slices.Sort(groups)
	// In a mesh of one group, the peers are the witnesses.
	return slices.Compact(groups)
}

// getUnanswered returns the owners of group whose answers the recovery lacks.
func (q *Query) getUnanswered(group topology.GroupID) quorum.Slots {
	owners := bitset.Only(q.groups.host.Layout.Replicas) - 1
	if group == q.groups.host.Group {
		owners = q.groups.host.GetOtherOwners()
	}
	return owners &^ q.answers[group].all
}

// HasAllAnswers reports whether every owner of the asked groups has answered.
func (q *Query) HasAllAnswers(trust quorum.Trust) bool {
	return !slices.ContainsFunc(q.listAskedGroups(trust), func(group topology.GroupID) bool { return q.getUnanswered(group) != 0 })
}

// SendRequests asks the owners whose answers are missing.
func (q *Query) SendRequests(trust quorum.Trust) {
	for _, group := range q.listAskedGroups(trust) {
		asked := q.getUnanswered(group)
		if missing, isMissing := q.FindMissingFirstStartGroup(); isMissing && missing == group && trust == quorum.New {
			asked = ^q.answers[group].intact // Another disk may have become active.
		}
		q.groups.host.Broadcast(group, ^asked, &wire.WitnessQuery{ID: q.id})
	}
}

// FindMissingFirstStartGroup returns a group of which neither a majority has answered from intact disks, nor all
// owners, most of them from intact or new disks. Any other disk may be a backup from before the first epoch.
func (q *Query) FindMissingFirstStartGroup() (group topology.GroupID, isMissing bool) {
	layout := q.groups.host.Layout
	for _, group := range q.groups.listFirstStartGroups() {
		answers := q.answers[group]
		isNewMesh := answers.all.Count() == layout.Replicas && (answers.intact|answers.unused).Count() >= layout.Majority()
		if !q.hasFirstStartStatement && answers.intact.Count() < layout.Majority() && !isNewMesh {
			return group, true
		}
	}
	return 0, false
}

// GetUncounted returns the owners of group that have answered from neither an intact nor a new disk.
func (q *Query) GetUncounted(group topology.GroupID) quorum.Slots {
	return (bitset.Only(q.groups.host.Layout.Replicas) - 1) &^ q.answers[group].intact &^ q.answers[group].unused
}
