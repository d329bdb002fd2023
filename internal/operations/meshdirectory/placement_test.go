package meshdirectory

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
)

func generateHosts(siteSizes ...int) []Host {
	var hosts []Host
	for site, size := range siteSizes {
		for range size {
			hosts = append(hosts, Host{Name: fmt.Sprint("host-", len(hosts)), Site: fmt.Sprint("site-", site)})
		}
	}
	return hosts
}

// countNodes returns the ascending node counts of the used hosts and sites.
func countNodes(addresses []topology.Address) (perHost, perSite []int) {
	hosts, sites := map[string]int{}, map[string]int{}
	for _, address := range addresses {
		hosts[GetHost(address).Name]++
		sites[address.Site]++
	}
	return slices.Sorted(maps.Values(hosts)), slices.Sorted(maps.Values(sites))
}

func TestPlaceNodesSpreadsGroupsAndLoad(t *testing.T) {
	for _, test := range []struct {
		siteSizes                                []int
		replicas, nodeCount, maxMembers, maxLoad int
	}{
		{[]int{1}, 5, 10, 5, 10},
		{[]int{3}, 5, 15, 2, 5},
		{[]int{7}, 5, 600, 1, 86},
		{[]int{8, 2}, 5, 50, 1, 5},
		{[]int{1, 1, 1}, 5, 15, 2, 5},
		{[]int{2, 4, 4}, 5, 10, 1, 1},
		{[]int{2, 2, 2}, 5, 30, 1, 5},
		{[]int{6, 7, 7}, 5, 600, 1, 30},
		{[]int{200, 200, 200}, 5, 600, 1, 1},
		{[]int{1, 2, 3, 4}, 5, 100, 1, 10},
		{[]int{10, 1, 1}, 5, 20, 2, 6}, // The site rule wins over distinct hosts and even load.
		{[]int{1, 1, 1}, 6, 12, 2, 4},
		{[]int{2, 2, 2}, 6, 6, 1, 1},
		{[]int{4, 4, 4}, 6, 600, 1, 50},
		{[]int{200, 200, 200}, 6, 600, 1, 1},
		{[]int{3, 3, 3, 3}, 6, 12, 1, 1},
		{[]int{10, 1, 1}, 6, 24, 2, 8},
	} {
		addresses, err := PlaceNodes(nil, generateHosts(test.siteSizes...), test.nodeCount, test.replicas, DefaultBasePort)
		if err != nil {
			t.Fatal(err)
		}
		if perHost, _ := countNodes(addresses); slices.Max(perHost) != test.maxLoad {
			t.Errorf("%+v: nodes per host are %v", test, perHost)
		}
		for group := range slices.Chunk(addresses, test.replicas) {
			if perHost, perSite := countNodes(group); slices.Max(perHost) > test.maxMembers || len(test.siteSizes) >= 3 && slices.Max(perSite) > 2 {
				t.Errorf("%+v: a group has %v members per host and %v per site", test, perHost, perSite)
			}
		}
		nodeCounts := map[string]int{}
		for _, address := range addresses {
			name := GetHost(address).Name
			if expected := fmt.Sprint(name, ":", DefaultBasePort+PortsPerNode*nodeCounts[name]); address.API != expected {
				t.Fatalf("%+v: API endpoint is %s, expected %s", test, address.API, expected)
			}
			nodeCounts[name]++
		}
	}
}

func TestReplaceNodeKeepsOldDataAndWarnsAboutASiteMajority(t *testing.T) {
	directory := t.TempDir()
	if err := Init(Options{Directory: directory, NodeCount: 5, Replicas: 5, Hosts: generateHosts(2, 2, 1)}); err != nil {
		t.Fatal(err)
	}
	mesh, err := LoadMesh(directory)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"127.0.0.1", "spare:7000"} {
		if mesh.ReplaceNodes([]Replacement{{4, Host{Name: name}}}) == nil {
			t.Errorf("host %q was accepted", name)
		}
	}
	if err := mesh.ReplaceNodes([]Replacement{{4, Host{Name: "host-0"}}}); err != nil {
		t.Fatal(err)
	}
	if actual, expected := mesh.ListPlacementWarnings(), []string{`group 0 loses its majority if site "site-0" fails`}; !slices.Equal(actual, expected) {
		t.Errorf("warnings are %q, expected %q", actual, expected)
	}
	node, err := config.Load(directory, 4)
	if err != nil || node.Listen.API != ":7003" || node.AddressBook.Version != 2 {
		t.Fatalf("config is %+v with error %v, expected the second node of host-0 in version 2", node, err)
	}
	if atomicfile.IsPresent(node.DataDirectory) || !atomicfile.IsPresent(config.GetNodeDirectory(directory, 4)+".replaced-2/data") {
		t.Error("expected a data directory only under node-4.replaced-2")
	}
}

func TestParseHosts(t *testing.T) {
	hosts, err := parseHosts("hosts", "# fleet\r\n\r\na.example\teast # rack 1\r\n::1")
	if expected := []Host{{"a.example", "east"}, {"::1", ""}}; err != nil || !slices.Equal(hosts, expected) {
		t.Errorf("hosts are %v with error %v, expected %v", hosts, err, expected)
	}
	for content, expected := range map[string]string{
		"\n":          "hosts: file has no host",
		"a\n\nb c d":  "hosts:3: line has 3 fields",
		"a:7000":      `hosts:1: host "a:7000"`,
		"a,east":      `hosts:1: host "a,east"`,
		"a e$st":      `hosts:1: site "e$st"`,
		"a east\nA b": `hosts:2: host "A" is already on line 1`,
	} {
		if _, err := parseHosts("hosts", content); err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("content %q gives error %v, expected %s", content, err, expected)
		}
	}
}

func FuzzParseHosts(f *testing.F) {
	f.Add("a east\r\n::1 west # comment\n\n10.0.0.1")
	f.Fuzz(func(t *testing.T, content string) {
		hosts, err := parseHosts("hosts", content)
		if err != nil {
			return
		}
		addresses, err := PlaceNodes(nil, hosts, 12, DefaultReplicas, DefaultBasePort)
		if err != nil || slices.ContainsFunc(addresses, func(address topology.Address) bool { return !slices.Contains(hosts, GetHost(address)) }) {
			t.Fatalf("hosts %v give addresses %v with error %v", hosts, addresses, err)
		}
	})
}
