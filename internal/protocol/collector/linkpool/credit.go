package linkpool

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// SendCreditRequest implements flow.Issuers. It prefers an owner that is connected and answers, and otherwise dials one.
// It returns the empty set if that fails. The request does not count as open, because it may wait for seconds.
func (p *Pool) SendCreditRequest(group topology.GroupID, preferred quorum.Slots, request *clientwire.CreditRequest) quorum.Slots {
	g := p.groups[group]
	isUsable := func(slot int) bool {
		link := g.GetConnectedLink(slot)
		return link != nil && !link.isSilent(p.clock) && !g.IsSkipped(slot)
	}
	slots := p.random.Perm(len(g.owners))
	index := slices.IndexFunc(slots, func(slot int) bool { return isUsable(slot) && preferred.Has(slot) })
	if index < 0 {
		index = max(slices.IndexFunc(slots, isUsable), 0)
	}
	link := g.OpenVoteLink(slots[index], false)
	if link == nil {
		return 0
	}
	p.environment.Send(link, clientwire.Append(new(codec.Coder), nil, request))
	return bitset.Only(slots[index])
}
