package config

import (
	"runtime"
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

func TestOnlyANodeWithOneThreadAndAWholeCPUGetsProcessorsForBackgroundWork(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, test := range []struct{ threadCount, cpuCount, expected int }{{1, 3, 3}, {1, 2, 3}, {1, 1, 1}, {2, 2, 2}, {10, 16, 10}} {
		var node Node
		node.AddressBook.Nodes = []topology.Address{{API: "a:7000"}, {API: "a:7003"}, {API: "b:7000"}}
		node.SetThreadCount(test.threadCount, test.cpuCount)
		if actual := runtime.GOMAXPROCS(0); actual != test.expected || node.GetThreadCount() != test.threadCount {
			t.Errorf("%+v: GOMAXPROCS is %d and the thread count %d", test, actual, node.GetThreadCount())
		}
	}
}
