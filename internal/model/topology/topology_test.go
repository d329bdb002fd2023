package topology_test

import (
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// If this test fails, existing meshes would look for records in the wrong group.
func TestLocateNeverChanges(t *testing.T) {
	stripes := topology.Stripes{10, 11, 12, 13, 14, 15, 16}
	expected := []topology.GroupID{16, 11, 15, 15, 16, 10, 13, 15, 15, 10, 13, 10}
	var actual []topology.GroupID
	for round := range uint64(12) {
		actual = append(actual, stripes.Locate(certificate.Key{Committee: "usd", Epoch: 3, Round: round}))
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("groups are %v, expected %v", actual, expected)
	}
}

func TestQuorumsIntersect(t *testing.T) {
	for replicas := 1; replicas <= topology.MaxReplicas; replicas++ {
		layout := topology.Layout{Replicas: replicas}
		write, recovery := layout.Majority(), layout.RecoveryQuorum()
		if 2*min(write, recovery) <= replicas || replicas-layout.BlockingCount() != write-1 {
			t.Errorf("%d replicas have W = %d, R = %d and blocking count %d", replicas, write, recovery, layout.BlockingCount())
		}
		if owner := layout.Owner(layout.Group(47), layout.Slot(47)); owner != 47 {
			t.Errorf("with %d replicas, the group and slot of node-47 belong to %s", replicas, owner)
		}
	}
}

func TestParseNodeIDAcceptsOnlyCanonicalNames(t *testing.T) {
	if id, err := topology.ParseNodeID("node-30"); id != 30 || err != nil {
		t.Errorf("node-30 gives %d and error %v", id, err)
	}
	for _, text := range []string{"", "3", "node-", "node-03", "node-+3", "node--1", "node-4294967296", "client-3"} {
		if id, err := topology.ParseNodeID(text); err == nil {
			t.Errorf("%q gives %s, expected an error", text, id)
		}
	}
}
