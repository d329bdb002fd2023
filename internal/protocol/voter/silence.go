package voter

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// maxPeerSilence exceeds the time in which a peer that has voted too reports its progress.
const maxPeerSilence = 400 * time.Millisecond

// silenceDetector finds clientwire.Vote.SilentPeers. It has, by slot, the time of the first vote after that peer's last message.
type silenceDetector [topology.MaxReplicas]time.Time

// recordVote returns the silent owners among the first replicaCount, other than ownSlot.
func (d *silenceDetector) recordVote(now time.Time, replicaCount, ownSlot int) (silent quorum.Slots) {
	for slot := range replicaCount {
		if d[slot].IsZero() {
			d[slot] = now
		} else if slot != ownSlot && now.Sub(d[slot]) >= maxPeerSilence {
			silent |= bitset.Only(slot)
		}
	}
	return silent
}

// RecordPeerMessage notes a message from node, which may belong to any group.
func (v *Voter) RecordPeerMessage(node topology.NodeID) {
	if layout := v.host.Layout; layout.Group(node) == v.host.Group {
		v.silence[layout.Slot(node)] = time.Time{}
	}
}
