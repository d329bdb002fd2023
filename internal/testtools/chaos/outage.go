package chaos

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
)

// failureSet holds blocked links. A machine's link to itself is in the set if
// its process is paused or does not run.
type failureSet map[link]bool

func (c *cluster) findFailures() failureSet {
	failures := c.network.findBlockedLinks()
	for _, m := range listMachines(c.nodes) {
		if !m.isResponsive() {
			failures[link{m, m}] = true
		}
	}
	return failures
}

// period has the failures that certainly last from start to the next period.
type period struct {
	start    time.Duration
	failures failureSet
}

// failureLog is the cluster's periods, in order.
type failureLog []period

// recordChange notes a change to failures that took effect at an unknown time
// from start to end. In between, only the failures that it does not affect count.
func (l *failureLog) recordChange(failures failureSet, start, end time.Duration) {
	if len(*l) > 0 {
		unaffected := maps.Clone((*l)[len(*l)-1].failures)
		maps.DeleteFunc(unaffected, func(failed link, _ bool) bool { return !failures[failed] })
		*l = append(*l, period{start, unaffected})
	}
	*l = append(*l, period{end, failures})
}

// timeline computes the earliest period in which a request can be accepted, if
// every process that runs has recovered, and a message takes no time but waits at
// each failure. A majority need not be reachable at one instant: a request may
// cross a link before it fails, and the reply cross the opposite link after that
// one heals. The index len(periods) means never.
type timeline struct {
	periods  failureLog
	majority int
	// healedAt has, for each failure of each period, the next period without it.
	healedAt []map[link]int
}

func newTimeline(periods failureLog, majority int) *timeline {
	healedAt := make([]map[link]int, len(periods)+1)
	for index, current := range slices.Backward(periods) {
		healedAt[index] = make(map[link]int, len(current.failures))
		for failed := range current.failures {
			healedAt[index][failed] = max(index+1, healedAt[index+1][failed])
		}
	}
	return &timeline{periods, majority, healedAt}
}

// findDelivery returns when target handles a message that source has at index.
func (t *timeline) findDelivery(index int, source, target *machine) int {
	for _, step := range [...]link{{source, source}, {source, target}, {target, target}} {
		index = max(index, t.healedAt[index][step])
	}
	return index
}

// findDecision returns when collector, a client or a verifier, has a majority's
// replies to a request that it has at index. Two copies of an owner count once.
func (t *timeline) findDecision(index int, collector *machine, owners []*node) int {
	replies := make([]int, 0, topology.MaxReplicas)
	for _, owner := range owners {
		earliest := len(t.periods)
		for _, m := range owner.machines {
			earliest = min(earliest, t.findDelivery(t.findDelivery(index, collector, m), m, collector))
		}
		replies = append(replies, earliest)
	}
	slices.Sort(replies)
	return replies[t.majority-1]
}

// findAcceptance returns when client can have an acceptance from one of verifiers,
// which asks the owners itself, of a request that is sent at index.
func (t *timeline) findAcceptance(index int, client *machine, verifiers []*machine, owners []*node) int {
	earliest := len(t.periods)
	for _, verifier := range verifiers {
		decision := t.findDecision(t.findDelivery(index, client, verifier), verifier, owners)
		earliest = min(earliest, t.findDelivery(decision, verifier, client))
	}
	return earliest
}

// appendOutages appends, with the group and verifier of scope, the longest
// intervals from a period to the one that findEnd returns for it. They may overlap.
func (t *timeline) appendOutages(outages []history.Outage, scope history.Outage, findEnd func(index int) int) []history.Outage {
	lastEnd := 0
	for index, current := range t.periods {
		if end := findEnd(index); end > max(index, lastEnd) {
			scope.Start, scope.End = current.start, math.MaxInt64
			if end < len(t.periods) {
				scope.End = t.periods[end].start
			}
			outages, lastEnd = append(outages, scope), end
		}
	}
	return outages
}

// findOutages returns the intervals against which the checker tests P2. It omits
// a verifier's outage if the group's implies it.
func (c *cluster) findOutages(periods failureLog) (outages []history.Outage) {
	t := newTimeline(periods, c.layout.Majority())
	for group := range topology.GroupID(c.getGroupCount()) {
		owners, groupEnds := c.getOwners(group), make([]int, len(periods))
		for index := range periods {
			groupEnds[index] = min(t.findDecision(index, c.clientMachine, owners), t.findAcceptance(index, c.clientMachine, listMachines(c.nodes), owners))
		}
		outages = t.appendOutages(outages, history.Outage{Group: group, Verifier: history.AnyVerifier}, func(index int) int { return groupEnds[index] })
		for _, n := range c.nodes {
			outages = t.appendOutages(outages, history.Outage{Group: group, Verifier: history.SelectVerifier(n.id)}, func(index int) int {
				// The verifier's address may lead to either machine.
				end := t.findAcceptance(index, c.clientMachine, n.machines[:], owners)
				if end > groupEnds[index] {
					return end
				}
				return index
			})
		}
	}
	return outages
}

// findClientOutages returns the further intervals for a client that uses direct votes.
// It must reach a majority itself, whatever the verifiers can reach.
func (c *cluster) findClientOutages(periods failureLog) (outages []history.Outage) {
	t := newTimeline(periods, c.layout.Majority())
	for group := range topology.GroupID(c.getGroupCount()) {
		outages = t.appendOutages(outages, history.Outage{Group: group, IsAtClient: true}, func(index int) int {
			return t.findDecision(index, c.clientMachine, c.getOwners(group))
		})
	}
	return outages
}
