package registrylog

import (
	"fmt"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// bindingQuery collects the first-start IDs of the groups that an entry with update must bind.
//
// Any ID is safe to bind, since it was chosen before the entry. One that a majority of the group lacks would force a restore.
type bindingQuery struct {
	host   *host.Host
	update *registry.Update

	id                  wire.RequestID
	firstSend, nextSend time.Time
	// holders has the owners that have answered with each ID.
	holders map[registry.Binding]quorum.Slots
	// agreed has the groups of which a majority has answered with one ID.
	agreed map[topology.GroupID]registry.FirstStartID
}

// listBindings returns the bindings for the next entry, and the groups whose IDs are still missing.
func (q *bindingQuery) listBindings() (bindings []registry.Binding, missing []topology.GroupID) {
	for _, group := range q.host.Registry.Groups.ListUnbound(q.update) {
		if id, isAgreed := q.agreed[group]; isAgreed {
			bindings = append(bindings, registry.Binding{Group: group, ID: id})
		} else if group != topology.RegistryGroup { // Its first entry binds that group.
			missing = append(missing, group)
		}
	}
	return bindings, missing
}

// checkComplete returns an error that completes "waiting for".
func (q *bindingQuery) checkComplete() error {
	if _, missing := q.listBindings(); len(missing) > 0 {
		return fmt.Errorf("an active majority of group %d, which the registry log must identify before it can place the first committee epoch there", missing[0])
	}
	return nil
}

// sendRequests asks the groups whose IDs are missing, if that is due.
func (q *bindingQuery) sendRequests() {
	h := q.host
	if !h.IsDue(q.nextSend) {
		return
	}
	_, missing := q.listBindings()
	if len(missing) == 0 {
		return
	}
	if q.holders == nil {
		q.id, q.firstSend = h.NewRequestID(), h.Now
		q.holders, q.agreed = map[registry.Binding]quorum.Slots{}, map[topology.GroupID]registry.FirstStartID{}
	}
	q.nextSend = h.GetResendTime(q.firstSend, bindingResendInterval)
	for _, group := range missing {
		h.Broadcast(group, 0, &wire.FirstStartQuery{ID: q.id})
	}
}

// addReply ignores a reply to another query.
func (q *bindingQuery) addReply(sender topology.NodeID, m *wire.FirstStartReply) {
	if q.holders == nil || m.ID != q.id {
		return
	}
	layout := q.host.Layout
	binding := registry.Binding{Group: layout.Group(sender), ID: m.FirstStartID}
	if q.holders[binding] |= bitset.Only(layout.Slot(sender)); q.holders[binding].Count() >= layout.Majority() {
		q.agreed[binding.Group] = binding.ID
	}
}

func (l *Log) handleFirstStartQuery(from host.Peer, m *wire.FirstStartQuery) {
	if l.canVote() {
		l.host.SendWhenDurable(from, &wire.FirstStartReply{ID: m.ID, FirstStartID: *l.host.FirstStartID})
	}
}

// visitBindingQueries calls visit for each waiter that has an update to propose.
func (l *waiterList) visitBindingQueries(visit func(*bindingQuery)) {
	for _, w := range l.waiters {
		if w.newUpdate != nil {
			visit(w.bindings)
		}
	}
}
