package chaos

import (
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/history"
	"github.com/wilhaven/qcmesh/internal/topology"
)

// outageScope is a history.Outage without its times.
type outageScope struct {
	group    topology.GroupID
	verifier history.Verifier
}

// outageLog turns the cluster's states into the intervals against which the
// checker tests P2.
type outageLog struct {
	openSince map[outageScope]time.Duration
	closed    []history.Outage
}

// recordChange notes a change of state that took effect at an unknown time from
// start to end. That interval belongs to no outage which the change affects.
func (l *outageLog) recordChange(start, end time.Duration, current []outageScope) {
	for scope, since := range l.openSince {
		if !slices.Contains(current, scope) {
			l.closed = append(l.closed, history.Outage{Group: scope.group, Verifier: scope.verifier, Start: since, End: start})
			delete(l.openSince, scope)
		}
	}
	for _, scope := range current {
		if _, isOpen := l.openSince[scope]; !isOpen {
			l.openSince[scope] = end
		}
	}
}

// findOutages returns where no acceptance is possible, even if every process
// that runs has recovered.
func (c *cluster) findOutages() (scopes []outageScope) {
	for group := range topology.GroupID(c.getGroupCount()) {
		coordinators := slices.DeleteFunc(listMachines(c.getOwners(group)), func(m *machine) bool { return !c.reachesMajority(m) })
		if len(coordinators) == 0 {
			scopes = append(scopes, outageScope{group, history.AnyVerifier})
			continue
		}
		for _, n := range c.nodes {
			// A request is forwarded at most once.
			if entry := n.machines[0]; entry.isResponsive() && !c.reachesAny(entry, coordinators) {
				scopes = append(scopes, outageScope{group, history.SelectVerifier(entry.id)})
			}
		}
	}
	return scopes
}

func (c *cluster) reachesMajority(source *machine) bool {
	count := 0
	for _, owner := range c.getOwners(c.layout.Group(source.id)) {
		if c.reachesAny(source, owner.machines[:]) {
			count++
		}
	}
	return source.isResponsive() && count >= c.layout.Majority()
}

func (c *cluster) reachesAny(source *machine, targets []*machine) bool {
	return slices.ContainsFunc(targets, func(target *machine) bool {
		return target.isResponsive() && c.network.allowsRoundTrip(source, target)
	})
}
