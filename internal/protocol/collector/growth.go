package collector

import (
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/linkpool"
)

// followGrowth handles a vote of voter that counts an added owner, which g lacks. The open attempts of g keep their votes.
func (c *Collector) followGrowth(g *linkpool.Group, voter topology.NodeID) {
	c.Directory.GroupSize.AddGrowthReport(voter)
	if layout := c.Directory.GetLayout(); layout.HasAddedOwner {
		c.pool.GetOrAddGroup(g.ID, layout)
	}
}

// getVotesOfLargerGroup returns the voters that count an added owner, if the collector does not. Three of them are no quorum.
func (a *attempt) getVotesOfLargerGroup() (slots quorum.Slots) {
	for slot := range a.voted.All() {
		if a.votes[slot].HasAddedOwner && !a.group.Layout.HasAddedOwner {
			slots |= bitset.Only(slot)
		}
	}
	return slots
}
