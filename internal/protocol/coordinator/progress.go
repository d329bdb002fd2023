package coordinator

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// mergeProgress distinguishes a slow owner from one that has lost a merge.
type mergeProgress struct {
	lastSentID wire.RequestID
	// highest has, by slot, the reply with the highest ID.
	highest [topology.MaxReplicas]receivedReply
}

type receivedReply struct {
	id         wire.RequestID
	receivedAt time.Time
}

// recordReply ignores an id below the highest, which answers a resend, and one
// above lastSentID, which answers an earlier start of this node.
func (p *mergeProgress) recordReply(slot int, id wire.RequestID, now time.Time) {
	if p.highest[slot].id < id && id <= p.lastSentID {
		p.highest[slot] = receivedReply{id, now}
	}
}

// getBehind returns the owners that are still answering merges from before id.
// Links keep their order, so these need no resend yet.
func (p *mergeProgress) getBehind(id wire.RequestID, now time.Time) (behind quorum.Slots) {
	for slot, reply := range &p.highest {
		if reply.id < id && now.Sub(reply.receivedAt) < resendInterval {
			behind |= bitset.Only(slot)
		}
	}
	return behind
}
