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
