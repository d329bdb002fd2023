package audit

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// Progress collects the replies of the owners whose votes would decide an attempt or,
// before a re-check, those of any majority.
type Progress struct {
	restoreID     uint64
	hasCheckpoint bool
	unconfirmed   bitset.Set
	// vectors has, by slot, that of each reply.
	vectors []quorum.Vector
	replied quorum.Slots
}

// AddReply adds that of the owner at slot.
func (p *Progress) AddReply(slot int, reply *clientwire.AuditReply) {
	p.hasCheckpoint = p.hasCheckpoint || reply.HasCheckpoint
	p.unconfirmed &^= reply.Confirmed
	p.replied |= bitset.Only(slot)
	p.vectors[slot] = reply.Vector
}

// HasAcceptances reports whether each acceptance is confirmed by at least one reply.
func (p *Progress) HasAcceptances() bool { return p.unconfirmed == 0 }

// HasAllFacts reports whether the checkpoint is confirmed too.
func (p *Progress) HasAllFacts() bool { return p.hasCheckpoint && p.HasAcceptances() }

// CountCurrentReplies omits the replies of processes that another reply shows to be superseded. Such a
// process lacks what its successor has saved, so its reply is no sign of a rollback.
func (p *Progress) CountCurrentReplies() (count int) {
	for slot := range p.replied.All() {
		if !slices.ContainsFunc(p.vectors, func(other quorum.Vector) bool { return other.Fences(slot, &p.vectors[slot]) }) {
			count++
		}
	}
	return count
}
