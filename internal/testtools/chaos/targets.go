package chaos

import (
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// chooseTargets aims at the owners of the next contested key, and sometimes at
// the registry group. It returns none if no node is eligible.
func (i *injector) chooseTargets(scope scope) []*node {
	switch scope {
	case scopeMesh:
		return i.nodes
	case scopeRegistry:
		return nil
	}
	group, found := i.getStage().FindContestedGroup(time.Since(i.getStage().start))
	if !found || i.random.IntN(8) == 0 {
		group = topology.RegistryGroup
	}
	owners, count := i.shuffleOwners(group), 1+i.random.IntN(i.layout.Majority())
	switch scope {
	case scopeNetwork:
		return i.chooseSide(owners)
	case scopeMinority:
		return owners[i.layout.Majority():]
	case scopeGroup:
		count = len(owners)
	case scopeStaleDisks:
		count = min(count, i.countSpareDisks(owners))
	case scopeRecoveredOwner:
		count = min(1, i.countSpareDisks(owners))
	case scopeCurrentPair:
		return i.choosePair(owners)
	}
	owners = i.selectEligible(owners, scope)
	return owners[:min(count, len(owners))]
}

func (i *injector) selectEligible(nodes []*node, scope scope) []*node {
	needsCurrentDisk := scope == scopeCurrentDisks || scope == scopeCurrentPair
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool {
		// After a disk fault a node recovers again within its process, so ask it.
		return n.isFaulty || needsCurrentDisk && n.isStale ||
			(needsCurrentDisk || scope == scopeRecoveredOwner) && n.getMachine().process.CheckReady(i.network.ctx) != nil
	})
}

func (i *injector) choosePair(owners []*node) []*node {
	owners = i.selectEligible(owners, scopeCurrentPair)
	if len(owners) == 0 {
		return nil
	}
	others := slices.DeleteFunc(i.selectEligible(i.nodes, scopeCurrentPair), func(n *node) bool { return n == owners[0] })
	if len(others) == 0 {
		return nil
	}
	return []*node{owners[0], others[i.random.IntN(len(others))]}
}

// chooseSide returns one side of a partition: some or all of owners, and in half
// of the cases about half of the other nodes.
func (i *injector) chooseSide(owners []*node) []*node {
	side := slices.Clone(owners[:1+i.random.IntN(len(owners))])
	if i.random.IntN(2) == 0 {
		for _, n := range i.nodes {
			if !slices.Contains(owners, n) && i.random.IntN(2) == 0 {
				side = append(side, n)
			}
		}
	}
	return side[:min(len(side), len(i.nodes)-1)]
}

// selectSite returns as many of the first owners as one site has.
func (i *injector) selectSite(owners []*node) []*node {
	return owners[:min(len(owners), i.countToleratedFailures())]
}

func (i *injector) shuffleOwners(group topology.GroupID) []*node {
	owners := slices.Clone(i.getOwners(group))
	i.random.Shuffle(len(owners), func(a, b int) { owners[a], owners[b] = owners[b], owners[a] })
	return owners
}

// countSpareDisks returns how many more of a group's disks may become stale
// without a hold until a restore.
func (i *injector) countSpareDisks(owners []*node) int {
	stale := slices.DeleteFunc(slices.Clone(owners), func(n *node) bool { return !n.isStale })
	return i.countToleratedFailures() - len(stale)
}
