package directory

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestOnlyItsReporterWithdrawsARevocation(t *testing.T) {
	link := new(int)
	revoking := report{reporter: 1, link: link, addressBookVersion: 5}
	for name, test := range map[string]struct {
		later    report
		expected topology.KeyGeneration
	}{
		"another node":       {report{reporter: 2, link: new(int), addressBookVersion: 9, followsFailure: true}, 5},
		"an old disk":        {report{reporter: 1, link: link, addressBookVersion: 4, followsFailure: true}, 5},
		"a later authority":  {report{reporter: 1, link: link, addressBookVersion: topology.GetFirstVersion(1)}, 5},
		"the same reporter":  {revoking, 0},
		"its next start":     {report{reporter: 1, link: new(int), addressBookVersion: 5}, 5},
		"its node's new key": {report{reporter: 1, link: new(int), addressBookVersion: 6}, 5},
	} {
		var node knownNode
		node.joinNode(revoking, clientwire.Node{Endpoint: "new", MinKeyGeneration: 5})
		node.joinNode(test.later, clientwire.Node{Endpoint: "old"})
		require.Equal(t, "MinKeyGeneration after the report of "+name, node.MinKeyGeneration, test.expected)
	}
}

func TestRevocationEndsOnceItsReporterIsRevokedAndAMajorityLacksIt(t *testing.T) {
	const accused, reporter topology.NodeID = 1, 4
	listNodes := func(revoked topology.NodeID) (nodes []clientwire.Node) {
		for id := range topology.NodeID(5) {
			nodes = append(nodes, clientwire.Node{ID: id, Endpoint: id.String()})
		}
		if revoked < 5 {
			nodes[revoked].MinKeyGeneration = 7
		}
		return nodes
	}
	for name, test := range map[string]struct {
		deniers []topology.NodeID
		// revokedByDeniers is 5 for none.
		revokedByDeniers topology.NodeID
		expected         topology.KeyGeneration
	}{
		"a majority of its peers":           {[]topology.NodeID{0, 2, 3}, reporter, 0},
		"two peers and the node itself":     {[]topology.NodeID{0, accused, 2, 2}, reporter, 7},
		"two peers and the revoked key":     {[]topology.NodeID{0, 2, reporter}, reporter, 7},
		"two peers and another group":       {[]topology.NodeID{0, 2, 8}, reporter, 7},
		"peers that may be cut off as well": {[]topology.NodeID{0, 2, 3}, 5, 7},
	} {
		for _, isTopology := range []bool{false, true} {
			d, origin := New(nil, 5), Origin{Node: reporter, Link: new(int)}
			if isTopology {
				d.SetReportedNodes(origin, 2, listNodes(accused))
			} else {
				d.JoinReply(origin, &clientwire.LookupReply{AddressBookVersion: 2, Nodes: listNodes(accused)}, false)
			}
			for _, denier := range test.deniers {
				d.JoinReply(Origin{Node: denier, Link: new(int)}, &clientwire.LookupReply{AddressBookVersion: 3, Nodes: listNodes(test.revokedByDeniers)}, false)
			}
			require.Equal(t, "MinKeyGeneration after the reports of "+name, d.GetNode(accused).MinKeyGeneration, test.expected)
		}
	}
}
