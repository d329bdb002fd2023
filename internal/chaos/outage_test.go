package chaos

import (
	"slices"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/history"
	"github.com/wilhaven/qcmesh/internal/topology"
)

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
		c := &cluster{layout: topology.Layout{Replicas: 5}, network: newNetwork(t.Context())}
		for id := range topology.NodeID(5) {
			c.nodes = append(c.nodes, &node{machines: [machinesPerNode]*machine{{id: id, process: new(process)}, {id: id}}})
		}
		for _, id := range test.paused {
			c.nodes[id].machines[0].isPaused = true
		}
		for _, id := range test.duplicated {
			c.nodes[id].machines[1].process = new(process)
		}
		for _, ids := range test.blocked {
			c.network.changeBlockCounts([]link{{c.nodes[ids[0]].machines[0], c.nodes[ids[1]].machines[0]}}, 1)
		}
		if actual := c.findOutages(); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: outages are %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestOutageExcludesTheChangesThatBoundIt(t *testing.T) {
	log, scopes := outageLog{openSince: make(map[outageScope]time.Duration)}, []outageScope{{group: 1}}
	log.recordChange(10, 20, scopes)
	log.recordChange(30, 40, scopes)
	log.recordChange(50, 60, nil)
	if expected := []history.Outage{{Group: 1, Start: 20, End: 50}}; !slices.Equal(log.closed, expected) {
		t.Errorf("outages are %v, expected %v", log.closed, expected)
	}
}
