package config

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/topology"
)

func TestOnlyNodesWithoutALimitOfTheirOwnDivideTheHost(t *testing.T) {
	shared := []string{"a:7000", "a:7003", "a:7006", "a:7009", "b:7000"}
	for _, test := range []struct {
		endpoints                               []string
		allowedCPUCount, hostCPUCount, expected int
	}{
		{shared, 4, 4, 1},
		{shared, 32, 32, 10},
		{shared, 4, 32, 4},
		{[]string{"a:7000", "b:7000"}, 4, 4, 4},
		{[]string{"127.0.0.11:7000", "127.0.0.12:7000", "localhost:7003"}, 4, 4, 1},
	} {
		var node Node
		for _, endpoint := range test.endpoints {
			node.AddressBook.Nodes = append(node.AddressBook.Nodes, topology.Address{API: endpoint})
		}
		if actual := node.ChooseThreadCount(test.allowedCPUCount, test.hostCPUCount); actual != test.expected {
			t.Errorf("%+v: the thread count is %d", test, actual)
		}
	}
}
