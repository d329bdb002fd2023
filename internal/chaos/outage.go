package chaos

import (
	"maps"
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

// failureSet holds blocked links. A machine's link to itself is in the set if
// its process is paused or does not run.
type failureSet map[link]bool

func (f failureSet) reachesAny(source *machine, targets []*machine) bool {
	return !f[link{source, source}] && slices.ContainsFunc(targets, func(target *machine) bool {
		return !f[link{source, target}] && !f[link{target, target}] && !f[link{target, source}]
	})
}

func (c *cluster) findFailures() failureSet {
	failures := c.network.findBlockedLinks()
	for _, m := range listMachines(c.nodes) {
		failures[link{m, m}] = !m.isResponsive()
	}
	return failures
}

// isOutage reports whether failures rule out an acceptance in scope, even if
// every process that runs has recovered.
func (c *cluster) isOutage(scope outageScope, failures failureSet) bool {
	owners := c.getOwners(scope.group)
	coordinators := slices.DeleteFunc(listMachines(owners), func(m *machine) bool {
		reachedCount := 0
		for _, owner := range owners {
			if failures.reachesAny(m, owner.machines[:]) {
				reachedCount++
			}
		}
		return reachedCount < c.layout.Majority()
	})
	if scope.verifier == history.AnyVerifier {
		return len(coordinators) == 0
	}
	// A request is forwarded at most once.
	return !failures.reachesAny(c.nodes[scope.verifier.NodeID()].machines[0], coordinators)
}

// findOutages omits verifiers that are down, or whose outage the group's implies.
func (c *cluster) findOutages(failures failureSet) (scopes []outageScope) {
	for group := range topology.GroupID(c.getGroupCount()) {
		if scope := (outageScope{group, history.AnyVerifier}); c.isOutage(scope, failures) {
			scopes = append(scopes, scope)
			continue
		}
		for _, n := range c.nodes {
			if scope := (outageScope{group, history.SelectVerifier(n.machines[0].id)}); n.machines[0].isResponsive() && c.isOutage(scope, failures) {
				scopes = append(scopes, scope)
			}
		}
	}
	return scopes
}

// outageLog turns the cluster's states into the intervals against which the
// checker tests P2.
type outageLog struct {
	open   map[outageScope]openOutage
	closed []history.Outage
}

type openOutage struct {
	start time.Duration
	// causes are the failures that have lasted since start. Later ones do not
	// count: a request may cross a link before it fails, and the reply cross the
	// opposite link after that one heals.
	causes failureSet
}

// recordChange notes a change of c that took effect at an unknown time from
// start to end. That interval belongs to no outage which the change affects.
func (l *outageLog) recordChange(c *cluster, start, end time.Duration) {
	failures := c.findFailures()
	for scope, outage := range l.open {
		maps.DeleteFunc(outage.causes, func(cause link, _ bool) bool { return !failures[cause] })
		if !c.isOutage(scope, outage.causes) {
			l.closed = append(l.closed, history.Outage{Group: scope.group, Verifier: scope.verifier, Start: outage.start, End: start})
			delete(l.open, scope)
		}
	}
	for _, scope := range c.findOutages(failures) {
		if _, isOpen := l.open[scope]; !isOpen {
			l.open[scope] = openOutage{end, maps.Clone(failures)}
		}
	}
}
