package chaos

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
)

func newTestCluster(t *testing.T) *cluster {
	c := &cluster{layout: topology.Layout{Replicas: 5}, network: newNetwork(t.Context()), clientMachine: new(machine)}
	for id := range topology.NodeID(5) {
		c.nodes = append(c.nodes, &node{id: id, machines: [machinesPerNode]*machine{{process: new(process)}, {}}})
	}
	return c
}

func TestFindOutages(t *testing.T) {
	wholeGroup := []history.Outage{{Verifier: history.AnyVerifier, Start: 1, End: math.MaxInt64}}
	listOutages := func(ids ...topology.NodeID) (outages []history.Outage) {
		for _, id := range ids {
			outages = append(outages, history.Outage{Verifier: history.SelectVerifier(id), Start: 1, End: math.MaxInt64})
		}
		return outages
	}
	for name, test := range map[string]struct {
		paused, duplicated []int
		blocked            [][2]int
		unreachable        []int // for the clients
		expected           []history.Outage
	}{
		"minority paused":                {paused: []int{0, 1}, expected: listOutages(0, 1)},
		"majority paused":                {paused: []int{0, 1, 2}, expected: wholeGroup},
		"two copies count once":          {paused: []int{0, 1, 2}, duplicated: []int{3}, expected: wholeGroup},
		"copy replaces a paused node":    {paused: []int{0, 1, 2}, duplicated: []int{2}, expected: listOutages(0, 1)},
		"verifier reaches a majority":    {blocked: [][2]int{{0, 1}, {0, 2}}},
		"verifier reaches a minority":    {blocked: [][2]int{{0, 1}, {0, 2}, {0, 3}}, expected: listOutages(0)},
		"clients reach one verifier":     {unreachable: []int{0, 1, 2, 3}, expected: listOutages(0, 1, 2, 3)},
		"only clients reach a majority":  {paused: []int{0, 1}, blocked: [][2]int{{2, 3}, {2, 4}}, expected: listOutages(0, 1, 2, 3, 4)},
		"verifier isolated one way":      {blocked: [][2]int{{1, 0}, {2, 0}, {3, 0}, {4, 0}}, expected: listOutages(0)},
		"pauses and partition, combined": {paused: []int{0, 1}, blocked: [][2]int{{2, 3}, {2, 4}}, unreachable: []int{2}, expected: wholeGroup},
	} {
		c := newTestCluster(t)
		for _, id := range test.paused {
			c.nodes[id].machines[0].isPaused = true
		}
		for _, id := range test.duplicated {
			c.nodes[id].machines[1].process = new(process)
		}
		for _, ids := range test.blocked {
			c.network.changeBlockCounts([]link{{c.nodes[ids[0]].machines[0], c.nodes[ids[1]].machines[0]}}, 1)
		}
		for _, id := range test.unreachable {
			c.network.changeBlockCounts([]link{{c.clientMachine, c.nodes[id].machines[0]}}, 1)
		}
		if actual := c.findOutages(failureLog{{1, c.findFailures()}}); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: outages are %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestDirectVotesNeedAMajorityThatTheClientReaches(t *testing.T) {
	for unreachableCount, expected := range [][]history.Outage{2: nil, 3: {{Start: 1, End: math.MaxInt64, IsAtClient: true}}} {
		c := newTestCluster(t)
		for _, m := range listMachines(c.nodes[:unreachableCount]) {
			c.network.changeBlockCounts([]link{{m, c.clientMachine}}, 1)
		}
		if actual := c.findClientOutages(failureLog{{1, c.findFailures()}}); !slices.Equal(actual, expected) {
			t.Errorf("%d unreachable owners: outages are %v, expected %v", unreachableCount, actual, expected)
		}
	}
}

func TestOutageLastsUntilARoundTripIsPossible(t *testing.T) {
	for _, test := range []struct {
		// states names the blocked directions of node 0. Change i takes from 10i to 10i+1.
		states   []string
		expected [][2]time.Duration
	}{
		{[]string{"in", "", "in", ""}, [][2]time.Duration{{1, 10}, {21, 30}}},
		// A request leaves in the first state, and its reply arrives in the third.
		// One that is sent in the second state cannot leave before the fourth.
		{[]string{"in", "in out", "out", ""}, [][2]time.Duration{{1, 20}, {11, 30}}},
		// No failure lasts throughout, but the reply is blocked once the request can leave.
		{[]string{"out", "in out", "in", ""}, [][2]time.Duration{{1, 30}}},
		{[]string{"in", "in out", "in", "in out", "out", ""}, [][2]time.Duration{{1, 40}, {31, 50}}},
	} {
		c := newTestCluster(t)
		var log failureLog
		for index, state := range test.states {
			failures := c.findFailures()
			for _, other := range listMachines(c.nodes[1:]) {
				links := map[string]link{"in": {other, c.nodes[0].machines[0]}, "out": {c.nodes[0].machines[0], other}}
				for direction := range strings.FieldsSeq(state) {
					failures[links[direction]] = true
				}
			}
			log.recordChange(failures, time.Duration(10*index), time.Duration(10*index+1))
		}
		var expected []history.Outage
		for _, interval := range test.expected {
			expected = append(expected, history.Outage{Verifier: history.SelectVerifier(0), Start: interval[0], End: interval[1]})
		}
		if actual := c.findOutages(log); !slices.Equal(actual, expected) {
			t.Errorf("states %q: outages are %v, expected %v", test.states, actual, expected)
		}
	}
}
