package chaos

import (
	"slices"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/history"
	"github.com/wilhaven/qcmesh/internal/topology"
)

func newTestCluster(t *testing.T) *cluster {
	c := &cluster{layout: topology.Layout{Replicas: 5}, network: newNetwork(t.Context())}
	for id := range topology.NodeID(5) {
		c.nodes = append(c.nodes, &node{machines: [machinesPerNode]*machine{{id: id, process: new(process)}, {id: id}}})
	}
	return c
}

func TestFindOutages(t *testing.T) {
	wholeGroup := []outageScope{{0, history.AnyVerifier}}
	for name, test := range map[string]struct {
		paused, duplicated []int
		blocked            [][2]int
		expected           []outageScope
	}{
		"minority paused":                {paused: []int{0, 1}},
		"majority paused":                {paused: []int{0, 1, 2}, expected: wholeGroup},
		"two copies count once":          {paused: []int{0, 1, 2}, duplicated: []int{3}, expected: wholeGroup},
		"copy replaces a paused node":    {paused: []int{0, 1, 2}, duplicated: []int{2}},
		"verifier can still forward":     {blocked: [][2]int{{0, 1}, {0, 2}, {0, 3}}},
		"verifier isolated one way":      {blocked: [][2]int{{1, 0}, {2, 0}, {3, 0}, {4, 0}}, expected: []outageScope{{0, history.SelectVerifier(0)}}},
		"pauses and partition, combined": {paused: []int{0, 1}, blocked: [][2]int{{2, 3}, {2, 4}}, expected: wholeGroup},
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
		if actual := c.findOutages(c.findFailures()); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: outages are %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestOutageLastsAsLongAsItsOriginalCauses(t *testing.T) {
	c, log := newTestCluster(t), outageLog{open: make(map[outageScope]openOutage)}
	var inbound, outbound []link
	for _, other := range listMachines(c.nodes[1:]) {
		inbound, outbound = append(inbound, link{other, c.nodes[0].machines[0]}), append(outbound, link{c.nodes[0].machines[0], other})
	}
	// Step i takes from 10i to 10i+1.
	for index, step := range []struct {
		links  []link
		change int
	}{{inbound, 1}, {outbound, 1}, {outbound, -1}, {outbound, 1}, {inbound, -1}, {outbound, -1}} {
		c.network.changeBlockCounts(step.links, step.change)
		log.recordChange(c, time.Duration(10*index), time.Duration(10*index+1))
	}
	isolated := history.SelectVerifier(0)
	expected := []history.Outage{{Verifier: isolated, Start: 1, End: 40}, {Verifier: isolated, Start: 41, End: 50}}
	if !slices.Equal(log.closed, expected) {
		t.Errorf("outages are %v, expected %v", log.closed, expected)
	}
}
