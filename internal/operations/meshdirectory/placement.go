package meshdirectory

import (
	"fmt"
	"maps"
	"math"
	"net"
	"slices"
	"strconv"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
)

// PortsPerNode counts a node's consecutive ports: API, peer and metrics.
const PortsPerNode = 3

const (
	// With fewer hosts or sites, one of them always holds half of a group or more.
	minFailureDomainCount = 3
)

// PlaceNodes returns existing followed by the addresses of nodeCount new nodes
// on hosts, which must not be empty. Its goals, most important first:
//
//  1. With three or more sites, every group keeps a majority if one fails.
//  2. A group's members are on different hosts.
//  3. Hosts run equally many nodes.
func PlaceNodes(existing []topology.Address, hosts []Host, nodeCount, replicas, basePort int) ([]topology.Address, error) {
	if err := config.ValidateNodeCount(nodeCount, replicas); err != nil {
		return nil, err
	}
	layout := topology.Layout{Replicas: replicas}
	siteLimit := replicas
	if countSites(hosts) >= minFailureDomainCount {
		siteLimit = max(1, layout.BlockingCount()-1)
	}
	addresses, hostNodeCounts := slices.Clone(existing), countNodesByHost(existing)
	for index := range nodeCount {
		host := selectHost(hosts, hostNodeCounts, addresses[len(addresses)-index%replicas:], siteLimit)
		address, err := allocateAddress(addresses, host, basePort)
		if err != nil {
			return nil, err
		}
		hostNodeCounts[host.Name]++
		addresses = append(addresses, address)
	}
	return addresses, nil
}

// placeAddedOwners gives each group of five in book a sixth owner on one of hosts, with the goals of PlaceNodes.
// It fails if a group that survives the loss of any host or site would no longer do so.
func placeAddedOwners(book *topology.AddressBook, hosts []Host, basePort int) error {
	siteLimit, hostNodeCounts := topology.GrownLayout.BlockingCount()-1, countNodesByHost(book.Nodes)
	book.Growth = topology.GrowthListed
	for members := range slices.Chunk(book.Nodes, topology.GrowableReplicas) {
		if members[0].IsRetired() {
			book.AddedNodes = append(book.AddedNodes, members[0])
			continue
		}
		host := selectHost(hosts, hostNodeCounts, members, siteLimit)
		address, err := allocateAddress(listAddresses(book), host, basePort)
		if err != nil {
			return err
		}
		for _, getDomain := range []func(Host) string{func(h Host) string { return h.Site }, func(h Host) string { return h.Name }} {
			memberCounts := map[string]int{}
			for _, member := range members {
				memberCounts[getDomain(GetHost(member))]++
			}
			if domain := getDomain(host); memberCounts[domain] == siteLimit && slices.Max(slices.Collect(maps.Values(memberCounts))) == siteLimit {
				return fmt.Errorf("group %d would have three of its six owners in %q, and lose its majority with that; list a host in a site that has fewer than two of them",
					len(book.AddedNodes), domain)
			}
		}
		hostNodeCounts[host.Name]++
		book.AddedNodes = append(book.AddedNodes, address)
	}
	return nil
}

func countNodesByHost(addresses []topology.Address) map[string]int {
	counts := map[string]int{}
	for _, address := range omitRetired(addresses) {
		counts[GetHost(address).Name]++
	}
	return counts
}

func countSites(hosts []Host) int {
	sites := map[string]bool{}
	for _, host := range hosts {
		sites[host.Site] = true
	}
	return len(sites)
}

// selectHost returns the best host for the next member of a partly placed group.
func selectHost(hosts []Host, hostNodeCounts map[string]int, members []topology.Address, siteLimit int) Host {
	hostMemberCounts, siteMemberCounts := map[string]int{}, map[string]int{}
	for _, address := range members {
		hostMemberCounts[GetHost(address).Name]++
		siteMemberCounts[address.Site]++
	}
	// A tie goes to the site with the most equally loaded hosts. Otherwise the
	// last groups would find all the free hosts in one site.
	type siteLoad struct {
		site      string
		nodeCount int
	}
	tiedHostCounts := map[siteLoad]int{}
	for _, host := range hosts {
		tiedHostCounts[siteLoad{host.Site, hostNodeCounts[host.Name]}]++
	}
	var best Host
	bestCost := [4]int{math.MaxInt}
	for _, host := range hosts {
		nodeCount := hostNodeCounts[host.Name]
		cost := [4]int{siteMemberCounts[host.Site] / siteLimit, hostMemberCounts[host.Name], nodeCount, -tiedHostCounts[siteLoad{host.Site, nodeCount}]}
		if slices.Compare(cost[:], bestCost[:]) < 0 {
			best, bestCost = host, cost
		}
	}
	return best
}

// allocateAddress returns the lowest ports of host that no existing node uses.
func allocateAddress(existing []topology.Address, host Host, basePort int) (topology.Address, error) {
	if err := host.validate(); err != nil {
		return topology.Address{}, err
	}
	usedEndpoints := make(map[string]bool, len(existing))
	for _, address := range existing {
		usedEndpoints[address.API] = true
	}
	port := basePort
	formatEndpoint := func(offset int) string { return net.JoinHostPort(host.Name, strconv.Itoa(port+offset)) }
	for usedEndpoints[formatEndpoint(0)] {
		port += PortsPerNode
	}
	if port < 1 || port > math.MaxUint16+1-PortsPerNode {
		return topology.Address{}, fmt.Errorf("base port %d gives a node of host %s the %d ports from %d, expected ports from 1 to %d",
			basePort, host.Name, PortsPerNode, port, math.MaxUint16)
	}
	return topology.Address{API: formatEndpoint(0), Peer: formatEndpoint(1), Metrics: formatEndpoint(2), Site: host.Site}, nil
}
